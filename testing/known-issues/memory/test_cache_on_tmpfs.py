import os

from harness import expect_failure, wait_until
from harness.cluster import mount_tmpfs


@expect_failure("local_disk_limit exceeds the machine's memory")
def test_the_default_limit_of_a_cache_on_tmpfs_fits_into_memory(cluster):
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    mount_tmpfs(cluster.directory / "server-0", 2 * memory_bytes)
    cluster.start_cluster(server_count=0)
    cluster.add_server("server-0", local_disk_limit=None)

    def get_disk_limit():
        return cluster.get_server("server-0").get("load", {}).get("local_disk_limit_bytes")

    def is_refused():
        return cluster.processes["server-0"].poll() and "tmpfs" in cluster.read_log("server-0")

    wait_until(lambda: is_refused() or get_disk_limit(), "the start of server-0")
    if not is_refused():
        available_bytes = memory_bytes - (512 << 20)
        assert get_disk_limit() <= available_bytes, "local_disk_limit exceeds the machine's memory"
