"""`serialize` returns the database or fails, also in an SQLite that ignores a failed read."""

import sqlite3
from contextlib import closing, suppress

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


@pytest.mark.xfail(
    sqlite3.sqlite_version_info < (3, 55),
    strict=True,
    raises=AssertionError,
    reason="a known issue",
)
def test_serialize_in_a_transaction_returns_no_wrong_page(client, name, reader, expected_image):
    reader.execute("BEGIN")
    reader.execute("SELECT * FROM other").fetchall()
    client.revoke_tokens(name)
    with suppress(sqlite3.OperationalError):
        is_exact = reader.serialize()[100:] == expected_image
        assert is_exact
