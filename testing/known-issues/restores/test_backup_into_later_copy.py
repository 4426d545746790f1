from harness import expect_failure
from harness.mock_s3 import MockS3


@expect_failure("the backup has succeeded, and is damaged")
def test_a_backup_fails_if_its_uploads_and_their_check_reach_a_copy_of_the_bucket(cluster):
    cluster.start_cluster()
    cluster.create_database("orders").commit_content(b"content")
    store, copy, uploaded_keys = MockS3(), MockS3(), set()

    def route_request(request):
        """The copy is made at the first upload of a layer. It gets the layers and the listings."""
        if request.operation == "put" and "/layers/" in request.key:
            uploaded_keys.add(request.key)
            return copy.execute_request(request)
        if request.operation == "list" and uploaded_keys:
            copy.objects |= store.copy_objects()
            return copy.execute_request(request)
        return store.execute_request(request)

    store.handle_request = route_request
    creation = cluster.run_backup_command(store, "create")
    assert uploaded_keys, creation.stderr
    store.handle_request = store.execute_request
    if creation.returncode == 0:
        verification = cluster.run_backup_command(store, "verify")
        assert verification.returncode == 0, "the backup has succeeded, and is damaged"
