"""The active controller fails while a server refuses a third-party store, and a load balancer sends no heartbeat to the standby.

Expected: the standby takes over, because the running cluster has confirmed the store.
With NO_FAULT=1, the servers have the URLs of both controllers instead of that of the load balancer.
"""

import subprocess
from http.client import HTTPConnection

from harness import run_bar, wait_until
from leads_support import IS_FAULT_ENABLED, MockStoreCluster
from tcp_proxy import TcpProxy


def list_sentinel_prefixes(cluster: MockStoreCluster) -> set[str]:
    with cluster.store.lock:
        return {key.rpartition("/")[0] for key in cluster.store.objects if key.startswith("sentinels/")}


def start_refusing_server(cluster: MockStoreCluster, controller_url: str) -> None:
    """Restarts server-1 with a sentinel file whose sentinels the store lacks, as after use of another copy."""
    other_prefixes = list_sentinel_prefixes(cluster)
    cluster.start_server("server-1", controller_url=controller_url)
    sentinel_path = cluster.directory / "server-1" / "store-sentinel-0"
    wait_until(lambda: sentinel_path.exists() and sentinel_path.stat().st_size > 0, 60, "sentinel file of server-1")
    cluster.kill_node("server-1")
    (server_prefix,) = list_sentinel_prefixes(cluster) - other_prefixes
    with cluster.store.lock:
        cluster.store.objects = {key: value for key, value in cluster.store.objects.items() if not key.startswith(server_prefix)}
    cluster.processes["server-1"] = subprocess.Popen(cluster.processes["server-1"].args, cwd=cluster.directory, env=cluster.environment)


def is_healthy(port: int) -> bool:
    connection = HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        connection.request("GET", "/health")
        return b'"ok"' in connection.getresponse().read()
    finally:
        connection.close()


def check_takeover() -> str:
    with MockStoreCluster(0) as cluster:
        load_balancer = TcpProxy(cluster.get_port("controller"))
        controller_url = f"http://{load_balancer.address}" if IS_FAULT_ENABLED else f"{cluster.url},{cluster.get_url('standby')}"
        cluster.start_controller()
        cluster.start_server("server-0", controller_url=controller_url)
        cluster.start_node("standby", ["controller", *cluster.store_options])
        assert not is_healthy(cluster.get_port("standby")), "setup: the standby is already active"
        cluster.call("PUT", "/v1/databases/orders")
        cluster.commit_pages("orders", {0: b"original"}, 1)
        start_refusing_server(cluster, controller_url)
        cluster.kill_node("controller")
        wait_until(lambda: is_healthy(cluster.get_port("standby")), 40, "takeover by the standby")
        load_balancer.upstream_port, cluster.url = cluster.get_port("standby"), cluster.get_url("standby")
        assert cluster.call("GET", "/v1/databases/orders/pages/0").startswith(b"original")
        wait_until(lambda: cluster.is_server_active("server-1"), 60, "state active of server-1")
        return "the standby takes over during the refusal"


run_bar(check_takeover)
