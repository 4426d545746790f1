"""A PATCH that a standby refuses must change nothing while the active controller and the server run release 0.2.0."""

import os
from pathlib import Path

import leads_support
from harness import ApiError
from leads_support import MockStoreCluster, use_previous_release

DATABASE_PATH = "/v1/databases/orders"

leads_support.OLD_BINARY = Path(os.environ["PAGESTORE_0_2_0"]).resolve()
with MockStoreCluster(0) as cluster:
    with use_previous_release():
        cluster.start_nodes(1)
    cluster.call("PUT", DATABASE_PATH, {"retention_s": 5000})
    urls = f"{cluster.url},{cluster.get_url('standby')}"
    cluster.start_node("standby", ["controller", "--controller", urls, *cluster.store_options])
    cluster.url = cluster.get_url("standby")
    for body in [{"name": "archive"}, {"request_id": 1, "is_protected": True}, {"is_protected": True}]:
        message = ""
        try:
            cluster.call("PATCH", DATABASE_PATH, body | {"retention_s": 7000})
        except ApiError as error:
            message = str(error)
        assert "a release before 0.3.0" in message, message
        [entry] = cluster.call("GET", "/v1/databases")["databases"]
        assert (entry["name"], entry["is_protected"]) == ("orders", False), f"the refused call {body} has changed the database to {entry}"
    database = cluster.call("PATCH", DATABASE_PATH, {"name": "archive", "retention_s": None})
    assert (database["name"], database["retention_s"]) == ("archive", None), database
