"""A resumed backup is complete although a file of its interrupted attempt is damaged and the cluster has an intact one."""

from harness import wait_until
from operator_support import BACKUP_BUCKET, IS_FAULT_ENABLED, Environment, ReferenceDatabase, TestCluster

with Environment() as environment:
    cluster = TestCluster(environment).start_nodes()
    for index in range(80):
        ReferenceDatabase.create_database(cluster, f"orders-{index}").commit_records()

    def list_layer_keys() -> list[str]:
        return [key for key in environment.list_objects(BACKUP_BUCKET) if "/layers/" in key]

    process = cluster.start_command("backup", "create", "--jobs", "1")
    wait_until(list_layer_keys, 30, "the first layer in the backup bucket")
    process.kill()
    process.wait()
    assert "unfinished" in cluster.run_command("backup", "list").stdout, "setup: the backup was not interrupted"
    if IS_FAULT_ENABLED:
        key = list_layer_keys()[0]
        content = bytearray(environment.get_object(BACKUP_BUCKET, key))
        content[20] ^= 1
        environment.put_object(BACKUP_BUCKET, key, bytes(content))
    cluster.run_json_command("backup", "create")
    result = cluster.run_command("backup", "verify")
    assert result.returncode == 0, f"the resumed backup has succeeded, but does not verify: {result.stdout.strip()[-260:]}"
