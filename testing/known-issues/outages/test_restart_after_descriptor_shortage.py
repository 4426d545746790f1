import resource
import time

from harness import expect_failure


@expect_failure("the cluster does not serve")
def test_a_cluster_restarts_by_itself_after_a_server_could_not_write_its_sentinel_file(cluster):
    """A shortage of threads has the same effect as this one of descriptors."""
    cluster.start_cluster()
    cluster.create_database("orders").commit_content(b"content")
    time.sleep(3)
    resource.prlimit(cluster.processes["server-0"].pid, resource.RLIMIT_NOFILE, (3, 3))
    time.sleep(30)
    cluster.kill_nodes()
    cluster.start_node("controller")
    cluster.start_node("server-0")
    outcome = cluster.get_outcome("GET", "/v1/databases/orders", timeout_s=45)
    assert outcome == "success", f"the cluster does not serve: {outcome}"
