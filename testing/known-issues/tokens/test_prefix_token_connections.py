from pathlib import Path

from harness import expect_failure

DATABASE_COUNT, ROUND_COUNT = 300, 3


def count_opened_connections():
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


@expect_failure("the nodes have opened a connection for most calls")
def test_http_calls_with_a_prefix_token_on_many_databases_reuse_connections(cluster):
    """Each closed connection keeps an ephemeral port of the controller for a minute."""
    cluster.start_cluster()
    names = [f"tenant-{index}" for index in range(DATABASE_COUNT)]
    for name in names:
        cluster.create_database(name).commit_content(b"content")
    token = cluster.issue_prefix_token("tenant-", "read")["token"]
    initial_count, call_count = count_opened_connections(), DATABASE_COUNT * ROUND_COUNT
    for name in names * ROUND_COUNT:
        cluster.call("GET", f"/v1/databases/{name}/pages/0?lsn=1", token=token)
    # The test itself opens one connection per call.
    opened_count = count_opened_connections() - initial_count - call_count
    assert opened_count < call_count / 2, "the nodes have opened a connection for most calls"
