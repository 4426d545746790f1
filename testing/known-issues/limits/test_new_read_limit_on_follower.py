from harness import expect_failure
from harness.protocol import READ_REPLICA_PAGES, get_outcome


@expect_failure("the follower ignores the new limit")
def test_a_follower_applies_max_reads_per_s_when_the_update_returns(cluster):
    cluster.start_cluster(server_count=2)
    _, follower = cluster.create_followed_database("orders")
    request = bytes(16) + follower.encode_read(1, [0] * 100)
    # The follower's periodic refresh can coincide with an update.
    for _ in range(30):
        cluster.call("PATCH", "/v1/databases/orders", {"max_reads_per_s": None})
        for _ in range(3):
            follower.read_replica_pages(1, [0] * 100)
        cluster.call("PATCH", "/v1/databases/orders", {"max_reads_per_s": 1})
        outcomes = [
            get_outcome(follower.connection.call, READ_REPLICA_PAGES, request) for _ in range(3)
        ]
        assert outcomes.count("success") <= 1, "the follower ignores the new limit"
