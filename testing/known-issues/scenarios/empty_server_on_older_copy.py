"""A server with an empty data directory starts first on an older copy of a third-party store, which another server then refuses.

Expected: the first server and the controller report an outage that names the refusing server's sentinel file, and acknowledge no commit.
Once that file is deleted, as in a deliberate restore, the cluster resumes with every commit that it has acknowledged on the copy.
With NO_FAULT=1, the store is not replaced.
"""

import subprocess

from harness import ApiError, run_bar, wait_until
from leads_support import IS_FAULT_ENABLED, MockStoreCluster


def check_later_refusal() -> str:
    with MockStoreCluster(0) as cluster:
        cluster.start_nodes(1)
        cluster.call("PUT", "/v1/databases/orders")
        with cluster.store.lock:
            older_objects = {key: value for key, value in cluster.store.objects.items() if not key.startswith("sentinels/")}
        cluster.commit_pages("orders", {0: b"original"}, 1)
        cluster.terminate_node("server-0")
        cluster.terminate_node("controller")
        if IS_FAULT_ENABLED:
            cluster.store.objects = older_objects
        cluster.start_controller()
        cluster.start_server("server-1")
        cluster.commit_pages("orders", {0: b"copy"}, 1)
        writer = cluster.call("POST", "/v1/databases/orders/writers")
        lsn, sentinel_path = writer["durable_lsn"], cluster.directory / "server-0" / "store-sentinel-0"
        # `start_node` would wait for a listener, which a refusing server does not open.
        cluster.processes["server-0"] = subprocess.Popen(cluster.processes["server-0"].args, cwd=cluster.directory, env=cluster.environment)
        if IS_FAULT_ENABLED:
            log_paths = [cluster.directory / f"{node_id}.log" for node_id in ("controller", "server-1")]
            wait_until(lambda: all(str(sentinel_path) in path.read_text() for path in log_paths), 60, "outage of the nodes on the older copy")
            commit = {"epoch": writer["epoch"], "previous_lsn": lsn, "lsn": lsn + 1, "page_count": 1, "records": []}
            try:
                cluster.call("POST", "/v1/databases/orders/commits", commit, timeout_s=8)
                raise AssertionError("a commit is acknowledged during the refusal")
            except (ApiError, OSError) as error:
                assert getattr(error, "retryable", True), error
            sentinel_path.unlink()
        wait_until(lambda: cluster.is_server_active("server-0"), 60, "state active of server-0")
        cluster.commit_pages("orders", {0: b"later"}, 1)
        assert cluster.call("GET", f"/v1/databases/orders/pages/0?lsn={lsn}").startswith(b"copy")
        return "the refusal stops the cluster until the sentinel file is deleted"


run_bar(check_later_refusal)
