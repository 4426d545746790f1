import os

from harness import expect_failure, poll_condition


@expect_failure("the purged content remains")
def test_a_purge_erases_the_log_of_a_crashed_server_without_a_successor(cluster):
    cluster.start_cluster(failure_timeout="20s")
    client, content = cluster.create_database("orders"), os.urandom(64)
    cluster.create_database("other").commit_content(b"other")
    client.commit_content(content)
    cluster.kill_node("server-0")
    cluster.purge_database("orders", client.id)
    is_erased = poll_condition(lambda: not cluster.store.find_keys(content), 90, 1)
    assert is_erased, "the purged content remains for 90 s"
