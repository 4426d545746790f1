"""Stops each statement on a virtual table at each point, by an interrupt or a progress handler.

The connection must then see the commits of others, and store and find its own rows.
"""

import itertools
import subprocess
import sys
from contextlib import closing, suppress

import apsw
import pytest
from conftest import HANG_TIMEOUT_S
from test_injected_failures import (
    ERRORS,
    fetch_rows,
    load_extension_into_drivers,  # noqa: F401
    open_apsw,
    open_plain,
    open_sqlcipher,
    run_transaction,
)

# The arguments of each module, and the columns and values of a row besides its rowid.
TABLES = {
    "rtree": ("id, min_x, max_x, +label", "id, min_x, max_x", "0, 1"),
    "rtree_i32": ("id, min_x, max_x", "id, min_x, max_x", "0, 1"),
    "geopoly": ("label", "rowid, _shape", "'[[0,0],[1,0],[0,1],[0,0]]'"),
    "fts5": ("body", "rowid, body", "'word'"),
    "fts4": ("body", "rowid, body", "'word'"),
}
SETTINGS = "PRAGMA busy_timeout = 120000"


def format_insert(module, row_ids, conflict_clause=""):
    _, columns, values = TABLES[module]
    rows = ", ".join(f"({row_id}, {values})" for row_id in row_ids)
    return f"INSERT {conflict_clause} INTO target({columns}) VALUES {rows}"


def create_table(connection, module, schema="main"):
    try:
        sql = f"CREATE VIRTUAL TABLE {schema}.target USING {module}({TABLES[module][0]})"
        connection.execute(sql)
    except ERRORS as error:
        if "no such module" in str(error):
            pytest.skip(str(error))
        raise
    connection.execute(format_insert(module, [1]))


def connect(open_connection, name):
    connection = open_connection(f"file:{name}?vfs=pagestore")
    fetch_rows(connection, SETTINGS)
    return closing(connection)


def assert_new_snapshot(connection, writer, value):
    if connection.in_transaction:
        connection.execute("ROLLBACK")
    writer.execute(f"PRAGMA user_version = {value}")
    assert fetch_rows(connection, "PRAGMA user_version") == [(value,)]


@pytest.mark.parametrize("open_connection", [open_plain, open_apsw, open_sqlcipher])
@pytest.mark.parametrize("module", TABLES)
@pytest.mark.parametrize("schema", ["main", "temp"])
def test_a_violated_constraint_releases_the_snapshot(name, open_connection, module, schema):
    with connect(open_connection, name) as connection, connect(open_connection, name) as writer:
        writer.execute("CREATE TABLE numbers AS SELECT 2 AS id UNION ALL SELECT 1")
        create_table(connection, module, schema)
        _, columns, values = TABLES[module]
        rows = f"INTO target({columns}) SELECT id, {values} FROM numbers"
        scripts = [[f"INSERT {rows}"], ["BEGIN", f"INSERT OR ROLLBACK {rows}"]]
        for value, statements in enumerate(scripts, 1):
            with pytest.raises(ERRORS, match=r"(?i)constraint"):
                run_transaction(connection, statements)
            assert_new_snapshot(connection, writer, value)


def stop_at_step(connection, step_count, is_interrupt):
    """Return the list that gets one entry when the handler stops a statement."""
    steps, stops = itertools.count(1), []

    def handle_progress():
        if next(steps) != step_count:
            return False
        stops.append(step_count)
        if is_interrupt:
            connection.interrupt()
        return not is_interrupt

    connection.set_progress_handler(handle_progress, 1)
    return stops


@pytest.mark.parametrize("open_connection", [open_plain, open_apsw])
@pytest.mark.parametrize("module", TABLES)
@pytest.mark.parametrize("is_interrupt", [False, True])
def test_a_table_works_after_a_stop_at_any_step(name, open_connection, module, is_interrupt):
    with connect(open_connection, name) as writer:
        create_table(writer, module)
        writer.execute("ANALYZE")
        for step_count in itertools.count(1):
            with connect(open_connection, name) as connection:
                fetch_rows(connection, "SELECT * FROM sqlite_stat1")
                stops = stop_at_step(connection, step_count, is_interrupt)
                with suppress(*ERRORS):
                    connection.execute(format_insert(module, [2, 3]))
                connection.set_progress_handler(None, 1)
                assert_new_snapshot(connection, writer, step_count)
                connection.execute(format_insert(module, [4]))
                for reader in connection, writer:
                    assert fetch_rows(reader, "SELECT rowid FROM target WHERE rowid = 4") == [(4,)]
            writer.execute("DELETE FROM target WHERE rowid > 1")
            if not stops:
                break
        assert step_count > 3


class BlobTable:
    """A module that keeps a blob handle from its first write until the end of the transaction."""

    def __init__(self, connection):
        self.connection, self.blob = connection, None

    def Create(self, *_):  # noqa: N802
        return "CREATE TABLE target(value)", self

    def UpdateInsertRow(self, *_):  # noqa: N802
        self.blob = self.connection.blob_open("main", "chunks", "content", 1, False)
        raise apsw.ConstraintError

    def Rollback(self):  # noqa: N802
        self.blob.close()


@pytest.mark.parametrize(
    "script",
    [
        "BEGIN; ROLLBACK",
        pytest.param("", marks=pytest.mark.xfail(raises=AssertionError, strict=True)),
    ],
)
def test_another_module_with_a_blob_handle_releases_the_snapshot(name, script):
    """A known issue: SQLite keeps the read transaction, and calls no VFS for the next statement."""
    with connect(open_apsw, name) as connection, connect(open_apsw, name) as writer:
        writer.execute("CREATE TABLE chunks AS SELECT x'00' AS content")
        connection.create_module("blobs", BlobTable(connection))
        connection.execute("CREATE VIRTUAL TABLE target USING blobs")
        with pytest.raises(apsw.ConstraintError):
            connection.execute("INSERT INTO target VALUES (1)")
        connection.execute(script)
        assert_new_snapshot(connection, writer, 1)


LOCAL_PROGRAM = """
import sys, apsw
connection, writer = apsw.Connection(sys.argv[1]), apsw.Connection(sys.argv[1])
connection.pragma("journal_mode", "wal")
connection.execute("CREATE VIRTUAL TABLE target USING rtree(id, min_x, max_x)")
try:
    connection.execute("INSERT INTO target VALUES (1, 0, 1), (1, 0, 1)")
except apsw.ConstraintError:
    writer.pragma("user_version", 1)
    print(connection.pragma("user_version"))
"""


def test_sqlite_keeps_its_snapshot_without_the_extension(tmp_path):
    """If this fails, SQLite has fixed the leak, and only earlier versions need the wrappers."""
    command = [sys.executable, "-c", LOCAL_PROGRAM, tmp_path / "local.db"]
    assert subprocess.check_output(command, text=True, timeout=HANG_TIMEOUT_S) == "0\n"
