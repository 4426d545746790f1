from harness import expect_failure, wait_until
from harness.protocol import encode_random_writes, encode_write

MEMORY_LIMIT_MIB, PAGE_COUNT, FLUSH_COUNT = 256, 256, 700


@expect_failure("the server has exceeded its memory_limit")
def test_the_read_ahead_of_a_scan_of_many_layers_stays_within_the_memory_limit(cluster):
    """Background replays and change requests on a cold cache use the same read-ahead."""
    options = {"memory_limit": f"{MEMORY_LIMIT_MIB}MiB"}
    cluster.start_cluster(max_concurrent_compactions=0, **options)
    client = cluster.create_database("pages")
    for _ in range(FLUSH_COUNT):
        client.commit_records(PAGE_COUNT, encode_random_writes(range(PAGE_COUNT), 2100))
        client.send_control(type="flush")
    cluster.terminate_node("server-0")
    cluster.add_server("server-0", **options)
    cluster.wait_for_server("server-0")
    client.commit_records(PAGE_COUNT, encode_write(0, b"later"))
    client.send_control(type="flush")

    def has_exceeded_limit():
        return cluster.get_peak_rss_mib("server-0") > MEMORY_LIMIT_MIB * 1.25

    def has_image():
        return any(
            layer["kind"] == "image" for layer in client.send_control(type="describe")["layers"]
        )

    wait_until(lambda: has_exceeded_limit() or has_image(), "an image layer")
    assert not has_exceeded_limit(), "the server has exceeded its memory_limit"
