import subprocess

from harness import expect_failure, wait_until


@expect_failure("the server has started")
def test_a_cache_on_ramfs_that_exceeds_the_memory_is_refused(cluster):
    cluster.start_cluster(server_count=0)
    (directory := cluster.directory / "server-0").mkdir()
    subprocess.run(["mount", "-t", "ramfs", "ramfs", directory], check=True)
    cluster.add_server("server-0", local_disk_limit="100TiB")
    process = cluster.processes["server-0"]
    wait_until(lambda: process.poll() or "serving" in cluster.read_log("server-0"), "the start")
    assert process.poll(), "the server has started"
