from harness import expect_failure, poll_condition
from harness.cluster import LOG_SERVER_IDS
from harness.mock_s3 import create_error
from harness.protocol import get_outcome


@expect_failure("the log servers without access report no failure")
def test_log_servers_that_the_store_refuses_are_reported_and_do_not_block_a_failover(cluster):
    cluster.start_cluster(server_count=2, failure_timeout="20s")
    cluster.add_log_servers()
    client = cluster.create_database("orders")

    def refuse_log_servers(request):
        if request.node_id in LOG_SERVER_IDS[:2]:
            return create_error(403, "AccessDenied")
        return cluster.store.execute_request(request)

    def is_refusal_reported():
        client.commit_content(b"order")
        servers = cluster.call("GET", "/v1/log-servers")["log_servers"]
        return all(server.get("failure") for server in servers[:2])

    cluster.store.handle_request = refuse_log_servers
    is_reported = poll_condition(is_refusal_reported, 20)
    cluster.kill_node("server-0")
    client = cluster.connect_database("server-1", client.id)
    client.timeout_s = 45
    outcome = get_outcome(client.get_status)
    assert is_reported, f"the log servers without access report no failure; failover: {outcome}"
    assert outcome == "success"
