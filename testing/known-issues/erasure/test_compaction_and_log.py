import os

from harness import expect_failure, poll_condition


@expect_failure("the expired content remains")
def test_compact_erases_expired_data_from_a_pack_that_another_database_needs(cluster):
    cluster.start_cluster()
    client, other_client = cluster.create_database("orders"), cluster.create_database("other")
    # A checkpoint can separate the two commits, so one round does not suffice.
    for _ in range(5):
        content = os.urandom(64)
        other_client.commit_content(b"other")
        client.commit_content(content)
        other_client.commit_content(b"other")
        cluster.wait_for_idle_log()
        client.commit_content(bytes(len(content)))
        client.send_control(type="expire_versions", lsn=client.lsn)
        cluster.call("POST", "/v1/databases/orders/compact")
        is_erased = poll_condition(lambda content=content: not cluster.store.find_keys(content), 30)
        assert is_erased, "the expired content remains for 30 s"
