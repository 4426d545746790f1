import json
import time

from harness import expect_failure
from harness.mock_s3 import MockS3, StoredObject


@expect_failure("the objects of the deleted backup remain")
def test_a_backup_is_deleted_beside_a_foreign_key_with_an_empty_path_segment(cluster):
    cluster.start_cluster()
    cluster.create_database("orders").commit_content(b"content")
    backup_store = MockS3()
    result = cluster.run_backup_command(backup_store, "create", "--json")
    assert result.returncode == 0, result.stderr
    backup_id = json.loads(result.stdout)["id"]
    backup_store.objects["backups//orders.db"] = StoredObject(b"export", '"0"', time.time())
    result = cluster.run_backup_command(backup_store, "delete", backup_id)
    keys = backup_store.find_keys(b"", f"backups/{backup_id}/")
    assert not keys, f"the objects of the deleted backup remain: {result.stderr}"
