import time
from concurrent.futures import ThreadPoolExecutor

from harness import expect_failure

CALL_COUNT = 16
WRITE_LATENCY_S = 0.1


@expect_failure("the calls have run one at a time")
def test_concurrent_updates_of_several_settings_share_their_writes(cluster):
    def delay_catalog_write(request):
        if request.operation == "put" and request.key == "catalog/head":
            time.sleep(WRITE_LATENCY_S)
        return cluster.store.execute_request(request)

    def update_database(index):
        update = {"retention_s": 1000, "is_pinned": index % 2 == 0}
        cluster.call("PATCH", "/v1/databases/orders", update)

    cluster.start_cluster()
    cluster.create_database("orders", retention_s=1000)
    cluster.store.handle_request = delay_catalog_write
    start_time = time.monotonic()
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        list(executor.map(update_database, range(CALL_COUNT)))
    # Serial calls cannot be faster, whatever the speed of the machine.
    max_duration_s = CALL_COUNT * WRITE_LATENCY_S
    assert time.monotonic() - start_time < max_duration_s, "the calls have run one at a time"
