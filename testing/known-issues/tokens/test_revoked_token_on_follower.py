import time

from harness import expect_failure
from harness.protocol import READ_REPLICA_PAGES, get_outcome


@expect_failure("the waiting read has outlived the revocation")
def test_a_revocation_ends_the_reads_that_wait_on_a_follower(cluster):
    cluster.start_cluster(server_count=2)
    owner, reader = cluster.create_followed_database("orders")
    # A restart of the follower also ends its reads, so one round does not suffice.
    for _ in range(5):
        token = cluster.issue_database_token("orders", "read")
        reader = cluster.connect_database("server-1", owner.id, token)
        reader.read_replica_pages(1, [0])
        request = bytes(16) + reader.encode_read(1 << 40, [0], timeout_ms=15_000)
        reader.connection.send_requests(READ_REPLICA_PAGES, [request])
        time.sleep(2)
        cluster.call("DELETE", "/v1/databases/orders/tokens")
        outcome = get_outcome(reader.connection.receive_result)
        assert outcome in ("unauthenticated", "unavailable"), (
            f"the waiting read has outlived the revocation, and ended with {outcome}"
        )
