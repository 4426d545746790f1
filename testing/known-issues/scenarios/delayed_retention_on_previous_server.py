"""A delayed HTTP call must not shorten a later retention while the database's server runs release 0.2.0.

With NO_FAULT=1, the server is upgraded together with the controller.
"""

import contextlib
import os
from pathlib import Path

import leads_support
from harness import ApiError
from leads_support import IS_FAULT_ENABLED, MockStoreCluster, use_previous_release

DATABASE_PATH = "/v1/databases/orders"

leads_support.OLD_BINARY = Path(os.environ["PAGESTORE_0_2_0"]).resolve()
with MockStoreCluster(0) as cluster:
    with use_previous_release():
        cluster.start_nodes(1)
    cluster.terminate_node("controller")
    if not IS_FAULT_ENABLED:
        cluster.terminate_node("server-0")
    cluster.start_nodes(0 if IS_FAULT_ENABLED else 1)
    cluster.call("PUT", DATABASE_PATH, {})
    update = {"retention_s": 1, "expected_retention_version": cluster.call("GET", DATABASE_PATH)["retention_version"]}
    cluster.call("PATCH", DATABASE_PATH, {"retention_s": None})
    with contextlib.suppress(ApiError):
        cluster.call("PATCH", DATABASE_PATH, update)
    retention_s = cluster.call("GET", DATABASE_PATH)["retention_s"]
    assert retention_s is None, f"the delayed call has set retention_s to {retention_s}"
