import time

from harness import expect_failure
from harness.protocol import get_outcome


@expect_failure("the follower has served a read above the limit")
def test_the_owner_and_its_follower_share_max_reads_per_s(cluster):
    cluster.start_cluster(server_count=2)
    owner, follower = cluster.create_followed_database("orders")
    cluster.call("PATCH", "/v1/databases/orders", {"max_reads_per_s": 1})
    # This read uses up the limit for 128 s.
    owner.read_pages(1, [0] * 128)
    time.sleep(5)
    follower.timeout_s = 60
    outcome = get_outcome(follower.read_replica_pages, 1, [0] * 128)
    assert outcome == "throttled", f"the follower has served a read above the limit: {outcome}"
