"""`serialize` returns the database or fails, also in an SQLite that ignores a failed read."""

import os
import sqlite3
from contextlib import closing
from urllib.parse import quote

import pytest

import pagestore.sqlite

pytestmark = pytest.mark.skipif(
    not hasattr(sqlite3.Connection, "serialize"), reason="it needs Python 3.11"
)


@pytest.fixture
def expected_image(name):
    with closing(pagestore.sqlite.connect(name)) as writer:
        writer.executescript(
            "CREATE TABLE items AS SELECT randomblob(10000000) AS value; CREATE TABLE other(value)"
        )
        with closing(sqlite3.connect(":memory:")) as copy:
            writer.backup(copy)
            return copy.serialize()[100:]


@pytest.fixture
def reader(client, name, expected_image):
    """A connection with its own cache, which needs no request to begin a transaction."""
    token = client.issue_token(name)
    lsn = client.open_database(name).get_status().durable_lsn
    with closing(pagestore.sqlite.connect(name, lsn=lsn, token=token, timeout_ms=60_001)) as reader:
        reader.execute("SELECT * FROM other").fetchall()
        yield reader


def test_serialize_is_exact_and_a_write_can_follow_it(name, reader, expected_image):
    is_exact = reader.serialize()[100:] == expected_image
    assert is_exact
    with closing(pagestore.sqlite.connect(name, isolation_level=None)) as writer:
        writer.execute("BEGIN")
        writer.serialize()
        writer.executescript("INSERT INTO other VALUES (1); INSERT INTO other VALUES (2)")
        assert writer.execute("SELECT count(*) FROM other").fetchall() == [(2,)]


def test_serialize_fails_if_a_page_cannot_be_read(client, name, reader):
    client.revoke_tokens(name)
    with pytest.raises(sqlite3.OperationalError):
        reader.serialize()


def test_serialize_in_a_transaction_fails_if_a_page_cannot_be_read(client, name, reader):
    reader.execute("BEGIN")
    reader.execute("SELECT * FROM other").fetchall()
    client.revoke_tokens(name)
    # An application's own pragma reads no page.
    reader.execute("PRAGMA page_count").fetchall()
    with pytest.raises(sqlite3.OperationalError):
        reader.serialize()


def test_serialize_of_an_immutable_connection_fails_if_a_page_cannot_be_read(
    client, name, expected_image
):
    lsn = client.open_database(name).get_status().durable_lsn
    # A past version has no page of the process's cache.
    with closing(pagestore.sqlite.connect(name)) as writer:
        writer.executescript("UPDATE items SET value = randomblob(10000000)")
    url = quote(os.environ["PAGESTORE_URL"], safe="")
    parameters = f"lsn={lsn}&immutable=1&url={url}&token={client.issue_token(name)}"
    with closing(sqlite3.connect(f"file:{name}?vfs=pagestore&{parameters}", uri=True)) as reader:
        reader.execute("SELECT * FROM other").fetchall()
        client.revoke_tokens(name)
        with pytest.raises(sqlite3.OperationalError):
            reader.serialize()


def test_serialize_in_a_write_transaction_leaves_no_outdated_page(name, expected_image):
    with closing(pagestore.sqlite.connect(name, isolation_level=None)) as writer:
        writer.executescript("INSERT INTO other VALUES (1), (2), (3)")
        # This statement keeps the read lock beyond the commit.
        pending_cursor = writer.execute("SELECT * FROM other")
        writer.execute("BEGIN")
        writer.execute("UPDATE items SET value = zeroblob(10000000)")
        with closing(sqlite3.connect(":memory:")) as copy:
            copy.deserialize(writer.serialize())
            writer.execute("COMMIT")
            for connection in (copy, writer):
                query = "SELECT value = zeroblob(10000000) FROM items"
                assert connection.execute(query).fetchall() == [(1,)]
        pending_cursor.close()
