"""The SQLite extension, the command and the example, as installed from the wheel."""

import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

import pagestore

EXAMPLE_PATH = Path(__file__).parents[1] / "examples" / "quickstart.py"


def list_rows(connection):
    with closing(connection):
        return connection.execute("SELECT value FROM items").fetchall()


def test_example_prints_both_versions(tmp_path):
    output = subprocess.check_output([sys.executable, EXAMPLE_PATH], cwd=tmp_path, text=True)
    assert output == "page 0 at LSN 1: hello\npage 0 at LSN 2: world\n"


def test_sqlite_opens_past_versions_read_only(client, name):
    with closing(pagestore.sqlite.connect(name, isolation_level=None)) as connection:
        connection.executescript("CREATE TABLE items (value); INSERT INTO items VALUES (1)")
        lsn = int(connection.execute("PRAGMA pagestore_lsn").fetchone()[0])
        connection.execute("UPDATE items SET value = 2")
    time = client.open_database(name).find_version(lsn).time
    assert list_rows(pagestore.sqlite.connect(name)) == [(2,)]
    assert list_rows(pagestore.sqlite.connect(name, time=time)) == [(1,)]
    connection = pagestore.sqlite.connect(name, lsn=lsn)
    with pytest.raises(sqlite3.OperationalError, match="readonly"):
        connection.execute("DELETE FROM items")
    assert list_rows(connection) == [(1,)]


def test_name_is_not_parsed_as_uri_parameters(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(sqlite3.OperationalError):
        pagestore.sqlite.connect("local?vfs=unix#")
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("invalid_name", ["", ":memory:", "other\0name"])
def test_name_cannot_select_another_database(client, invalid_name):
    with pytest.raises((sqlite3.OperationalError, ValueError)):
        pagestore.sqlite.connect(invalid_name)


def test_invalid_token_does_not_replace_the_current_one(client, name):
    connection = pagestore.sqlite.connect(name)
    connection.execute("CREATE TABLE items AS SELECT 1 AS value")
    with pytest.raises(sqlite3.OperationalError, match="unauthenticated"):
        pagestore.sqlite.set_token(connection, "it's invalid")
    assert list_rows(connection) == [(1,)]


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
def test_imported_file_is_changed_and_exported(executable, name, tmp_path, journal_mode):
    with closing(sqlite3.connect(tmp_path / "input")) as connection:
        connection.execute(f"PRAGMA journal_mode = {journal_mode}")
        connection.executescript("CREATE TABLE items (value); INSERT INTO items VALUES (1)")
    subprocess.check_call([executable, "db", "import", name, "input"], cwd=tmp_path)
    with closing(pagestore.sqlite.connect(name)) as connection, connection:
        connection.execute("INSERT INTO items VALUES (2)")
    subprocess.check_call([executable, "db", "export", name, "output"], cwd=tmp_path)
    assert list_rows(sqlite3.connect(tmp_path / "output")) == [(1,), (2,)]
