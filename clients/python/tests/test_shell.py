"""Commands of the `sqlite3` shell that continue after an I/O error."""

import os
import shutil
import signal
import subprocess
from contextlib import closing, contextmanager

import pytest
from conftest import HANG_TIMEOUT_S, run_cluster

import pagestore.sqlite

pytestmark = pytest.mark.skipif(shutil.which("sqlite3") is None, reason="it needs sqlite3")

# The row `read` reads pages that no cache of the shell has.
SCHEMA = """
    CREATE TABLE notes(text); CREATE TABLE blobs AS SELECT randomblob(4e6) AS value;
    CREATE TRIGGER read_blob AFTER INSERT ON notes WHEN new.text = 'read'
    BEGIN SELECT hex(value) FROM blobs; END
"""
IMPORT = ".import /dev/stdin notes"
TEMPORARY_IMPORT = ["CREATE TEMP TABLE staging(text)", ".import --schema temp /dev/stdin staging"]


def create_tables(name):
    with closing(pagestore.sqlite.connect(name)) as connection:
        connection.executescript(SCHEMA)


def count_notes(name):
    with closing(pagestore.sqlite.connect(name)) as connection:
        return connection.execute("SELECT count(*) FROM notes").fetchone()[0]


@contextmanager
def start_import(name, uri_parameters, commands):
    """Yield a shell that is running the `.import` of standard input in `commands`."""
    command = ["sqlite3", "-bail", ":memory:", f".load {pagestore.sqlite.EXTENSION_PATH}"]
    command += [f".open file:{name}?vfs=pagestore&{uri_parameters}", ".timeout 120000", *commands]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as shell:
        try:
            # This exceeds the pipe's buffer, so the shell has inserted rows when the call returns.
            shell.stdin.write("row\n" * 100_000)
            yield shell
        finally:
            shell.kill()


def run_with_revoked_token(client, name, commands):
    """Revoke the token during the `.import` in `commands`. Return the exit code and the output."""
    create_tables(name)
    token = client.issue_token(name, can_write=True)
    with start_import(name, f"token={token}", [*commands, ".print end"]) as shell:
        client.revoke_tokens(name)
        output, _ = shell.communicate("read\nrow\n", timeout=HANG_TIMEOUT_S)
    return shell.returncode, output


@pytest.mark.parametrize("command", [".dump", ".clone copy.db"])
@pytest.mark.parametrize("has_snapshot", [False, True])
def test_the_shell_fails_after_a_failed_read_or_lock(
    client, name, tmp_path, monkeypatch, command, has_snapshot
):
    monkeypatch.chdir(tmp_path)
    commands = ["BEGIN; SELECT * FROM notes"] if has_snapshot else []
    exit_code, _ = run_with_revoked_token(client, name, [*commands, *TEMPORARY_IMPORT, command])
    assert exit_code > 0


def test_an_import_through_a_temporary_table_is_atomic_and_stops_the_shell(client, name):
    commands = [*TEMPORARY_IMPORT, ".print staged", "INSERT INTO notes SELECT * FROM staging"]
    exit_code, output = run_with_revoked_token(client, name, commands)
    assert exit_code > 0
    assert (output, count_notes(name)) == ("staged\n", 0)


def test_the_shell_runs_no_command_after_a_failed_import(client, name):
    create_tables(name)
    with start_import(name, "", [IMPORT, ".print end"]) as shell:
        client.open_database(name).open_writer()
        output, _ = shell.communicate(timeout=HANG_TIMEOUT_S)
    assert shell.returncode > 0
    assert output == ""


@pytest.mark.parametrize("commands", [[IMPORT], ["BEGIN;", IMPORT, "COMMIT;"]])
def test_an_import_stores_no_row_after_a_read_error(executable, name, tmp_path, commands):
    with run_cluster(executable, tmp_path) as description:
        process_ids = [node["pid"] for node in description["nodes"] if node["role"] == "server"]
        create_tables(name)
        with start_import(name, "timeout_ms=10000", commands) as shell:
            try:
                for process_id in process_ids:
                    os.kill(process_id, signal.SIGSTOP)
                print("read", file=shell.stdin, flush=True)
                assert any("unavailable" in line for line in shell.stderr)
            finally:
                for process_id in process_ids:
                    os.kill(process_id, signal.SIGCONT)
            shell.communicate("row\n" * 10, timeout=HANG_TIMEOUT_S)
        assert shell.returncode > 0
        assert count_notes(name) == 0


def test_the_shell_changes_the_journal_mode_with_a_read_token(client, name):
    create_tables(name)
    token = client.issue_token(name, can_write=False)
    pragmas = ["PRAGMA journal_mode=truncate", "PRAGMA journal_mode=delete"]
    with start_import(name, f"token={token}", [*TEMPORARY_IMPORT, *pragmas]) as shell:
        output, _ = shell.communicate(timeout=HANG_TIMEOUT_S)
    assert output == "truncate\ndelete\n"
    assert shell.returncode == 0


@pytest.mark.parametrize(
    ("option", "command", "continues"),
    [
        ("-batch", ".import rows.csv notes", False),
        ("-batch", "INSERT INTO notes VALUES (1);", True),
        ("-interactive", ".import rows.csv notes", True),
    ],
)
def test_only_an_error_that_a_script_would_ignore_ends_the_shell(
    client, name, tmp_path, option, command, continues
):
    create_tables(name)
    (tmp_path / "rows.csv").write_text("row\n")
    uri = f"file:{name}?vfs=pagestore&token={client.issue_token(name, can_write=False)}"
    script = f".load {pagestore.sqlite.EXTENSION_PATH}\n.open {uri}\n{command}\n.shell touch end\n"
    environment = {**os.environ, "SQLITE_HISTORY": str(tmp_path / "history")}
    shell = subprocess.run(
        ["sqlite3", option], input=script, text=True, cwd=tmp_path, env=environment, check=False
    )
    assert (shell.returncode, (tmp_path / "end").exists()) == (1, continues)


@pytest.mark.parametrize(
    "commands",
    [
        [".open URI", ".import rows.csv notes"],
        [".open URI", ".timeout 20", ".import rows.csv notes"],
        [".open URI", "BEGIN;", "SELECT * FROM notes;", ".import rows.csv notes", "COMMIT;"],
        ["CREATE TABLE tags AS SELECT 1;", ".clone URI"],
    ],
)
def test_a_row_that_does_not_get_the_write_lock_ends_the_shell(name, tmp_path, commands):
    create_tables(name)
    (tmp_path / "rows.csv").write_text("row\n")
    commands = [command.replace("URI", f"file:{name}?vfs=pagestore") for command in commands]
    command = ["sqlite3", ":memory:", f".load {pagestore.sqlite.EXTENSION_PATH}", *commands]
    with closing(pagestore.sqlite.connect(name)) as writer:
        writer.execute("BEGIN IMMEDIATE")
        shell = subprocess.run(
            [*command, ".print end"], capture_output=True, text=True, cwd=tmp_path, check=False
        )
    assert (shell.returncode, "end" in shell.stdout) == (1, False)
    assert "a row is not stored" in shell.stderr
    assert "INSERT failed" not in shell.stderr


def test_imports_with_a_busy_timeout_wait_for_each_other(name, tmp_path):
    create_tables(name)
    (tmp_path / "rows.csv").write_text("row\n")
    command = ["sqlite3", "-bail", ":memory:", f".load {pagestore.sqlite.EXTENSION_PATH}"]
    # With another database, the first request for the lock names a snapshot, which can be stale.
    command += [f".open file:{name}?vfs=pagestore", "ATTACH ':memory:' AS other;"]
    command += [".timeout 120000", *[".import rows.csv notes", "BEGIN IMMEDIATE; END;"] * 20]
    shells = [subprocess.Popen(command, cwd=tmp_path) for _ in range(3)]
    assert [shell.wait(HANG_TIMEOUT_S) for shell in shells] == [0] * 3
    assert count_notes(name) == 60
