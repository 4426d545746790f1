"""A 0.1.0 server that is starting during the finalization acknowledges commits after it.

Trigger: the only undrained page server of a level 1 cluster is restarted with 0.1.0, partitioned from the controller. It has read the cluster
marker, and is suspended before its log exists. It is `down`, so `cluster finalize` succeeds. It resumes, and a client with its route commits.

Expected: no acknowledgement. "After finalization, no older server can start or register, and a suspended older server acknowledges no commit."
With NO_FAULT=1, the server is suspended after it has created its log.
"""

import signal
import time

from harness import run_bar
from leads_support import IS_FAULT_ENABLED, MockStoreCluster, use_previous_release
from protocol import DatabaseClient, ProtocolError, encode_write
from tcp_proxy import TcpProxy

OBSERVATION_S = 10


def check_finalization() -> str:
    with MockStoreCluster(0) as cluster:
        with use_previous_release():
            cluster.start_nodes(2)
        database_id = cluster.call("PUT", "/v1/databases/orders", {"server": "server-0"})["id"]
        cluster.commit_pages("orders", {0: b"version 1"}, 1)
        cluster.terminate_node("controller")
        cluster.terminate_node("server-1")
        cluster.start_controller()
        cluster.start_server("server-1")
        cluster.call("POST", "/v1/servers/server-1/drain")
        cluster.terminate_node("server-0")
        cluster.wait_for_server_state("server-0", "down")
        barrier = cluster.add_store_barrier(lambda request: (request.endpoint, request.operation) == ("server-0", "put") and request.key.endswith("/header"))
        arguments = cluster.processes["server-0"].args[1:-4]
        proxy = TcpProxy(cluster.get_port("controller"))
        proxy.start_partition()
        arguments[arguments.index("--controller") + 1] = f"http://{proxy.address}"
        with use_previous_release():
            cluster.start_node("server-0", arguments)
        barrier.wait_for_request("PUT of the starting server's log header")
        if not IS_FAULT_ENABLED:
            barrier.release_requests()
            time.sleep(1)
        cluster.processes["server-0"].send_signal(signal.SIGSTOP)
        format_level = cluster.require_json("cluster", "finalize")["format_level"]
        barrier.release_requests()
        cluster.processes["server-0"].send_signal(signal.SIGCONT)
        resume_time, client = time.monotonic(), DatabaseClient(cluster.get_port("server-0"), cluster.token, database_id, 3)
        commit_count, last_commit_s = 0, 0.0
        try:
            client.open_writer()
            while time.monotonic() - resume_time < OBSERVATION_S:
                client.commit_records(1, encode_write(0, 0, b"later"))
                commit_count, last_commit_s = commit_count + 1, time.monotonic() - resume_time
                time.sleep(0.1)
        except (ProtocolError, OSError) as error:
            print(f"the client gets {error!r}")
        assert commit_count == 0, (
            f"at format level {format_level}, the 0.1.0 server acknowledged {commit_count} commits, the last one {last_commit_s:.1f} s after it resumed"
        )
        return "the 0.1.0 server acknowledged no commit"


run_bar(check_finalization)
