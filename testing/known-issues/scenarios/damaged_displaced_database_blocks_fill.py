"""A new server must get its share although one damaged database cannot return to its server.

server-0 is drained for maintenance, one of its databases loses its manifest on the temporary server, and server-0 is activated.
With NO_FAULT=1 no manifest is lost.
"""

import collections
import time

from harness import wait_until
from operator_support import IS_FAULT_ENABLED, Environment, TestCluster

with Environment() as environment:
    cluster = TestCluster(environment, server_count=2).start_nodes()
    home_id, new_id = cluster.server_ids[0], "cluster-a-server-2"
    database_id = cluster.call("PUT", "/v1/databases/damaged", {"server": home_id})["id"]
    for index in range(149):
        cluster.call("PUT", f"/v1/databases/healthy-{index}", {})

    def count_databases() -> collections.Counter:
        return collections.Counter(entry["server"] for entry in cluster.call("GET", "/v1/databases")["databases"])

    cluster.run_json_command("node", "drain", home_id)
    if IS_FAULT_ENABLED:
        environment.delete_object(cluster.bucket, f"databases/{database_id}/manifest")
    cluster.run_json_command("node", "activate", home_id)
    wait_until(lambda: count_databases()[home_id] >= 74, 30, "the return of the healthy databases")
    cluster.start_node(new_id)
    deadline = time.monotonic() + 40
    while (counts := count_databases())[new_id] < 45:
        assert time.monotonic() < deadline, f"40 s after {new_id} has joined, the database counts are {dict(counts)}"
        time.sleep(0.5)
    print(f"the database counts are {dict(counts)}")
