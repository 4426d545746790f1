from harness import expect_failure, poll_condition
from harness.protocol import PING, Connection, get_outcome

MAX_CONNECTIONS = 64


@expect_failure("the other tenant is refused")
def test_a_revoked_token_cannot_keep_all_connections(cluster):
    cluster.start_cluster(max_connections=MAX_CONNECTIONS)
    cluster.create_database("former")
    other_id = cluster.create_database("other").id
    token = cluster.issue_database_token("former", "read")
    other_token = cluster.issue_database_token("other", "read")
    cluster.call("DELETE", "/v1/databases/former/tokens")

    def open_connection():
        connection = Connection(cluster.get_port("server-0"), token)
        connection.call(PING, b"")
        connections.append(connection)

    def is_other_tenant_served():
        for connection in connections:
            get_outcome(connection.call, PING, b"")
        client = cluster.connect_database("server-0", other_id, other_token)
        client.timeout_s = 2
        return get_outcome(client.get_status) == "success"

    connections = []
    for _ in range(MAX_CONNECTIONS):
        get_outcome(open_connection)
    assert poll_condition(is_other_tenant_served, 20), "the other tenant is refused"
