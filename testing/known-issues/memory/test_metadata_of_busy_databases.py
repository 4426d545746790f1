import os
from concurrent.futures import ThreadPoolExecutor

from harness import expect_failure

DATABASE_COUNT = 50


@expect_failure("attachment_bytes has exceeded its budget")
def test_the_layers_of_busy_databases_stay_within_the_memory_for_attachments(cluster):
    cluster.add_object_server()
    # Without compactions, the layers accumulate as they do when compactions fall behind.
    cluster.start_cluster(memory_limit="64MiB", max_concurrent_compactions=0)

    def get_resource_metric(name):
        return cluster.get_metric(
            "server-0", f'server_resource_{name}{{resource="attachment_bytes"'
        )

    def create_layer(client):
        client.commit_content(os.urandom(100))
        client.send_control(type="flush")

    with ThreadPoolExecutor(DATABASE_COUNT) as pool:
        names = [f"orders-{index}" for index in range(DATABASE_COUNT)]
        clients = list(pool.map(cluster.create_database, names))
        budget_bytes = get_resource_metric("capacity")
        for _ in range(300):
            list(pool.map(create_layer, clients))
            used_bytes = get_resource_metric("usage")
            assert used_bytes <= budget_bytes * 1.1, "attachment_bytes has exceeded its budget"
