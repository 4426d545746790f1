"""The commit LSN covers a schema statement that has nothing to do."""

import sqlite3
from contextlib import closing

import pytest

import pagestore.sqlite

CREATE_TABLE = "CREATE TABLE IF NOT EXISTS notes(text)"


@pytest.fixture
def connections(name):
    with (
        closing(pagestore.sqlite.connect(name, isolation_level=None)) as first,
        closing(
            pagestore.sqlite.connect(name, isolation_level=None, cached_statements=0)
        ) as second,
    ):
        first.execute(CREATE_TABLE)
        first.execute("INSERT INTO notes VALUES (1), (2), (3)")
        yield first, second


@pytest.mark.parametrize("prefix", ["", "\ufeff", " \ufeff\ufeff/**/"])
def test_the_commit_lsn_covers_the_creation_of_an_existing_table(connections, prefix):
    first, second = connections
    second.execute("SELECT * FROM notes").fetchall()
    sqlite3.Cursor(second).execute(prefix + CREATE_TABLE)
    assert pagestore.sqlite.get_commit_lsn(second) == pagestore.sqlite.get_commit_lsn(first)


@pytest.mark.parametrize("method", ["execute", "executescript"])
def test_the_commit_lsn_covers_a_finalized_statement_beside_a_cursor(connections, method):
    first, second = connections
    with closing(second.execute("SELECT * FROM notes")):
        getattr(second, method)(CREATE_TABLE).close()
    assert pagestore.sqlite.get_commit_lsn(second) == pagestore.sqlite.get_commit_lsn(first)


def test_a_vacuum_keeps_the_trace_callback(name):
    with closing(pagestore.sqlite.connect(name)) as writer:
        writer.execute(CREATE_TABLE)
    with closing(pagestore.sqlite.connect(name)) as connection:
        statements = []
        connection.set_trace_callback(statements.append)
        connection.execute("VACUUM")
        connection.execute("SELECT 1")
        assert statements[-1] == "SELECT 1"
