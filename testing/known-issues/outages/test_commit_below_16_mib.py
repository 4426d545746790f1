from harness import expect_failure
from harness.protocol import encode_varint, get_outcome

PAGE_SIZE, PAGE_COUNT, PAGES_PER_PART = 8192, 2044, 120


@expect_failure("the commit is not acknowledged")
def test_log_servers_acknowledge_a_commit_just_below_16_mib_in_an_outage(cluster):
    cluster.start_cluster(memory_limit="1GiB")
    cluster.add_log_servers()
    client = cluster.create_database("orders")
    image = b"\0" + encode_varint(PAGE_SIZE) + b"x" * PAGE_SIZE
    records = [encode_varint(page) + image for page in range(PAGE_COUNT)]
    starts = range(0, PAGE_COUNT, PAGES_PER_PART)
    parts = [b"".join(records[start : start + PAGES_PER_PART]) for start in starts]
    assert sum(map(len, parts)) < 16 << 20
    cluster.store.start_outage()
    client.timeout_s = 25
    outcome = get_outcome(client.commit_records, PAGE_COUNT, parts[-1], parts[:-1])
    assert outcome == "success", f"the commit is not acknowledged: {outcome}"
