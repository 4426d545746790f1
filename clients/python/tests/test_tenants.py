"""The examples of a database-per-tenant application, from Python, the command line and HTTP."""

import json
import sqlite3
import subprocess
import urllib.error
import urllib.request

import pytest

import pagestore
from pagestore.errors import PermissionDeniedError, UnauthenticatedError


def run_command(executable, *arguments):
    return subprocess.check_output([executable, *map(str, arguments)], text=True).strip()


def call_api(cluster, token, method, path, body=None):
    request = urllib.request.Request(
        f"{cluster['controller_url']}/v1/{path}",
        data=body and json.dumps(body).encode(),
        headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
        method=method,
    )
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        with error:
            return error.code


def test_prefix_token_and_read_your_writes(client, name):
    token, info = client.issue_prefix_token(name, can_write=True, can_create=True, can_issue=True)
    assert info in client.list_prefix_tokens()
    writer = pagestore.sqlite.connect(f"{name}-1", token=token)
    writer.execute("CREATE TABLE notes AS SELECT 'hello' AS text")
    lsn = pagestore.sqlite.get_commit_lsn(writer)
    read_token = pagestore.Client(token=token).issue_token(f"{name}-1")
    replica = pagestore.sqlite.connect(f"{name}-1", token=read_token, max_lag_ms=100, min_lsn=lsn)
    pagestore.sqlite.set_min_lsn(replica, lsn)
    assert replica.execute("SELECT text FROM notes").fetchall() == [("hello",)]
    with pytest.raises(PermissionDeniedError):
        pagestore.Client(token=token).delete_database(f"{name}-1")
    client.revoke_prefix_token(info.id)
    for revoked_token in (token, read_token):
        with pytest.raises(UnauthenticatedError):
            pagestore.Client(token=revoked_token).open_database(f"{name}-1")
    with pytest.raises(sqlite3.OperationalError, match="access permission denied"):
        writer.execute("SELECT text FROM notes")
    with pytest.raises(sqlite3.OperationalError, match=r"^pagestore: unauthenticated"):
        pagestore.sqlite.connect(f"{name}-2", token=token)
    writer.close()
    replica.close()


def test_prefix_token_from_the_command_line_and_http(executable, cluster, name):
    admin_token = cluster["admin_token"]
    token = run_command(executable, "token", "issue", name, "--write", "--create", "--ttl", "90d")
    assert call_api(cluster, token, "PUT", f"databases/{name}-1")["durable_lsn"] == 0
    assert call_api(cluster, token, "POST", f"databases/{name}-1/writers")["durable_lsn"] == 0
    for path in ("tokens", "servers", "backups", "usage", "databases/other"):
        assert call_api(cluster, token, "GET", path) == 403
    assert "write,create" in run_command(executable, "token", "list")
    run_command(executable, "token", "revoke", token.split(".")[1])
    assert call_api(cluster, token, "GET", f"databases/{name}-1") == 401

    body = {"prefix": name, "access": "read", "ttl_s": 600}
    issued = call_api(cluster, admin_token, "POST", "tokens", body)
    assert call_api(cluster, issued["token"], "GET", f"databases/{name}-1")["durable_lsn"] == 0
    assert call_api(cluster, issued["token"], "POST", f"databases/{name}-1/writers") == 403
    assert call_api(cluster, admin_token, "DELETE", f"tokens/{issued['id']}") == {}
    assert name not in str(call_api(cluster, admin_token, "GET", "tokens"))


def test_commit_log_and_relative_times(executable, cluster, client, name):
    connection = pagestore.sqlite.connect(name)
    for index in range(50):
        connection.execute(f"CREATE TABLE table_{index}(value)")
    connection.close()
    commits = client.open_database(name).list_commits(limit=100)
    assert [(it.lsn, it.page_count) for it in commits] == [(i, i + 1) for i in range(50, 0, -1)]
    listing = call_api(cluster, cluster["admin_token"], "GET", f"databases/{name}/commits?lsn=2")
    assert [commit["size_bytes"] for commit in listing["commits"]] == [12_288, 8192]
    assert [commit["changed_page_count"] for commit in listing["commits"]] == [2, 2]
    assert [commit.changed_page_count for commit in commits] == [2] * 50
    lines = run_command(executable, "db", "log", name, "--time", "0s ago", "-n", 2).splitlines()
    assert [line.split()[0:3:2] for line in lines[1:]] == [["50", "2"], ["49", "2"]]
    assert len(run_command(executable, "db", "log", name, "--time", "1h ago").splitlines()) == 1
    diagnostics = json.loads(run_command(executable, "db", "show", name, "--json"))["diagnostics"]
    assert diagnostics["commit_latency"]["p99_us"] > 0


def test_the_commit_lsn_does_not_depend_on_the_row_factory(name):
    connection = pagestore.sqlite.connect(name)
    connection.row_factory = lambda _, row: {"value": row[0]}
    connection.execute("CREATE TABLE notes(text)")
    assert pagestore.sqlite.get_commit_lsn(connection) == 1
    connection.close()
