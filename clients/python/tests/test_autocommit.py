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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_blob_that_is_closed_without_an_error_is_stored(client, name, connection):
    values = [(b"new",)]
    with suppress(sqlite3.OperationalError):
        write_blob_and_lose_write_lock(client, name, connection)
        values = connection.execute("SELECT value FROM items").fetchall()
    assert values == [(b"new",)]
