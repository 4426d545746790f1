"""Measures PostgreSQL with pgbench."""

import re
import signal
from contextlib import ExitStack
from pathlib import Path

from processes import ComputeNode, measure_duration_s, run_command, stop_process, wait_until

BINARY_DIRECTORY = Path(run_command("pg_config", "--bindir").strip())
# All variants have the same settings, which include those of docs/guides/postgresql.md.
SETTINGS = [
    "--listen_addresses=",
    "--shared_buffers=256MB",
    "--max_wal_size=4GB",
    "--full_page_writes=on",
    "--wal_compression=lz4",
    "--recovery_init_sync_method=syncfs",
    "--maintenance_io_concurrency=128",
]


class Server:
    def __init__(self, node: ComputeNode) -> None:
        self.node = node

    def start_process(self) -> None:
        self.process = self.node.start_server(
            "ready to accept",
            *[BINARY_DIRECTORY / "postgres", *SETTINGS],
            *["-D", self.node.data_directory, "-k", self.node.directory],
        )

    def run_client(self, program: str, *arguments: object) -> str:
        connection_options = ["-h", self.node.directory, "-U", "postgres", "postgres"]
        return run_command(BINARY_DIRECTORY / program, *arguments, *connection_options)

    def run_query(self, query: str) -> str:
        return self.run_client("psql", "-XAtc", query).strip()

    def measure_tps(self, client_count: int, *options: object) -> float:
        load = ["-c", client_count, "-j", min(client_count, 4)]
        output = self.run_client("pgbench", "-n", "-M", "prepared", *load, *options)
        return float(re.findall(r"tps = ([\d.]+)", output)[0])

    def restart_cold(self, signal_number: int = signal.SIGINT) -> float:
        """Returns the seconds from the start of the process to the result of a query."""
        stop_process(self.process, signal_number)
        self.node.drop_cached_files()
        query = "SELECT abalance FROM pgbench_accounts WHERE aid = 1"
        start_s = measure_duration_s(self.start_process)
        return start_s + measure_duration_s(lambda: self.run_query(query))

    def add_synchronous_standby(self, stack: ExitStack) -> None:
        standby = Server(ComputeNode(stack, None))
        standby.node.run_program(
            *[BINARY_DIRECTORY / "pg_basebackup", "--write-recovery-conf", "--checkpoint=fast"],
            *["-h", self.node.directory, "-D", standby.node.data_directory],
        )
        standby.start_process()
        self.run_query("ALTER SYSTEM SET synchronous_standby_names = '*'")
        self.run_query("SELECT pg_reload_conf()")
        wait_until(lambda: self.run_query("SELECT sync_state FROM pg_stat_replication") == "sync")


def measure_server(
    node: ComputeNode, has_standby: bool, scale: int, duration_s: int
) -> dict[str, float]:
    node.run_program(BINARY_DIRECTORY / "initdb", "-k", "--no-locale", node.data_directory)
    server = Server(node)
    server.start_process()
    load_s = measure_duration_s(lambda: server.run_client("pgbench", "-iq", "-s", scale))
    server.run_query("CHECKPOINT")
    if has_standby:
        server.add_synchronous_standby(node.stack)
    results = {
        f"TPC-B, {client_count} clients (tps)": server.measure_tps(client_count, "-T", duration_s)
        for client_count in (1, 8, 32)
    }
    if has_standby:
        return results

    results["pgbench -i (s)"] = load_s
    recovery_s = server.restart_cold(signal.SIGQUIT)
    start, end = re.findall(r"redo (?:starts|done) at (\S+)", node.log_path.read_text())
    wal_bytes = int(server.run_query(f"SELECT '{end}'::pg_lsn - '{start}'"))
    results["Crash recovery (MB/s)"] = wal_bytes / 1e6 / recovery_s
    results["First query (s)"] = server.restart_cold()
    # On average, this reads each page of the table once.
    read_count = scale * 1640 // 32
    results["Cold reads, 32 clients (tps)"] = server.measure_tps(32, "-S", "-t", read_count)
    server.restart_cold()
    query = "SELECT sum(abalance) FROM pgbench_accounts"
    results["Cold scan (s)"] = measure_duration_s(lambda: server.run_query(query))
    return results
