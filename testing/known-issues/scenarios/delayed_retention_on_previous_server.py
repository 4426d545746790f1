"""A delayed HTTP call must not shorten a later retention while the database's server runs release 0.2.0.

With NO_FAULT=1, the server is upgraded together with the controller.
"""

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
    # With a request_id, the leader calls the server instead of the HTTP handler.
    for body in [update, {"retention_s": 1}, update | {"request_id": 1, "name": "archive", "is_protected": True}]:
        message = ""
        try:
            cluster.call("PATCH", DATABASE_PATH, body)
        except ApiError as error:
            message = str(error)
        database = cluster.call("GET", DATABASE_PATH)
        assert database["retention_s"] is None, f"the delayed call has set retention_s to {database['retention_s']}"
        assert not database["is_protected"], "the refused call has set is_protected"
        assert ("a release before 0.3.0" if IS_FAULT_ENABLED else "expected_retention_version") in message, message
    result = cluster.run_command("db", "update", "orders", "--retention", "1h")
    assert cluster.call("GET", DATABASE_PATH)["retention_s"] == 3600, result
