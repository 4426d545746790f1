"""After a resumed `backup restore --keep-history`, a rebuilt manifest must keep the unlimited retention.

The first restore is killed between its manifest and the copy. With NO_FAULT=1 it is killed after the copy.
"""

import json
import time

from harness import wait_until
from operator_support import IS_FAULT_ENABLED, Environment, ReferenceDatabase, TestCluster

RESTORE_ARGUMENTS = ("backup", "restore", "latest", "--keep-history")

with Environment() as environment:
    source = TestCluster(environment).start_nodes()
    original = ReferenceDatabase.create_database(source, "orders")
    for _ in range(3):
        original.commit_records(16, 200)
        original.run_operation("flush")
    source.run_json_command("backup", "create")
    source.stop_nodes()
    cluster = TestCluster(environment, "cluster-b").start_nodes()
    cluster.run_json_command("cluster", "defaults", "--retention", "1")

    def list_ids() -> dict[str, str]:
        return {entry["name"]: entry["id"] for entry in cluster.run_json_command("db", "list", "--all")["databases"]}

    environment.set_faults(stall_ms=1500, rules=[{"action": "stall", "probability": 1, "operation": "get", "key_substring": ".delta"}])
    first_restore = cluster.start_command(*RESTORE_ARGUMENTS)
    wait_until(list_ids, 30, "the import of the first restore")
    prefix = f"databases/{list_ids()['orders']}/"
    time.sleep(0.3)
    rule = {"operation": "put", "key_substring": prefix + "layers/1.manifest"} if IS_FAULT_ENABLED else {"operation": "delete", "key_substring": prefix}
    environment.set_faults(rules=[{"action": "internal-error", "probability": 1, **rule}])
    wait_until(lambda: '"generation": 1000000' in json.dumps(environment.inspect_object(cluster.bucket, prefix + "manifest")), 30, "the restored manifest")
    time.sleep(0.3)
    first_restore.kill()
    environment.set_faults()
    cluster.run_json_command(*RESTORE_ARGUMENTS)

    cluster.stop_nodes()
    environment.delete_object(cluster.bucket, prefix + "manifest")
    assert cluster.recover_cluster()[0] == 0, "setup: the manifest was not rebuilt"
    cluster.start_nodes()
    restored = original.copy_reference(cluster, "orders")
    restored.get_status()
    time.sleep(3)
    status = restored.get_status()
    assert (status["retention_s"], status["oldest_lsn"]) == (None, 0), (
        f"retention_s is {status['retention_s']} and oldest_lsn is {status['oldest_lsn']}, expected null and 0"
    )
    print(f"{restored.verify_history()} pages are right")
