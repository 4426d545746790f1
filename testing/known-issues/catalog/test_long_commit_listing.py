from harness import expect_failure
from harness.protocol import encode_write

COMMIT_COUNT = 1000


@expect_failure("the listing gets too_large")
def test_a_read_token_lists_1000_commits_with_long_lsns(cluster):
    cluster.start_cluster()
    client = cluster.create_database("orders")
    client.commit_records(1, encode_write(0, b"first"), lsn_step=10**18)
    for _ in range(COMMIT_COUNT):
        client.commit_content(b"content")
    token = cluster.issue_database_token("orders", "read")
    path = f"/v1/databases/orders/commits?limit={COMMIT_COUNT}"
    outcome = cluster.get_outcome("GET", path, token=token)
    assert outcome == "success", f"the listing gets {outcome}"
