from pathlib import Path

from harness import expect_failure

CALL_COUNT = 300


def count_opened_connections():
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


@expect_failure("the nodes have opened a connection for most calls")
def test_http_calls_with_a_prefix_token_share_the_connections_of_the_controller(cluster):
    """Each closed connection keeps an ephemeral port of the controller for a minute."""
    cluster.start_cluster()
    cluster.create_database("tenant-1").commit_content(b"content")
    token = cluster.issue_prefix_token("tenant-", "read")["token"]
    initial_count = count_opened_connections()
    for _ in range(CALL_COUNT):
        cluster.call("GET", "/v1/databases/tenant-1/pages/0?lsn=1", token=token)
    # The test itself opens one connection per call.
    opened_count = count_opened_connections() - initial_count - CALL_COUNT
    assert opened_count < CALL_COUNT / 2, "the nodes have opened a connection for most calls"
