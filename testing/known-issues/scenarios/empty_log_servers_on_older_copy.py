"""A page server and three log servers with empty data directories start on an older copy of a third-party store, which another server then refuses.

Expected: once the page server reports the refusal, it acknowledges no commit.
With NO_FAULT=1, the cluster has no log servers.
"""

import subprocess

from harness import run_bar, wait_until
from leads_support import IS_FAULT_ENABLED, MockStoreCluster
from protocol import DatabaseClient, ProtocolError, encode_write


def check_later_refusal() -> str:
    with MockStoreCluster(1) as cluster:
        database_id = cluster.call("PUT", "/v1/databases/orders")["id"]
        with cluster.store.lock:
            older_objects = {key: value for key, value in cluster.store.objects.items() if not key.startswith("sentinels/")}
        cluster.commit_pages("orders", {0: b"original"}, 1)
        sentinel_path = cluster.directory / "server-0" / "store-sentinel-0"
        wait_until(lambda: sentinel_path.exists() and sentinel_path.stat().st_size > 0, 60, "sentinel file of server-0")
        cluster.terminate_node("server-0")
        cluster.terminate_node("controller")
        cluster.store.objects = older_objects
        cluster.start_controller()
        log_server_ids = ["log-0", "log-1", "log-2"] if IS_FAULT_ENABLED else []
        for node_id in log_server_ids:
            options = ["--id", node_id, "--zone", node_id, "--data-dir", node_id, "--controller", cluster.url, "--disk-limit", "256MiB"]
            cluster.start_node(node_id, ["log-server", *options, *cluster.store_options])
        cluster.start_server("server-1")
        cluster.commit_pages("orders", {0: b"copy"}, 1)
        if log_server_ids:
            wait_until(lambda: cluster.call("GET", "/v1/log-servers")["replicated_log_count"] > 0, 60, "replicated log of server-1")
        client = DatabaseClient(cluster.get_port("server-1"), cluster.token, database_id, 20)
        client.open_writer()
        client.commit_records(1, encode_write(0, 0, b"before"))
        # `start_node` would wait for a listener, which a refusing server does not open.
        cluster.processes["server-0"] = subprocess.Popen(cluster.processes["server-0"].args, cwd=cluster.directory, env=cluster.environment)
        wait_until(lambda: str(sentinel_path) in (cluster.directory / "server-1.log").read_text(), 60, "refusal in the log of server-1")
        try:
            client.commit_records(1, encode_write(0, 0, b"during"))
        except (OSError, ProtocolError) as error:
            assert getattr(error, "retryable", True), error
            return "the refusal stops commits"
        raise AssertionError("a commit is acknowledged during the refusal")


run_bar(check_later_refusal)
