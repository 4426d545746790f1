import os
import time

from harness import expect_failure


@expect_failure("a layer has the expired content")
def test_compact_erases_expired_data_below_the_former_id_of_an_undeleted_database(cluster):
    cluster.start_cluster(compression="false")
    # The controller's periodic search can coincide with a compaction.
    for index in range(5):
        path, content = f"/v1/databases/orders-{index}", os.urandom(64)
        client = cluster.create_database(f"orders-{index}")
        client.commit_content(content)
        client.commit_content(bytes(len(content)))
        client.send_control(type="flush")
        cluster.call("DELETE", path, key=f"deletion-{index}")
        database = cluster.call("POST", f"{path}/undelete", key=f"undelete-{index}")
        # The purge of the former id starts in this time.
        time.sleep(3)
        client = cluster.connect_database("server-0", database["id"])
        client.send_control(type="expire_versions", lsn=client.get_status()["durable_lsn"])
        cluster.call("POST", f"{path}/compact")
        time.sleep(5)
        assert not cluster.store.find_keys(content, "databases/"), "a layer has the expired content"
