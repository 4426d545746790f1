"""Statements that commit when they are closed, whose result the `sqlite3` module ignores."""

import functools
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

import pagestore.sqlite

pytestmark = pytest.mark.skipif(
    not hasattr(sqlite3.Connection, "blobopen"), reason="it needs Python 3.11"
)

# What a lost write lock gives at the commit, and with the next transaction.
FAILED_COMMIT_ERROR_NAMES = {"SQLITE_BUSY_SNAPSHOT", "SQLITE_IOERR_LOCK", "SQLITE_IOERR_READ"}
INSERT = "INSERT INTO items VALUES (1), (2), (3) RETURNING value"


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


def test_a_plain_connection_reports_a_failed_commit_at_once_and_with_its_next_statement(
    client, name
):
    pagestore.sqlite.load_extension()
    with closing(sqlite3.connect(f"file:{name}?vfs=pagestore", uri=True)) as connection:
        connection.execute("CREATE TABLE items AS SELECT CAST('old' AS BLOB) AS value")
        with pytest.raises(sqlite3.OperationalError, match="another writer has taken over"):
            write_blob_and_lose_write_lock(client, name, connection)
        with pytest.raises(sqlite3.OperationalError):
            connection.execute("SELECT value FROM items")
        assert connection.execute("SELECT value FROM items").fetchall() == [(b"old",)]


def deny_pragmas_and_functions(action, *_):
    is_denied = action in (sqlite3.SQLITE_PRAGMA, sqlite3.SQLITE_FUNCTION)
    return sqlite3.SQLITE_DENY if is_denied else sqlite3.SQLITE_OK


@pytest.mark.parametrize(
    "set_callback",
    [
        lambda writer: None,
        lambda writer: writer.set_authorizer(deny_pragmas_and_functions),
        lambda writer: writer.set_authorizer(lambda *_: sqlite3.SQLITE_OK),
        lambda writer: writer.set_trace_callback(lambda _: None),
        lambda writer: writer.set_progress_handler(lambda: 0, 1),
    ],
    ids=["none", "denial", "authorizer", "trace", "progress"],
)
def test_a_blob_that_a_plain_connection_closes_without_an_error_is_stored(
    client, name, connection, set_callback
):
    writer = sqlite3.connect(f"file:{name}?vfs=pagestore", uri=True)
    set_callback(writer)
    blob = writer.blobopen("items", "value", 1)
    blob.write(b"new")
    client.open_database(name).open_writer()
    try:
        with closing(writer):
            blob.close()
    except sqlite3.OperationalError as error:
        if error.sqlite_errorname not in FAILED_COMMIT_ERROR_NAMES:
            raise
        expected_value = b"old"
    else:
        expected_value = b"new"
    assert connection.execute("SELECT value FROM items").fetchall() == [(expected_value,)]


@pytest.mark.parametrize("end", ["blob", "connection", "reference"])
def test_a_plain_connection_raises_the_failed_commit_of_a_blob_in_its_own_thread(
    client, name, connection, end
):
    def write_blob():
        writer = sqlite3.connect(f"file:{name}?vfs=pagestore", uri=True, timeout=120)
        blobs = [writer.blobopen("items", "value", 1)]
        blobs[0].write(b"new")
        client.open_database(name).open_writer()
        close = {"blob": blobs[0].close, "connection": writer.close, "reference": blobs.clear}[end]
        with pytest.raises(sqlite3.OperationalError, match="of a closed blob, has failed"):
            close()

    with ThreadPoolExecutor(1) as executor:
        executor.submit(write_blob).result()
    assert connection.execute("SELECT value FROM items").fetchall() == [(b"old",)]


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
        lambda connection, sql: connection.executescript("PRAGMA count_changes = 1").execute(
            sql.removesuffix("returning value")
        ),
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


class BaseCallingCursor(sqlite3.Cursor):
    def execute(self, *arguments):
        return sqlite3.Cursor.execute(self, *arguments)


@pytest.mark.parametrize(
    "create_cursor",
    [
        sqlite3.Cursor,
        lambda connection: connection.cursor(BaseCallingCursor),
        lambda connection: connection.cursor(lambda connection: sqlite3.Cursor(connection)),
    ],
)
@pytest.mark.parametrize(
    "finish",
    [
        lambda connection: connection.commit(),
        lambda connection: connection.close(),
        lambda connection: connection.__exit__(None, None, None),
    ],
)
def test_the_connection_raises_the_failed_commit_of_any_dropped_cursor(
    client, name, connection, create_cursor, finish
):
    connection.create_function("fence", 0, lambda: client.open_database(name).open_writer().epoch)
    create_cursor(connection).execute("INSERT INTO items VALUES (1), (fence()) RETURNING value")
    with pytest.raises(sqlite3.OperationalError, match="another writer has taken over"):
        finish(connection)


def test_commit_and_close_succeed_if_no_commit_has_failed(connection):
    with connection:
        sqlite3.Cursor(connection).execute(INSERT)
    connection.set_progress_handler(lambda: 1, 1)
    connection.commit()
    connection.close()
    connection.close()


def fetch_with_later_row_factory(connection):
    connection.row_factory = sqlite3.Row
    cursor = connection.execute(INSERT)
    first_row = dict(next(cursor))
    cursor.row_factory = lambda _, row: row[0]
    return first_row, list(cursor)


def fetch_after_close(connection):
    cursor = connection.execute(INSERT)
    connection.close()
    return cursor.fetchone()


def check_blob_type(connection):
    with connection.blobopen("items", "value", 1) as blob:
        return isinstance(blob, sqlite3.Blob)


@pytest.mark.parametrize(
    "get_result",
    [
        fetch_with_later_row_factory,
        fetch_after_close,
        check_blob_type,
        lambda connection: (
            ThreadPoolExecutor().submit(connection.execute(INSERT).fetchall).result()
        ),
        lambda connection: connection.execute(INSERT).fetchmany(0),
        lambda connection: connection.execute(INSERT).fetchmany(-1),
    ],
)
def test_the_connection_gives_the_results_of_a_plain_one(connection, get_result):
    def get_outcome(connection):
        try:
            return get_result(connection)
        except (sqlite3.ProgrammingError, ValueError) as error:
            return type(error)

    with closing(sqlite3.connect(":memory:", isolation_level=None)) as plain_connection:
        plain_connection.execute("CREATE TABLE items AS SELECT CAST('old' AS BLOB) AS value")
        assert get_outcome(connection) == get_outcome(plain_connection)


def test_a_failed_commit_is_reported_if_the_authorizer_denies_functions(client, name, connection):
    connection.set_authorizer(lambda action, *_: int(action == sqlite3.SQLITE_FUNCTION))
    with pytest.raises(sqlite3.OperationalError, match="another writer has taken over"):
        write_blob_and_lose_write_lock(client, name, connection)


@pytest.mark.parametrize("result", [sqlite3.SQLITE_DENY, sqlite3.SQLITE_IGNORE])
def test_a_failed_commit_is_reported_if_the_authorizer_denies_pragmas(
    client, name, connection, result
):
    connection.set_authorizer(lambda action, *_: result if action == sqlite3.SQLITE_PRAGMA else 0)
    with pytest.raises(sqlite3.OperationalError, match="another writer has taken over"):
        write_blob_and_lose_write_lock(client, name, connection)
    with suppress(sqlite3.DatabaseError):
        assert connection.execute("PRAGMA user_version").fetchall() == []
    test_close_raises_the_failed_commit_of_an_open_blob(client, name, connection)


def test_close_raises_the_failed_commit_of_an_unfinished_plain_cursor(client, name, connection):
    cursor = sqlite3.Cursor(connection).execute(INSERT)
    client.open_database(name).open_writer()
    try:
        with pytest.raises(sqlite3.OperationalError, match="another writer has taken over"):
            connection.close()
    finally:
        del cursor  # The traceback would keep it until the cluster has stopped.


def test_close_raises_the_failed_commit_of_an_open_blob(client, name, connection):
    blob = connection.blobopen("items", "value", 1)
    blob.write(b"new")
    client.open_database(name).open_writer()
    with pytest.raises(sqlite3.OperationalError, match="another writer has taken over"):
        connection.close()


def test_close_stores_the_commit_of_an_unfinished_plain_cursor(name, connection):
    writer = pagestore.sqlite.connect(name, isolation_level=None)
    writer.text_factory = bytes
    cursor = sqlite3.Cursor(writer).execute(INSERT)
    writer.close()
    rows = connection.execute("SELECT count(*) FROM items").fetchall()
    del cursor
    assert rows == [(4,)]


class ApplicationConnection(sqlite3.Connection):
    pass


@pytest.mark.parametrize(
    "factory",
    [
        functools.partial(sqlite3.Connection),
        lambda *arguments, **options: ApplicationConnection(*arguments, **options),
    ],
)
def test_a_factory_that_is_not_a_class_keeps_the_checks(client, name, connection, factory):
    with (
        closing(pagestore.sqlite.connect(name, factory=factory)) as writer,
        pytest.raises(sqlite3.OperationalError, match="another writer has taken over"),
    ):
        write_blob_and_lose_write_lock(client, name, writer)


@pytest.mark.parametrize("result", [sqlite3.SQLITE_DENY, sqlite3.SQLITE_IGNORE])
def test_the_authorizer_of_a_factory_function_hides_no_failed_commit(
    client, name, connection, result
):
    def open_connection(connection_class):
        def create_connection(*arguments, **options):
            writer = connection_class(*arguments, **options)
            writer.set_authorizer(lambda action, *_: result * (action == sqlite3.SQLITE_PRAGMA))
            return writer

        return pagestore.sqlite.connect(name, factory=create_connection)

    with pytest.raises(TypeError, match="authorizer denies the pragmas"):
        open_connection(ApplicationConnection)
    with (
        closing(open_connection(pagestore.sqlite.Connection)) as writer,
        pytest.raises(sqlite3.OperationalError, match="another writer has taken over"),
    ):
        write_blob_and_lose_write_lock(client, name, writer)


def test_a_factory_whose_result_cannot_get_the_checks_is_refused(name):
    def create_connection(*arguments, **options):
        return sqlite3.Connection(*arguments, **options)

    with pytest.raises(TypeError, match="cannot report every failed commit"):
        pagestore.sqlite.connect(name, factory=create_connection)


def test_connect_raises_a_failed_commit_of_its_factory_function(client, name, connection):
    def create_connection(*arguments, **options):
        writer = ApplicationConnection(*arguments, **options)
        write_blob_and_lose_write_lock(client, name, writer)
        return writer

    with pytest.raises(sqlite3.OperationalError, match="another writer has taken over"):
        pagestore.sqlite.connect(name, factory=create_connection)


@pytest.mark.parametrize("end", ["close", "reference", "execute", "executemany"])
def test_a_plain_connection_raises_the_failed_commit_of_a_reset_once(client, name, connection, end):
    writer = sqlite3.connect(f"file:{name}?vfs=pagestore", uri=True, isolation_level=None)
    writer.create_function("fence", 0, lambda: client.open_database(name).open_writer().epoch)
    insert, cursors = "INSERT INTO items VALUES (1), (fence()) RETURNING value", [writer.cursor()]

    def run_statements():
        if end == "executemany":
            cursors[0].executemany(insert, [(), ()])
        cursors[0].execute(insert)
        if end == "execute":
            cursors[0].execute("SELECT * FROM items")
        elif end == "close":
            cursors[0].close()
        cursors.clear()

    with pytest.raises(sqlite3.OperationalError):
        run_statements()
    writer.close()
    assert connection.execute("SELECT value FROM items").fetchall() == [(b"old",)]
