"""The processes and the routes of one host."""

import argparse
import asyncio
import json
import os
import subprocess
import time
from collections.abc import Collection, Iterable

SERVER_COUNT = 100
ZONE_COUNT = 3
STORE_LATENCY_MS = 30
CONTROLLER_PORT, FIRST_SERVER_PORT, STORE_PORT = 6400, 6500, 9000


class Layout:
    """The roles of the hosts. Server i is in zone i % ZONE_COUNT, and controller i in zone i."""

    def __init__(self, server_host_count: int, store_host_count: int, client_host_count: int):
        self.controller_hosts = range(2)
        self.server_hosts = range(2, 2 + server_host_count)
        self.store_hosts = range(self.server_hosts.stop, self.server_hosts.stop + store_host_count)
        self.client_hosts = range(self.store_hosts.stop, self.store_hosts.stop + client_host_count)
        self.hosts = range(self.client_hosts.stop)

    def get_server_host(self, server_index: int) -> int:
        return self.server_hosts[server_index % len(self.server_hosts)]

    def list_zone_hosts(self, zone: int) -> list[int]:
        return [*self.controller_hosts[zone : zone + 1], *self.server_hosts[zone::ZONE_COUNT]]


class Host:
    """Each method does this host's part of an action on the whole fleet."""

    def __init__(self, options: argparse.Namespace, layout: Layout):
        self.options, self.layout, self.index = options, layout, options.index
        self.is_operator = self.index == layout.client_hosts[0]
        self.controller_addresses = options.addresses[:2]
        self.token = os.environ["PAGESTORE_TOKEN"]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.blocked_addresses: set[str] = set()
        self.environment = os.environ | {
            "PAGESTORE_CONTROLLER": self.join_urls(layout.controller_hosts, CONTROLLER_PORT),
            "PAGESTORE_S3_ENDPOINTS": self.join_urls(layout.store_hosts, STORE_PORT),
            "PAGESTORE_ADMIN_TOKEN": self.token,
            "PAGESTORE_ACCESS_KEY_ID": "fleet",
            "PAGESTORE_S3_ACCESS_KEY_ID": "fleet",
            "PAGESTORE_SECRET_ACCESS_KEY": self.token,
            "PAGESTORE_S3_SECRET_ACCESS_KEY": self.token,
            "PAGESTORE_TRUSTED_NETWORK": "true",
            "PAGESTORE_LOG_LEVEL": "info,audit=warn",
        }

    def __enter__(self) -> "Host":
        self.options.output_dir.mkdir(parents=True, exist_ok=True)
        self.options.data_dir.mkdir(parents=True, exist_ok=True)
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_processes(self.layout.hosts)
        self.heal_partitions()

    def join_urls(self, hosts: Iterable[int], port: int) -> str:
        return ",".join(f"http://{self.options.addresses[index]}:{port}" for index in hosts)

    def get_time_s(self) -> float:
        return time.time() - float(self.options.start_at)

    async def sleep_until(self, time_s: float) -> None:
        await asyncio.sleep(time_s - self.get_time_s())

    def start_process(self, name: str, *arguments: str) -> subprocess.Popen[bytes]:
        with (self.options.output_dir / f"{name}.log").open("a") as log:
            command = [self.options.binary, *arguments]
            self.processes[name] = subprocess.Popen(
                command, env=self.environment, stdout=log, stderr=log
            )
        return self.processes[name]

    def kill_processes(self, hosts: Collection[int]) -> None:
        if self.index in hosts:
            for process in self.processes.values():
                process.kill()
            while self.processes:
                self.processes.popitem()[1].wait()

    def start_object_servers(self) -> None:
        if self.index in self.layout.store_hosts:
            name = f"object-server-{self.index}"
            options = [
                f"--data-dir={self.options.data_dir / name}",
                f"--latency-ms={STORE_LATENCY_MS}",
            ]
            self.start_process(name, "object-server", f"--listen=0.0.0.0:{STORE_PORT}", *options)

    def start_controller(self, index: int) -> None:
        if self.index == index:
            listen_option = f"--listen={self.controller_addresses[index]}:{CONTROLLER_PORT}"
            self.start_process(f"controller-{index}", "controller", listen_option)

    def start_servers(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            name, port = f"server-{index}", FIRST_SERVER_PORT + index
            if self.layout.get_server_host(index) == self.index and name not in self.processes:
                self.start_process(
                    name,
                    "server",
                    f"--id={name}",
                    f"--zone=zone-{index % ZONE_COUNT}",
                    f"--listen={self.options.addresses[self.index]}:{port}",
                    f"--data-dir={self.options.data_dir / name}",
                    "--memory-limit=2GiB",
                    "--local-disk-limit=512MiB",
                    "--reactor-count=1",
                    "--pin-threads=false",
                )

    def partition_hosts(self, first_side: Collection[int], second_side: Collection[int]) -> None:
        """Blocks both directions. A host that is on both sides counts as on the first."""
        others = set(second_side) - set(first_side)
        peers = others if self.index in first_side else first_side if self.index in others else []
        self.blocked_addresses |= {self.options.addresses[index] for index in peers}
        self.change_routes("replace")

    def heal_partitions(self) -> None:
        self.change_routes("delete")
        self.blocked_addresses.clear()

    def change_routes(self, verb: str) -> None:
        commands = "".join(f"route {verb} blackhole {it}\n" for it in self.blocked_addresses)
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)

    def set_store_faults(self, **faults: object) -> None:
        if self.index in self.layout.store_hosts:
            body = json.dumps({"latency_ms": STORE_LATENCY_MS} | faults)
            command = ["curl", "-fsS", "--noproxy", "*", "-X", "PUT", "--data", body]
            command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"fleet:{self.token}"]
            command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
            url = f"http://127.0.0.1:{STORE_PORT}/_faults"
            subprocess.run([*command, url], stdout=subprocess.DEVNULL, check=True)
