"""An acknowledged `node activate` of a drained log server must outlast a restart of the controller.

With NO_FAULT=1 the controller is restarted one second after the command.
"""

import time

from operator_support import IS_FAULT_ENABLED, Environment, TestCluster

with Environment() as environment:
    cluster = TestCluster(environment, log_server_count=3).start_nodes()
    controller_id, log_server_id = cluster.controller_ids[0], cluster.log_server_ids[0]
    for attempt_index in range(4):
        cluster.run_json_command("node", "drain", log_server_id)
        assert cluster.run_json_command("node", "activate", log_server_id)["state"] == "active"
        time.sleep(0 if IS_FAULT_ENABLED else 1)
        environment.stop_node(controller_id)
        cluster.start_nodes()
        time.sleep(4)
        states = {server["id"]: server["state"] for server in cluster.call("GET", "/v1/log-servers")["log_servers"]}
        assert states[log_server_id] == "active", f"attempt {attempt_index}: the activated log server is {states[log_server_id]}"
    print("every activation has lasted")
