"""The busiest databases of the status page keep the last rates of a server that is down, with that server as the owner.

Trigger: a database is read for 3 s, and its server is then killed. The database fails over, and no client uses it any more.
Expected: 20 s later, `busiest_databases` of `GET /v1/cluster`, which the status page shows as current, is empty.
With NO_FAULT=1 the database is moved instead.
"""

import time

from access_support import IS_FAULT_ENABLED
from deployment import Deployment
from harness import run_bar
from protocol import encode_write


def check_busiest_databases() -> str:
    with Deployment() as deployment:
        deployment.start_cluster()
        deployment.start_server("server-1")
        client = deployment.create_database("orders")
        client.commit_records(4, encode_write(0, 0, b"row"))
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            client.read_pages(client.lsn, range(4))
        if IS_FAULT_ENABLED:
            deployment.kill_node("server-0")
        else:
            deployment.call("POST", "/v1/databases/orders/move", {"server": "server-1"})
        time.sleep(20)
        owner = deployment.call("GET", "/v1/databases")["databases"][0]["server"]
        busiest_databases = deployment.call("GET", "/v1/cluster")["busiest_databases"]
        assert not busiest_databases, f"the database has been idle on {owner} for 20 s, but the status has {busiest_databases}"
        return "no database is listed as busy"


run_bar(check_busiest_databases)
