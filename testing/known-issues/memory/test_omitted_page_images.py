from harness import expect_failure
from harness.protocol import encode_random_writes, get_outcome

MEMORY_LIMIT_MIB, WRITE_BYTES, COMMIT_COUNT = 256, 8000, 7
# A chunk of a layer ends after 66 writes. Only a last chunk with three or more gets an image.
WRITES_PER_CHUNK, CHUNK_COUNT = 66, 108


@expect_failure("the server has exceeded its memory_limit")
def test_a_read_after_large_commits_to_one_page_stays_within_the_memory_limit(cluster):
    cluster.start_cluster(memory_limit=f"{MEMORY_LIMIT_MIB}MiB")
    client, write = cluster.create_database("pages"), encode_random_writes([0], WRITE_BYTES)
    for _ in range(COMMIT_COUNT):
        parts = [
            encode_random_writes([0] * WRITES_PER_CHUNK, WRITE_BYTES) for _ in range(CHUNK_COUNT)
        ]
        client.commit_records(1, write, parts)
        client.send_control(type="flush")
    client.send_control(type="evict")
    client.commit_content(b"later")
    get_outcome(client.read_pages, client.lsn - 1, [0])
    peak_mib = cluster.get_peak_rss_mib("server-0")
    assert peak_mib <= MEMORY_LIMIT_MIB * 1.25, (
        f"the server has exceeded its memory_limit: {peak_mib}"
    )
