import os
import re
import threading
import time

from harness import expect_failure, poll_condition, wait_until
from harness.protocol import encode_random_writes, encode_write

CACHED_PAGE_COUNT, PAGE_COUNT, PAGE_SIZE = 20480, 60, 8192


def fill_caches(cluster):
    client = cluster.create_database("other", server="server-1")
    for start in range(0, CACHED_PAGE_COUNT, 64):
        client.commit_records(
            CACHED_PAGE_COUNT, encode_random_writes(range(start, start + 64), PAGE_SIZE)
        )
    client.send_control(type="flush")
    for start in [*range(0, CACHED_PAGE_COUNT, 128)] * 2:
        for _ in range(3):
            client.read_pages(client.lsn, range(start, start + 128))


@expect_failure("an intact layer is reported as damaged")
def test_a_replay_does_not_take_a_layer_that_it_is_uploading_for_a_damaged_one(cluster):
    options = {"memory_limit": "256MiB", "local_disk_limit": "256KiB", "target_layer_size": "1MiB"}
    cluster.start_cluster(server_count=2, failure_timeout="20s", **options)
    client, has_crashed = cluster.create_database("orders"), threading.Event()
    requested_keys = set()
    fill_caches(cluster)

    def delay_requests(request):
        is_write = request.operation == "put"
        if is_write and re.fullmatch(rf"databases/{client.id}/.*\.delta", request.key):
            if request.node_id == "server-0":
                has_crashed.wait()
                return None
            if b"base image" in request.body:
                poll_condition(lambda: request.key in requested_keys, 30)
        if request.operation == "get":
            response = cluster.store.execute_request(request)
            requested_keys.add(request.key)
            return response
        # The claim then precedes the end of the seal, as on a store with network latency.
        if is_write and request.node_id == "controller" and request.key.endswith("/header"):
            time.sleep(1)
        return cluster.store.execute_request(request)

    cluster.store.handle_request = delay_requests
    images = (
        encode_write(page, b"base image" + os.urandom(PAGE_SIZE - 10)) for page in range(PAGE_COUNT)
    )
    client.commit_records(PAGE_COUNT, b"".join(images))
    parts = [encode_random_writes([*range(PAGE_COUNT)] * 2, 4000) for _ in range(5)]
    client.commit_records(PAGE_COUNT, parts[-1], parts[:-1])
    cluster.kill_node("server-0")
    has_crashed.set()
    wait_until(
        lambda: cluster.call("GET", "/v1/databases/orders")["server"] == "server-1", "the failover"
    )
    cluster.connect_database("server-1", client.id).read_pages(2, range(PAGE_COUNT))
    is_reported = poll_condition(
        lambda: "a layer object is unusable" in cluster.read_log("server-1"), 5
    )
    assert not is_reported, "an intact layer is reported as damaged"
