import os
import threading

from harness import expect_failure, wait_until
from harness.protocol import get_outcome


@expect_failure("the purge has succeeded, and a noncurrent version has the content")
def test_a_purge_fails_if_versioning_starts_before_it_has_deleted_the_layers(cluster):
    cluster.start_cluster(compression="false")
    store, client, content = cluster.store, cluster.create_database("orders"), os.urandom(64)
    client.commit_content(content)
    client.send_control(type="flush")
    layer_keys, has_versioning = set(store.find_keys(content, "databases/")), threading.Event()

    def apply_versioning(request):
        if request.operation == "delete" and layer_keys.intersection(request.list_deleted_keys()):
            has_versioning.set()
        response = store.execute_request(request)
        if has_versioning.is_set() and request.operation in ("put", "delete"):
            marker = b"<DeleteMarker>true</DeleteMarker></Deleted>"
            response.body = response.body.replace(b"</Deleted>", marker)
            response.headers["x-amz-version-id"] = "1"
        return response

    store.handle_request = apply_versioning
    outcome = get_outcome(cluster.purge_database, "orders", client.id)
    wait_until(has_versioning.is_set, "the deletion of the layer")
    assert outcome != "success", "the purge has succeeded, and a noncurrent version has the content"
