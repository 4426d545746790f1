"""Transactions over several databases, in a SQLite older than the one of the Rust tests."""

import sqlite3
from contextlib import closing, nullcontext
from pathlib import Path

import pytest

import pagestore.sqlite
from pagestore import Client


def open_pair(name: str, directory: Path, has_local_main: bool) -> sqlite3.Connection:
    """Open a pagestore database with the table `events`, and a local one with the table `items`."""
    pagestore.sqlite.load_extension()
    databases = [(f"{name}?vfs=pagestore", "events"), (f"{directory}/local.db?vfs=unix", "items")]
    if has_local_main:
        databases = [(f"{directory}/local.db", "items"), databases[0]]
    (main_path, main_table), (other_path, other_table) = databases
    connection = sqlite3.connect(f"file:{main_path}", uri=True, isolation_level=None)
    connection.executescript(f"""
        PRAGMA temp_store = FILE; CREATE TABLE {main_table}(value);
        ATTACH 'file:{other_path}' AS other; CREATE TABLE other.{other_table}(value);
    """)
    return connection


def test_a_failed_commit_with_a_super_journal_rolls_back_a_temporary_table(
    client: Client, name: str, tmp_path: Path
) -> None:
    with closing(open_pair(name, tmp_path, has_local_main=False)) as connection:
        # The temporary table exceeds the cache, so its database has a file.
        connection.executescript("""
            CREATE TEMP TABLE staging AS
                WITH numbers(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM numbers LIMIT 1500)
                SELECT 0 AS value, zeroblob(3000) FROM numbers;
            BEGIN IMMEDIATE; INSERT INTO events VALUES (1); UPDATE staging SET value = 1;
        """)
        client.open_database(name).open_writer()
        with pytest.raises(sqlite3.OperationalError):
            connection.commit()
        connection.rollback()
        assert connection.execute("SELECT sum(value) FROM staging").fetchall() == [(0,)]
        connection.execute("UPDATE staging SET value = 2")
        assert connection.execute("PRAGMA temp.integrity_check").fetchall() == [("ok",)]


@pytest.mark.parametrize("has_local_main", [False, True])
# The journal of the first change is a file, and that of the second stays in memory.
@pytest.mark.parametrize(
    "change",
    ["UPDATE staging SET value = 1", "INSERT INTO staging SELECT 1, payload FROM staging"],
)
def test_a_repeated_or_refused_commit_rolls_back_a_large_temporary_table(
    client: Client, name: str, tmp_path: Path, has_local_main: bool, change: str
) -> None:
    with closing(open_pair(name, tmp_path, has_local_main)) as connection:
        connection.executescript(f"""
            CREATE TEMP TABLE staging AS
                WITH numbers(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM numbers LIMIT 1500)
                SELECT 0 AS value, zeroblob(3000) AS payload FROM numbers;
            BEGIN IMMEDIATE; INSERT INTO events VALUES (1); {change};
        """)
        if has_local_main:
            connection.execute("INSERT INTO items VALUES (1)")
        else:
            client.open_database(name).open_writer()
        for _ in range(2):
            if connection.in_transaction:
                with pytest.raises(sqlite3.OperationalError):
                    connection.commit()
        connection.rollback()
        totals = connection.execute("SELECT count(*), sum(value) FROM staging").fetchall()
        assert totals == [(1500, 0)]
        assert connection.execute("PRAGMA temp.integrity_check").fetchall() == [("ok",)]


@pytest.mark.parametrize("has_local_main", [False, True])
@pytest.mark.parametrize("failure", [None, "fence", "local change"])
def test_a_commit_beside_a_large_temporary_table_is_atomic_if_the_authorizer_denies_pragmas(
    client: Client, name: str, tmp_path: Path, has_local_main: bool, failure: str | None
) -> None:
    with closing(sqlite3.connect(tmp_path / "later.db")) as connection:
        connection.execute("CREATE TABLE outbox(value)")
    with closing(open_pair(name, tmp_path, has_local_main)) as connection:
        connection.executescript(f"""
            CREATE TEMP TABLE staging AS
                WITH numbers(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM numbers LIMIT 1500)
                SELECT 0 AS value, zeroblob(3000) FROM numbers;
            ATTACH 'file:{tmp_path}/later.db?vfs=unix' AS later; PRAGMA later.journal_mode = OFF;
        """)
        connection.set_authorizer(
            lambda action, *_: sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_PRAGMA else 0
        )
        connection.executescript(
            "BEGIN IMMEDIATE; INSERT INTO events VALUES (1); UPDATE staging SET value = 1"
        )
        if failure == "fence":
            client.open_database(name).open_writer()
        elif failure:
            connection.execute("INSERT INTO outbox VALUES (1)")
        with pytest.raises(sqlite3.OperationalError) if failure else nullcontext():
            connection.commit()
        totals = connection.execute("""
            SELECT (SELECT count(*) FROM events), (SELECT count(*) FROM outbox), sum(value)
            FROM staging
        """).fetchall()
        assert totals == [(0, 0, 0) if failure else (1, 0, 1500)]


def test_a_main_database_in_memory_commits_with_an_attached_one(name: str) -> None:
    pagestore.sqlite.load_extension()
    with closing(sqlite3.connect("file:main?vfs=memdb", uri=True)) as connection:
        connection.executescript(f"""
            CREATE TABLE items(value); ATTACH 'file:{name}?vfs=pagestore' AS other;
            BEGIN; CREATE TABLE other.events AS SELECT 1; INSERT INTO items VALUES (2)
        """)
        with pytest.raises(sqlite3.OperationalError, match="EXCLUSIVE"):
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        connection.commit()
        assert connection.execute("SELECT * FROM events, items").fetchall() == [(1, 2)]
