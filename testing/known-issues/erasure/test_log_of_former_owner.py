import os

from harness import expect_failure, poll_condition


@expect_failure("the purged content remains")
def test_a_purge_promptly_erases_the_log_of_a_former_owner(cluster):
    cluster.start_cluster(server_count=2)
    other_client = cluster.create_database("other")
    # A checkpoint can separate the commits of the two databases, so one round does not suffice.
    for index in range(5):
        name, content = f"orders-{index}", os.urandom(64)
        client = cluster.create_database(name)
        other_client.commit_content(b"other")
        client.commit_content(content)
        other_client.commit_content(b"other")
        cluster.wait_for_idle_log()
        cluster.call("POST", f"/v1/databases/{name}/move", {"server": "server-1"})
        cluster.purge_database(name, client.id)
        is_erased = poll_condition(lambda content=content: not cluster.store.find_keys(content), 30)
        assert is_erased, "the purged content remains for 30 s"
