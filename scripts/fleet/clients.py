"""What client hosts run: the workloads, an operator's requests, and samples of the fleet."""

import asyncio
import collections
import itertools
import json
import re
import struct
from pathlib import Path
from typing import Any

from .host import CONTROLLER_PORT, SERVER_COUNT, Host

WORKLOAD_DIRECTORY = Path(__file__).resolve().parents[2] / "workloads" / "fleet"
IDLE_DATABASE_COUNT, ACTIVE_DATABASE_COUNT = 195_000, 5_000
# See docs/reference/protocol.md.
MAGIC, FRAME_HEADER = b"\x89PGS", struct.Struct("<IIQ")
HELLO_KIND, CONTROL_KIND, ERROR_KIND = 1, 9, 128
MAX_REQUESTS_PER_CONNECTION = 2000
MOVE_COUNT_PATTERN = r'operation_duration_seconds_count\{kind="(?!create|delete)\w+"\} (\d+)'


def encode_frame(kind: int, request_id: int, message: object) -> bytes:
    payload = json.dumps(message).encode()
    return FRAME_HEADER.pack(len(payload), kind, request_id) + payload


async def call_controller(host: Host, address: str, requests: list[Any]) -> tuple[str, Any]:
    """Pipelines `requests` on a new connection. Returns `address` and the last response."""
    reader, writer = await asyncio.open_connection(address, CONTROLLER_PORT)
    try:
        frames = [encode_frame(CONTROL_KIND, id, it) for id, it in enumerate(requests, 1)]
        hello = encode_frame(HELLO_KIND, 0, {"version": 1, "token": host.token})
        writer.write(b"".join([MAGIC, hello, *frames]))
        for _ in range(len(requests) + 1):
            length, kind, _ = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
            payload = await reader.readexactly(length)
            if kind == ERROR_KIND and b"database_not_found" not in payload:
                raise ConnectionError(payload)
        return address, json.loads(payload)
    finally:
        writer.close()


async def call_leader(host: Host, *requests: Any, timeout_s: float = 1) -> tuple[str, Any]:
    """Repeats `call_controller` on both controllers until one succeeds."""

    result: asyncio.Future[tuple[str, Any]] = asyncio.Future()

    async def repeat_call(address: str) -> None:
        while not result.done():
            try:
                call = call_controller(host, address, list(requests))
                response = await asyncio.wait_for(call, timeout_s)
                if not result.done():
                    result.set_result(response)
            except (OSError, EOFError, asyncio.TimeoutError):
                await asyncio.sleep(0.1)

    tasks = [asyncio.create_task(repeat_call(address)) for address in host.controller_addresses]
    try:
        return await result
    finally:
        for task in tasks:
            task.cancel()


async def list_idle_databases(host: Host) -> list[Any]:
    """Each generator has its own name prefix. Those that loaded idle databases have the most."""
    by_prefix, cursor = collections.defaultdict(list), None
    while True:
        _, page = await call_leader(host, {"type": "list_databases", "cursor": cursor})
        for database in page["databases"]:
            by_prefix[database["name"].rpartition("-")[0]].append(database)
        if not (cursor := page["next_cursor"]):
            return [
                it
                for group in by_prefix.values()
                if len(group) > ACTIVE_DATABASE_COUNT
                for it in group
            ]


async def send_requests(host: Host, requests: list[Any]) -> None:
    """Sends all `requests` at once."""
    size = MAX_REQUESTS_PER_CONNECTION
    chunks = (requests[index : index + size] for index in range(0, len(requests), size))
    await asyncio.gather(*(call_leader(host, *chunk, timeout_s=70) for chunk in chunks))


async def run_workload(host: Host, text: str, *arguments: str) -> None:
    path = host.options.output_dir / f"workload-{host.index}.toml"
    path.write_text(text)
    options = [f"--controller={host.environment['PAGESTORE_CONTROLLER']}", *arguments]
    options += ["--generator-threads=2", "--keep-databases"]
    process = host.start_process(f"generator-{host.index}", "bench", str(path), *options)
    while process.poll() is None:
        await asyncio.sleep(0.1)


async def load_idle_databases(host: Host, database_count: int) -> None:
    if not host.options.empty_idle_databases:
        text = (WORKLOAD_DIRECTORY / "correlated-faults-idle.toml").read_text()
        return await run_workload(host, text.replace(str(IDLE_DATABASE_COUNT), str(database_count)))
    names = (f"idle-{host.index}-{index}" for index in range(database_count))
    requests = ({"type": "create_database", "name": name, "options": {}} for name in names)
    while chunk := list(itertools.islice(requests, MAX_REQUESTS_PER_CONNECTION)):
        await send_requests(host, chunk)


async def run_traffic(host: Host, duration_s: int, thresholds: str) -> None:
    cluster: Any = {"servers": []}
    while sum(server["state"] == "active" for server in cluster["servers"]) < SERVER_COUNT:
        await asyncio.sleep(0.2)
        _, cluster = await call_leader(host, {"type": "get_cluster"})
    hosts, marker_path = host.layout.client_hosts, host.options.data_dir / f"loaded-{host.index}"
    if not marker_path.exists():
        await load_idle_databases(host, IDLE_DATABASE_COUNT // len(hosts))
        marker_path.touch()
    if duration_s > 0:
        text = (WORKLOAD_DIRECTORY / "correlated-faults.toml").read_text()
        await run_workload(
            host,
            re.sub(r"duration_s = \d+", f"duration_s = {duration_s}", text) + thresholds,
            f"--shard={hosts.index(host.index)}/{len(hosts)}",
            f"--samples={host.options.output_dir}/samples-{host.index}.bin",
            f"--start-at={host.options.start_at}",
        )


async def fetch_metrics(address: str) -> str:
    reader, writer = await asyncio.open_connection(address, CONTROLLER_PORT)
    try:
        writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
        return (await reader.read()).decode()
    finally:
        writer.close()


async def sample_controller(host: Host, duration_s: int) -> None:
    """Records the fleet twice a second, and 20 lookups a second of a database on server-1."""
    await host.sleep_until(-1)
    _, page = await call_leader(host, {"type": "list_databases"})
    while not (ids := [it["id"] for it in page["databases"] if it["server"]["id"] == "server-1"]):
        _, page = await call_leader(host, {"type": "list_databases", "cursor": page["next_cursor"]})
    lookups, states, tasks = [], [], []

    async def sample_lookup(time_s: float) -> None:
        await call_leader(host, {"type": "get_database", "database": {"id": ids[0]}})
        lookups.append({"time_s": time_s, "latency_ms": (host.get_time_s() - time_s) * 1000})

    async def sample_states() -> None:
        while True:
            address, cluster = await call_leader(host, {"type": "get_cluster"})
            try:
                metrics = await asyncio.wait_for(fetch_metrics(address), 1)
            except (OSError, asyncio.TimeoutError):
                continue
            state = {
                "time_s": host.get_time_s(),
                "leader": address,
                "operation_count": cluster["operation_count"],
                "servers": {
                    it["id"]: [it["state"], it["database_count"]] for it in cluster["servers"]
                },
                "move_count": sum(map(int, re.findall(MOVE_COUNT_PATTERN, metrics))),
                "failover_count": sum(map(int, re.findall(r"failovers_total (\d+)", metrics))),
            }
            states.append(state)
            await asyncio.sleep(0.5)

    tasks.append(asyncio.create_task(sample_states()))
    for time_s in itertools.takewhile(lambda it: it < duration_s, itertools.count(0, 0.05)):
        await host.sleep_until(time_s)
        tasks.append(asyncio.create_task(sample_lookup(time_s)))
    samples = {"lookups": lookups, "states": states}
    (host.options.output_dir / "controller-samples.json").write_text(json.dumps(samples))
