from harness import expect_failure
from harness.protocol import encode_write, get_outcome


@expect_failure("a commit above the default max_size_bytes gets success")
def test_a_server_that_starts_without_a_controller_enforces_the_latest_default_limits(cluster):
    cluster.start_cluster()
    client = cluster.create_database("orders")
    cluster.kill_node("server-0")
    cluster.call("PATCH", "/v1/cluster/defaults", {"max_size_bytes": 1 << 20})
    cluster.kill_node("controller")
    cluster.start_node("server-0")
    client.open_writer()
    outcome = get_outcome(client.commit_records, 1000, encode_write(999, b"content"))
    assert outcome != "success", "a commit above the default max_size_bytes gets success"
