from harness import expect_failure
from harness.protocol import encode_random_writes

PAGE_COUNT = 2000


@expect_failure("the cache is empty")
def test_a_server_with_the_smallest_memory_limit_has_a_cache(cluster):
    cluster.start_cluster(memory_limit="64MiB")
    client = cluster.create_database("orders", page_size=512)
    for length in [512, *[32] * 22]:
        client.commit_records(PAGE_COUNT, encode_random_writes(range(PAGE_COUNT), length))
        client.send_control(type="flush")
    cluster.run_command("db", "verify", "orders", timeout_s=10)
    cache_bytes = cluster.get_metric("server-0", "server_cache_bytes")
    assert cache_bytes >= 1 << 20, f"the cache is empty: cache_bytes {cache_bytes}"
