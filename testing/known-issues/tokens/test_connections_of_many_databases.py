from harness import expect_failure, poll_condition
from harness.protocol import PING, Connection, get_outcome

MAX_CONNECTIONS = 64


@expect_failure("the other tenant is refused")
def test_the_revoked_tokens_of_many_databases_cannot_keep_all_connections(cluster):
    cluster.start_cluster(max_connections=MAX_CONNECTIONS)
    tokens, connections = [], []
    for index in range(MAX_CONNECTIONS):
        cluster.create_database(f"former-{index}")
        tokens.append(cluster.issue_database_token(f"former-{index}", "read"))
        cluster.call("DELETE", f"/v1/databases/former-{index}/tokens")
    other_id = cluster.create_database("other").id
    other_token = cluster.issue_database_token("other", "read")

    def open_connection(token):
        connection = Connection(cluster.get_port("server-0"), token)
        connection.call(PING, b"")
        connections.append(connection)

    def is_other_tenant_served():
        for connection in connections:
            get_outcome(connection.call, PING, b"")
        client = cluster.connect_database("server-0", other_id, other_token)
        client.timeout_s = 2
        return get_outcome(client.get_status) == "success"

    for token in tokens:
        get_outcome(open_connection, token)
    assert poll_condition(is_other_tenant_served, 20), "the other tenant is refused"
