"""Commits and their backpressure block no read on the same connection. A read is served or refused promptly.

Trigger: 80 databases saturate a server with 1 CPU with 80,000 reads/s. Through the Rust client, another database commits 20 MB/s, which
exceeds its share, and reads 100 pages per second.
Expected: each of those reads gets its page or `throttled` within 3 s.
With NO_FAULT=1 the 100 reads per second go to a database that has no commits.
"""

from harness import run_bar
from known_support import HAS_FAULT, NodeCluster, describe_read_waits, restrict_cpus, run_workload, select_cpus

MAX_WAIT_S = 3
RECORD_BYTES = [[48, 50], [200, 35], [1024, 12], [8192, 3]]
WORKLOAD = f"""
schema_version = 1
name = "reads_behind_commits"
seed = 1
duration_s = 20
compressible_fraction = 0.3
verify_fraction = 0
request_timeout_s = 30
databases_per_connection = 1
cluster = {{ server_count = 1, cpu_count = 1, memory_mib = 512, local_disk_mib = 2048, history_retention_s = 3600, object_store_latency_ms = 0 }}
group = [
    {{ name = "others", database_count = 80, page_count = [1024, 1024] }},
    {{ name = "busy", database_count = 1, page_count = [8192, 8192] }},
    {{ name = "quiet", database_count = 1, page_count = [8192, 8192] }},
]
stream = [
    {{ name = "other_reads", group = "others", operation = "read", rate_per_s = 80000, accepts_refusals = true }},
    {{ name = "commits", group = "busy", operation = "commit", rate_per_s = 1000, batch_size = [20, 80], record_bytes = {RECORD_BYTES} }},
    {{ name = "reads", group = "{"busy" if HAS_FAULT else "quiet"}", operation = "read", rate_per_s = 100, accepts_refusals = true }},
]
"""


def check_read_waits() -> str:
    with NodeCluster() as cluster:
        cluster.start_object_server()
        cluster.start_controller()
        with restrict_cpus(select_cpus(1)):
            cluster.start_server("server-0", local_disk_limit="2GiB")
        max_wait_s, result = describe_read_waits(run_workload(cluster, WORKLOAD), "reads")
        assert max_wait_s <= MAX_WAIT_S, result
        return result


run_bar(check_read_waits)
