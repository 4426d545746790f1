"""Measures MariaDB with sysbench."""

import re

from processes import ComputeNode, measure_duration_s, run_command


def measure_server(node: ComputeNode, scale: int, duration_s: int) -> dict[str, float]:
    options = ["--no-defaults", f"--datadir={node.data_directory}", "--skip-name-resolve"]
    node.run_program("mariadb-install-db", *options, "--auth-root-authentication-method=normal")
    socket_path = node.directory / "socket"
    options += [f"--socket={socket_path}", "--skip-networking", "--innodb-buffer-pool-size=256M"]
    node.start_server("ready for connections", "mariadbd", *options)

    def run_sysbench(*arguments: str) -> str:
        connection = [f"--mysql-socket={socket_path}", "--mysql-user=root", "--mysql-db=test"]
        tables = ["--tables=4", f"--table-size={scale * 5000}", "--rand-type=uniform"]
        return run_command("sysbench", "oltp_read_write", *connection, *tables, *arguments)

    results = {"Load (s)": measure_duration_s(lambda: run_sysbench("--threads=4", "prepare"))}
    for client_count in (1, 8, 32):
        output = run_sysbench(f"--threads={client_count}", f"--time={duration_s}", "run")
        tps = float(re.findall(r"transactions:.*\((\S+)", output)[0])
        results[f"oltp_read_write, {client_count} clients (tps)"] = tps
    return results
