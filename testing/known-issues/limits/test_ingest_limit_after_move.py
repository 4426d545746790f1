from harness import expect_failure
from harness.protocol import encode_random_writes, get_outcome

PAGE_COUNT = 1000


@expect_failure("the new owner has admitted a commit above the limit")
def test_the_excess_over_max_ingest_bytes_per_s_survives_a_move(cluster):
    """A tenant can cause a move by reporting its server as unreachable."""
    cluster.start_cluster(server_count=2)
    client = cluster.create_database("orders", page_size=512)
    cluster.call("PATCH", "/v1/databases/orders", {"max_ingest_bytes_per_s": 1000})
    # This commit uses up the limit for 500 s.
    records = encode_random_writes(range(PAGE_COUNT), 500)
    client.commit_records(PAGE_COUNT, records)
    cluster.call("POST", "/v1/databases/orders/move", {"server": "server-1"})
    client = cluster.connect_database("server-1", client.id)
    client.open_writer()
    client.timeout_s = 90
    outcome = get_outcome(client.commit_records, PAGE_COUNT, records)
    assert outcome != "success", "the new owner has admitted a commit above the limit"
