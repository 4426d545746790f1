import os

from harness import expect_failure, poll_condition, wait_until
from harness.cluster import LOG_SERVER_IDS


@expect_failure("the purged content remains")
def test_a_purge_erases_a_log_whose_header_is_not_in_the_restored_store(cluster):
    cluster.start_cluster()
    cluster.add_log_servers()
    client, content = cluster.create_database("orders"), os.urandom(32)
    cluster.terminate_node("server-0")
    objects = cluster.store.copy_objects()
    cluster.start_node("server-0")

    def count_copies():
        return sum(cluster.has_journal_content(node_id, content) for node_id in LOG_SERVER_IDS)

    def accept_store():
        cluster.run_command("cluster", "accept-store")
        return cluster.get_outcome("GET", "/v1/databases/orders", timeout_s=5) == "success"

    wait_until(lambda: client.commit_content(content * 100) or count_copies() >= 2, "two copies")
    client.commit_content(content * 100)
    cluster.kill_nodes()
    cluster.store.objects = objects
    for node_id in cluster.processes:
        cluster.start_node(node_id)
    wait_until(accept_store, "the acceptance of the store")
    cluster.purge_database("orders", client.id)
    assert poll_condition(lambda: not count_copies(), 90, 5), "the purged content remains for 90 s"
