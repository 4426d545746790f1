"""Statements that commit when they are closed, whose result the `sqlite3` module ignores."""

import sqlite3
from contextlib import closing, suppress

import pytest

import pagestore.sqlite

pytestmark = pytest.mark.skipif(
    not hasattr(sqlite3.Connection, "blobopen"), reason="it needs Python 3.11"
)


@pytest.fixture
def connection(name):
    with closing(pagestore.sqlite.connect(name, isolation_level=None)) as connection:
        connection.execute("CREATE TABLE items AS SELECT CAST('old' AS BLOB) AS value")
        yield connection


def write_blob_and_lose_write_lock(client, name, connection):
    with connection.blobopen("items", "value", 1) as blob:
        blob.write(b"new")
        client.open_database(name).open_writer()


def test_a_failed_commit_of_a_blob_in_a_transaction_raises(client, name, connection):
    connection.execute("BEGIN")
    write_blob_and_lose_write_lock(client, name, connection)
    with pytest.raises(sqlite3.OperationalError):
        connection.execute("COMMIT")


def test_closing_a_blob_raises_if_its_commit_fails(client, name, connection):
    with pytest.raises(sqlite3.OperationalError, match="another writer has taken over"):
        write_blob_and_lose_write_lock(client, name, connection)
    assert connection.execute("SELECT value FROM items").fetchall() == [(b"old",)]


def test_a_plain_connection_reports_a_failed_commit_with_its_next_statement(client, name):
    pagestore.sqlite.load_extension()
    with closing(sqlite3.connect(f"file:{name}?vfs=pagestore", uri=True)) as connection:
        connection.execute("CREATE TABLE items AS SELECT CAST('old' AS BLOB) AS value")
        write_blob_and_lose_write_lock(client, name, connection)
        with pytest.raises(sqlite3.OperationalError):
            connection.execute("SELECT value FROM items")
        assert connection.execute("SELECT value FROM items").fetchall() == [(b"old",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_blob_that_a_plain_connection_closes_without_an_error_is_stored(client, name, connection):
    values = [(b"new",)]
    with suppress(sqlite3.OperationalError):
        with closing(sqlite3.connect(f"file:{name}?vfs=pagestore", uri=True)) as writer:
            write_blob_and_lose_write_lock(client, name, writer)
        values = connection.execute("SELECT value FROM items").fetchall()
    assert values == [(b"new",)]


def test_a_blob_is_stored_also_if_the_authorizer_denies_pragmas(connection):
    connection.set_authorizer(lambda action, *_: int(action == sqlite3.SQLITE_PRAGMA))
    blob = connection.blobopen("items", "value", 1)
    blob[0:3] = b"new"
    assert (len(blob), blob[0], blob.read()) == (3, ord("n"), b"new")
    blob.close()
    assert connection.execute("SELECT value FROM items").fetchall() == [(b"new",)]


class CustomCursor(sqlite3.Cursor):
    pass


@pytest.mark.parametrize(
    "execute",
    [
        lambda connection, sql: connection.execute(sql).fetchone(),
        lambda connection, sql: connection.cursor().execute(sql),
        lambda connection, sql: connection.cursor(CustomCursor).execute(sql),
        lambda connection, sql: connection.executemany(sql, [()]),
    ],
)
def test_a_statement_with_unfetched_rows_raises_if_its_commit_fails(
    client, name, connection, execute
):
    connection.create_function("fence", 0, lambda: client.open_database(name).open_writer().epoch)
    with pytest.raises(sqlite3.OperationalError):
        execute(connection, "INSERT INTO items VALUES (1), (2), (fence()) returning value")
    assert connection.execute("SELECT count(*) FROM items").fetchall() == [(1,)]


def test_the_rows_of_a_committed_statement_can_be_fetched_in_every_way(name, connection):
    class CustomConnection(sqlite3.Connection):
        pass

    with closing(
        pagestore.sqlite.connect(name, isolation_level=None, factory=CustomConnection)
    ) as writer:
        assert isinstance(writer, CustomConnection)
        cursor = writer.execute("INSERT INTO items VALUES (1), (2), (3), (4), (5) RETURNING value")
        assert connection.execute("SELECT count(*) FROM items").fetchall() == [(6,)]
        assert (cursor.fetchone(), next(cursor), cursor.fetchmany()) == ((1,), (2,), [(3,)])
        assert (cursor.fetchall(), cursor.fetchone(), cursor.rowcount) == ([(4,), (5,)], None, 5)
        assert cursor.execute("SELECT 'returning'").fetchall() == [("returning",)]
