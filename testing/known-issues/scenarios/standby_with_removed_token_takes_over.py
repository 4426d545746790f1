"""A standby whose admin token the active controller and the servers refuse must not take over.

The standby misses a rotation. With NO_FAULT=1 it is also restarted afterwards, still with the removed token.
"""

import secrets
import time

from harness import ApiError, wait_until
from operator_support import IS_FAULT_ENABLED, Environment, ReferenceDatabase, TestCluster

with Environment() as environment:
    cluster = TestCluster(environment, server_count=2, controller_count=2)
    leader_id, standby_id = cluster.controller_ids
    old_token, new_token = cluster.token, secrets.token_hex(16)
    token_path = environment.directory / "admin-token"
    token_path.write_text(old_token + "\n")
    standby_variables = cluster.variables
    file_variables = {key: value for key, value in standby_variables.items() if key != "PAGESTORE_ADMIN_TOKEN"}
    file_variables["PAGESTORE_ADMIN_TOKEN_FILE"] = str(token_path)

    def start_node(node_id: str) -> None:
        cluster.variables = standby_variables if node_id == standby_id else file_variables
        cluster.start_node(node_id)

    for node_id in [leader_id, *cluster.server_ids]:
        start_node(node_id)
    wait_until(lambda: all(map(cluster.is_server_active, cluster.server_ids)), 30, "active servers")
    start_node(standby_id)
    database = ReferenceDatabase.create_database(cluster, "orders")
    database.commit_records()
    time.sleep(3)
    for tokens in ([old_token, new_token], [new_token, old_token], [new_token]):
        token_path.write_text("\n".join(tokens) + "\n")
        time.sleep(2)
    cluster.token = new_token
    if not IS_FAULT_ENABLED:
        environment.stop_node(standby_id)
        start_node(standby_id)
    time.sleep(5)
    database.commit_records()

    environment.stop_node(leader_id)
    time.sleep(1)
    start_node(leader_id)
    time.sleep(25)
    try:
        cluster.call("GET", database.path, timeout_s=5)
    except ApiError as error:
        print(f"log of the standby: {environment.read_log(standby_id)[-1500:]}")
        raise AssertionError(f"25 s after the restart of the active controller, a lookup gets {error}") from None
    database.commit_records()
    print(f"{database.verify_history()} pages are right")
