"""After a rollback to release 0.2.0, the hold of an undelete refuses `expire_versions`.

Expected: `expire_versions` overrides that hold. With NO_FAULT=1, the nodes restart with the current release.
"""

import contextlib
import json
import os
from pathlib import Path

import leads_support
from harness import run_bar
from leads_support import IS_FAULT_ENABLED, MockStoreCluster, use_previous_release
from protocol import SERVER_CONTROL, DatabaseClient, ProtocolError

# The hold lasts for one retention, so the result does not depend on the duration of the restart.
RETENTION_S = 86400


def stop_nodes(cluster: MockStoreCluster) -> None:
    for node_id in ("server-0", "controller"):
        cluster.terminate_node(node_id)


def check_expiry() -> str:
    leads_support.OLD_BINARY = Path(os.environ["PAGESTORE_0_2_0"]).resolve()
    with MockStoreCluster(0) as cluster:
        with use_previous_release():
            cluster.start_nodes(1)
        stop_nodes(cluster)
        cluster.start_nodes(1)
        cluster.call("PUT", "/v1/databases/orders", {"retention_s": RETENTION_S})
        lsns = [cluster.commit_pages("orders", {0: data}, 1) for data in (b"version 1", b"version 2")]
        cluster.call("DELETE", "/v1/databases/orders")
        cluster.call("POST", "/v1/databases/orders/undelete")
        database_id = cluster.call("GET", "/v1/databases/orders")["id"]
        stop_nodes(cluster)
        with use_previous_release() if IS_FAULT_ENABLED else contextlib.nullcontext():
            cluster.start_nodes(1)
        client = DatabaseClient(cluster.get_port("server-0"), cluster.token, database_id)
        try:
            client.send_request(SERVER_CONTROL, client.encoded_id + json.dumps({"type": "expire_versions", "lsn": lsns[-1]}).encode())
        except ProtocolError as error:
            raise AssertionError(f"expire_versions is refused: {error}") from error
        return "expire_versions overrides the hold of the undelete"


run_bar(check_expiry)
