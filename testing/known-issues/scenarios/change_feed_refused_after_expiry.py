"""`read_changes` below `oldest_lsn` gives `pages: null`, also for a request without `after_epoch`, if the database is not SQLite and had no rewind.

Setup: a branch of a database whose pages are not SQLite's.
Trigger: the version at `after_lsn` has expired, and the latest version has no page. With NO_FAULT=1 it has one page.
"""

import asyncio
import json
import os

from harness import run_bar
from history_support import SERVER_CONTROL, DatabaseConnection, ProcessCluster


async def check_feed(cluster: ProcessCluster) -> str:
    def commit(name: str, page_counts: list[int], first_lsn: int) -> None:
        epoch = cluster.require_http_result("POST", f"/v1/databases/{name}/writers", {})["epoch"]
        for index, page_count in enumerate(page_counts):
            lsn, records = first_lsn + 10 * index, [{"op": "add", "page": 0, "offset": 0, "value": 1}][:page_count]
            body = {"epoch": epoch, "previous_lsn": lsn - 10, "lsn": lsn, "page_count": page_count, "records": records}
            cluster.require_http_result("POST", f"/v1/databases/{name}/commits", body)

    cluster.require_http_result("PUT", "/v1/databases/parent", {"page_size": 512})
    commit("parent", [1, 1, 1], 10)
    branch = cluster.require_http_result("POST", "/v1/databases/parent/branches", {"name": "branch"})
    commit("branch", [1, int(bool(os.environ.get("NO_FAULT")))], 40)
    connection = DatabaseConnection(cluster.get_nodes("server")[0].port, cluster.token, branch["id"])
    await connection.send_control(type="expire_versions", lsn=50)
    error, result = await connection.send_request(SERVER_CONTROL, json.dumps({"type": "read_changes", "after_lsn": 20, "timeout_ms": 0}).encode())
    assert error is None, f"read_changes below oldest_lsn got {result}, expected pages: null"
    assert json.loads(result)["pages"] is None, result
    return "read_changes gave pages: null"


def run_check() -> str:
    with ProcessCluster(server_count=1, log_server_count=0, controller_count=1, use_proxy=False) as cluster:
        return asyncio.run(check_feed(cluster))


run_bar(run_check)
