"""A token revocation and a retention that were acknowledged for the import of an interrupted restore must outlast the resumed restore.

With NO_FAULT=1 both calls follow the resumed restore.
"""

from harness import wait_until
from operator_support import IS_FAULT_ENABLED, Environment, ReferenceDatabase, TestCluster
from protocol import DatabaseClient, ProtocolError, encode_write

with Environment() as environment:
    cluster = TestCluster(environment).start_nodes()
    original = ReferenceDatabase.create_database(cluster, "orders", retention_s=86400)
    original.commit_records()
    cluster.run_json_command("backup", "create")
    restore_arguments = ("backup", "restore", "latest", "--database", "orders", "--new-name", "restored")

    def list_ids() -> dict[str, str]:
        return {entry["name"]: entry["id"] for entry in cluster.run_json_command("db", "list", "--all")["databases"]}

    environment.set_faults(rules=[{"action": "stall", "probability": 1, "operation": "get", "key_substring": ".delta"}])
    first_restore = cluster.start_command(*restore_arguments)
    wait_until(lambda: "restored" in list_ids(), 30, "the import of the first restore")
    first_restore.kill()
    environment.set_faults()
    database_id = list_ids()["restored"]
    token = cluster.run_command("db", "token", "restored", "--id", database_id, "--write").stdout.strip()

    if not IS_FAULT_ENABLED:
        cluster.run_json_command(*restore_arguments)
    cluster.run_json_command("db", "revoke-tokens", "restored", "--id", database_id)
    cluster.run_json_command("db", "update", "restored", "--id", database_id, "--retention", "unlimited")
    cluster.run_json_command(*restore_arguments)

    errors, status = [], cluster.call("GET", "/v1/databases/restored")
    if status["retention_s"] is not None:
        errors.append(f"retention_s is {status['retention_s']}, expected null")
    try:
        client = DatabaseClient(environment.get_port(cluster.server_ids[0]), token, database_id, 10)
        client.open_writer()
        client.commit_records(16, encode_write(0, 0, b"revoked"))
    except ProtocolError as error:
        print(f"the revoked token is refused: {error}")
    if (page := cluster.call("GET", "/v1/databases/restored/pages/0")).startswith(b"revoked"):
        errors.append("the revoked token has opened a writer and committed")
    assert not errors, "; ".join(errors)
