"""Transactions that an error has rolled back, which the `sqlite3` module does not notice."""

import gc
import sqlite3
import weakref
from contextlib import closing, suppress

import pytest

import pagestore.sqlite


@pytest.fixture(params=["", None])
def connection(request, name):
    """Yield a connection with one row in an open transaction, with or without implicit ones."""
    with closing(pagestore.sqlite.connect(name)) as connection:
        connection.executescript("""
            CREATE TABLE items(value UNIQUE ON CONFLICT ROLLBACK);
            CREATE TABLE blobs AS VALUES (1), (2), (zeroblob(1e5))
        """)
    with closing(pagestore.sqlite.connect(name, isolation_level=request.param)) as connection:
        connection.execute("BEGIN")
        connection.execute("INSERT INTO items VALUES ('first')")
        yield connection


def list_items(connection):
    return [value for (value,) in connection.execute("SELECT value FROM items")]


def fail_next_read(connection):
    connection.execute("PRAGMA pagestore_failpoint = 1")


def fail_execute(connection):
    fail_next_read(connection)
    connection.execute("SELECT * FROM blobs")


def fail_fetch(connection):
    cursor = connection.execute("SELECT * FROM blobs")
    fail_next_read(connection)
    list(cursor)


def fail_blob(connection):
    if not hasattr(connection, "blobopen"):
        pytest.skip("it needs Python 3.11")
    with connection.blobopen("blobs", "column1", 3, readonly=True) as blob:
        fail_next_read(connection)
        blob.read()


def fail_unclosed_blob(connection):
    if not hasattr(connection, "blobopen"):
        pytest.skip("it needs Python 3.11")
    read_blob = connection.blobopen("blobs", "column1", 3, readonly=True).read
    fail_next_read(connection)
    try:
        read_blob()
    finally:
        del read_blob


def fail_plain_cursor(connection):
    fail_next_read(connection)
    sqlite3.Cursor(connection).execute("SELECT * FROM blobs").fetchall()


def fail_script(connection):
    connection.rollback()
    connection.executescript("""
        BEGIN; COMMIT; BEGIN; INSERT INTO items VALUES ('first');
        CREATE TRIGGER audit AFTER DELETE ON items BEGIN SELECT 1; END;
        PRAGMA pagestore_failpoint = 1; SELECT * FROM blobs
    """)


FAILURES = [fail_execute, fail_fetch, fail_blob, fail_unclosed_blob, fail_plain_cursor, fail_script]


@pytest.mark.parametrize("fail_statement", FAILURES)
@pytest.mark.parametrize("create_cursor", [sqlite3.Cursor, pagestore.sqlite.Connection.cursor])
def test_no_cursor_stores_the_rest_of_a_transaction(connection, fail_statement, create_cursor):
    with pytest.raises(sqlite3.OperationalError):
        fail_statement(connection)
    for _ in range(3):
        with pytest.raises(sqlite3.OperationalError):
            create_cursor(connection).execute("INSERT INTO items VALUES ('second')")
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        connection.commit()
    connection.rollback()
    assert list_items(connection) == []


def test_a_commit_raises_although_a_statement_without_a_lock_has_begun_a_transaction(connection):
    with pytest.raises(sqlite3.OperationalError):
        fail_plain_cursor(connection)
    connection.executemany("INSERT INTO items VALUES (?)", [])
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        connection.commit()


def test_a_failed_script_or_first_statement_that_is_a_whole_transaction_can_be_repeated(connection):
    connection.rollback()
    insert = "INSERT INTO items SELECT length(hex(column1)) FROM blobs WHERE rowid = 3"
    with pytest.raises(sqlite3.OperationalError):
        connection.executescript(f"BEGIN; PRAGMA pagestore_failpoint = 1; {insert}; COMMIT")
    fail_next_read(connection)
    with pytest.raises(sqlite3.OperationalError):
        connection.execute(insert)
    connection.execute(insert)
    connection.commit()
    assert list_items(connection) == [200_000]


@pytest.mark.parametrize("fail_statement", FAILURES)
def test_the_rest_of_a_transaction_is_refused_after_a_read_error(connection, fail_statement):
    with pytest.raises(sqlite3.OperationalError):
        fail_statement(connection)
    # It has nothing to discard, and does not end the refusal.
    connection.execute("ROLLBACK TO nested")
    for sql in "RELEASE other", "INSERT INTO items VALUES ('second')", "COMMIT":
        with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
            connection.execute(sql)
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        connection.commit()
    connection.rollback()
    assert list_items(connection) == []


@pytest.mark.parametrize("sql", ["ROLLBACK", "/* again */ BEGIN IMMEDIATE"])
@pytest.mark.parametrize("fail_statement", [fail_execute, fail_plain_cursor])
def test_a_statement_can_end_a_transaction_that_was_rolled_back(connection, sql, fail_statement):
    with pytest.raises(sqlite3.OperationalError):
        fail_statement(connection)
    connection.execute(sql)
    connection.execute("INSERT INTO items VALUES ('again')")
    connection.commit()
    assert list_items(connection) == ["again"]


@pytest.mark.parametrize("fail_statement", [fail_execute, fail_plain_cursor, fail_script])
def test_the_end_of_a_with_block_raises_after_a_caught_read_error(connection, fail_statement):
    with pytest.raises(sqlite3.OperationalError), connection, suppress(sqlite3.OperationalError):
        fail_statement(connection)
    assert list_items(connection) == []


def test_a_rollback_by_a_conflict_clause_refuses_no_statement(connection):
    with pytest.raises(sqlite3.IntegrityError):
        connection.execute("INSERT INTO items VALUES ('first')")
    assert list_items(connection) == []


@pytest.mark.parametrize("start", ["", "BEGIN; COMMIT;"])
def test_an_error_in_a_script_does_not_deny_the_commit_before_it(connection, start):
    with pytest.raises(sqlite3.OperationalError, match="no such table"):
        connection.executescript(f"{start} SELECT * FROM missing")
    connection.commit()
    assert list_items(connection) == ["first"]


def test_a_commit_that_has_lost_the_write_lock_rolls_back_and_cannot_be_repeated(
    client, name, connection
):
    client.open_database(name).open_writer()
    with pytest.raises(sqlite3.OperationalError, match="database is locked"):
        connection.commit()
    for _ in range(3):
        with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
            connection.commit()
    # A pool can reuse the connection without a rollback.
    assert list_items(connection) == []
    connection.commit()


@pytest.mark.parametrize(
    "commit",
    [sqlite3.Connection.commit, lambda connection: sqlite3.Cursor(connection).execute("END")],
)
def test_a_commit_raises_after_a_failed_one_whose_error_was_not_handled(connection, commit):
    """The exception of a signal handler skips the connection's checks, as these calls do."""
    fail_next_read(connection)
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        commit(connection)
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        connection.commit()
    assert list_items(connection) == []


@pytest.mark.parametrize("prefix", ["\ufeff", " ;", "/**/;\ufeff"])
def test_a_transaction_keyword_may_follow_a_byte_order_mark_or_a_semicolon(connection, prefix):
    with pytest.raises(sqlite3.OperationalError):
        fail_plain_cursor(connection)
    connection.execute(f"{prefix}ROLLBACK")
    assert list_items(connection) == []


def test_the_commit_raises_after_a_savepoint_with_the_error_is_discarded(connection):
    """These are the statements of nested `atomic` blocks in Django."""
    connection.execute('SAVEPOINT "outer"')
    connection.execute('SAVEPOINT "inner"')
    with pytest.raises(sqlite3.OperationalError):
        fail_execute(connection)
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        connection.execute('RELEASE SAVEPOINT "inner"')
    connection.execute('ROLLBACK TO SAVEPOINT "inner"')
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        connection.execute('RELEASE SAVEPOINT "outer"')
    connection.execute('RELEASE SAVEPOINT "inner"')
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        connection.commit()
    assert list_items(connection) == []


def test_a_repeated_release_does_not_report_a_failed_commit_as_stored(client, name, connection):
    connection.rollback()
    connection.execute("SAVEPOINT work")
    connection.execute("INSERT INTO items VALUES ('first')")
    client.open_database(name).open_writer()
    for _ in range(4):
        with pytest.raises(sqlite3.OperationalError):
            connection.execute("RELEASE work")
    connection.rollback()
    assert list_items(connection) == []


def test_a_commit_raises_if_an_interrupt_hides_the_rollback(connection):
    cursor = connection.execute("VALUES (1), (2), (3)")
    with pytest.raises(sqlite3.OperationalError):
        fail_plain_cursor(connection)
    connection.interrupt()
    with pytest.raises(sqlite3.OperationalError):
        connection.commit()
    cursor.close()
    with pytest.raises(sqlite3.OperationalError, match="a nested statement has failed"):
        connection.close()


@pytest.mark.skipif(not hasattr(sqlite3.Connection, "autocommit"), reason="it needs Python 3.12")
def test_a_connection_without_autocommit_has_a_transaction_after_a_rollback(name, connection):
    connection.rollback()
    with closing(pagestore.sqlite.connect(name, autocommit=False)) as other:
        assert list_items(other) == []
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"), other:
            fail_execute(other)
        other.execute("INSERT INTO items VALUES ('second')")
        other.rollback()
    assert list_items(connection) == []


def test_the_checks_of_a_commit_keep_no_memory(connection):
    def count_weak_references():
        gc.collect()
        return sum(type(value) is weakref.ref for value in gc.get_objects())

    initial_count = count_weak_references()
    for _ in range(2000):
        connection.commit()
        pagestore.sqlite.get_commit_lsn(connection)
    assert count_weak_references() < initial_count + 1000


@pytest.mark.parametrize(("attribute", "value"), [("isolation_level", None), ("autocommit", True)])
def test_a_setting_that_commits_raises_after_a_rollback(connection, attribute, value):
    if not hasattr(connection, attribute):
        pytest.skip("it needs Python 3.12")
    with pytest.raises(sqlite3.OperationalError):
        fail_plain_cursor(connection)
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        setattr(connection, attribute, value)
    connection.rollback()
    connection.execute("BEGIN")
    connection.execute("INSERT INTO items VALUES ('again')")
    setattr(connection, attribute, value)
    assert (getattr(connection, attribute), connection.in_transaction) == (value, False)
    assert list_items(connection) == ["again"]


def test_the_close_of_an_uninitialized_connection_raises():
    with pytest.raises(sqlite3.ProgrammingError):
        pagestore.sqlite.Connection.__new__(pagestore.sqlite.Connection).close()


@pytest.mark.parametrize(
    "commit", [pagestore.sqlite.Connection.commit, lambda connection: connection.execute("COMMIT")]
)
def test_a_backup_and_a_plain_cursor_need_no_rollback_after_a_failed_commit(connection, commit):
    fail_next_read(connection)
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        commit(connection)
    with closing(sqlite3.connect(":memory:")) as copy:
        connection.backup(copy)
    assert list_items(sqlite3.Cursor(connection)) == []
    with pytest.raises(sqlite3.OperationalError, match="an earlier error"):
        connection.commit()
