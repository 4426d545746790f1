"""The faults and their schedule. Each fault function runs on every host, and ends its own fault."""

import asyncio
import random
import signal
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from .clients import call_leader, list_idle_databases, run_traffic, sample_controller, send_requests
from .host import SERVER_COUNT, Host

LOG_FAULT_RULES = [{"action": "slow-down", "probability": 1, "key_substring": "logs/"}]
# The workload has streams for these servers, which no fault of a part of the fleet affects.
SURVIVOR_INDEXES = [1, 2, 4, 5]
NEW_SERVER_COUNT = 10


@dataclass(frozen=True)
class Phase:
    name: str
    start_s: int
    fault_end_s: int
    end_s: int


async def partition_leader_zone(host: Host, phase: Phase) -> None:
    layout = host.layout
    host.partition_hosts(
        layout.list_zone_hosts(0), [*layout.controller_hosts, *layout.server_hosts]
    )
    await host.sleep_until(phase.fault_end_s)
    host.heal_partitions()


async def partition_leader(host: Host, phase: Phase) -> None:
    host.partition_hosts([0], host.layout.list_zone_hosts(2))
    await host.sleep_until(phase.fault_end_s)
    host.heal_partitions()


async def suspend_server_repeatedly(host: Host, phase: Phase) -> None:
    """Leaves one server a tenth of the time, in pauses that are too short to miss a heartbeat."""
    while (process := host.processes.get("server-6")) and host.get_time_s() < phase.fault_end_s:
        process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.18)
        process.send_signal(signal.SIGCONT)
        await asyncio.sleep(0.02)


async def partition_clients(host: Host, phase: Phase) -> None:
    host.partition_hosts([host.layout.get_server_host(3)], host.layout.client_hosts)
    await host.sleep_until(phase.fault_end_s)
    host.heal_partitions()


async def delay_object_server(host: Host, phase: Phase) -> None:
    if host.index == host.layout.store_hosts[0]:
        host.set_store_faults(latency_ms=300)
    await host.sleep_until(phase.fault_end_s)
    host.set_store_faults()


async def power_off_leader_zone(host: Host, phase: Phase) -> None:
    host.partition_hosts(host.layout.list_zone_hosts(0), host.layout.hosts)
    host.kill_processes(host.layout.list_zone_hosts(0))
    await host.sleep_until(phase.fault_end_s)
    host.heal_partitions()
    host.start_controller(0)
    host.start_servers(range(SERVER_COUNT))


async def isolate_machine_repeatedly(host: Host, phase: Phase) -> None:
    for start_s in range(phase.start_s, phase.fault_end_s, 5):
        await host.sleep_until(start_s)
        host.partition_hosts([host.layout.get_server_host(0)], host.layout.hosts)
        await host.sleep_until(start_s + 2)
        host.heal_partitions()


async def power_off_all_nodes(host: Host, phase: Phase) -> None:
    hosts = [*host.layout.controller_hosts, *host.layout.server_hosts]
    indexes = [
        it for it in range(SERVER_COUNT + NEW_SERVER_COUNT) if f"server-{it}" in host.processes
    ]
    if host.index in hosts:
        host.partition_hosts([host.index], host.layout.hosts)
    host.kill_processes(hosts)
    await host.sleep_until(phase.start_s + 1)
    host.heal_partitions()
    for index in host.layout.controller_hosts:
        host.start_controller(index)
    host.start_servers(range(12))
    await host.sleep_until(phase.fault_end_s)
    host.start_servers(indexes)


async def fail_log_requests(host: Host, phase: Phase) -> None:
    """Adds one idle server, which gets no databases while rebalancing is paused."""
    if host.is_operator:
        await call_leader(host, {"type": "set_rebalance_paused", "is_paused": True})
    host.start_servers([SERVER_COUNT])
    await host.sleep_until(phase.start_s + 2)
    host.set_store_faults(rules=LOG_FAULT_RULES)
    await host.sleep_until(phase.fault_end_s)
    host.set_store_faults()


async def restart_servers_without_logs(host: Host, phase: Phase) -> None:
    indexes = [
        it for it in range(SERVER_COUNT + NEW_SERVER_COUNT) if f"server-{it}" in host.processes
    ]
    host.set_store_faults(rules=LOG_FAULT_RULES)
    await host.sleep_until(phase.fault_end_s - 10)
    host.kill_processes(host.layout.server_hosts)
    host.start_servers(indexes)
    await host.sleep_until(phase.fault_end_s)
    host.set_store_faults()


async def delete_and_add_servers(host: Host, phase: Phase) -> None:
    databases = await list_idle_databases(host) if host.is_operator else []
    await host.sleep_until(phase.fault_end_s)
    host.start_servers(range(SERVER_COUNT, SERVER_COUNT + NEW_SERVER_COUNT))
    if host.is_operator:
        requests: list[object] = [{"type": "set_rebalance_paused", "is_paused": False}]
        requests += [{"type": "drain_server", "server": f"server-{index}"} for index in (7, 8, 9)]
        for database in random.sample(databases, 50_000):
            requests.append(
                {"type": "delete_database", "database": {"id": database["id"]}, "mode": "purge"}
            )
        await send_requests(host, requests)


# The function, the duration of the fault and the time after it. Controller 0 leads until zone-loss.
FAULTS: dict[str, tuple[Callable[[Host, Phase], Awaitable[None]], int, int]] = {
    "zone-partition": (partition_leader_zone, 40, 5),
    "leader-partition": (partition_leader, 40, 5),
    "slow-server": (suspend_server_repeatedly, 15, 20),
    "zone-loss": (power_off_leader_zone, 60, 55),
    "slow-object-server": (delay_object_server, 10, 5),
    "client-partition": (partition_clients, 15, 30),
    "flapping": (isolate_machine_repeatedly, 47, 45),
    "log-fault": (fail_log_requests, 42, 13),
    "log-fault-restart": (restart_servers_without_logs, 40, 15),
    "power-loss": (power_off_all_nodes, 61, 20),
    "scale-out": (delete_and_add_servers, 5, 50),
}


def create_schedule(names: list[str], baseline_s: int) -> list[Phase]:
    phases = [Phase("baseline", 0, 0, baseline_s)]
    for name in names:
        start_s, (_, fault_s, recovery_s) = phases[-1].end_s, FAULTS[name]
        phases.append(Phase(name, start_s, start_s + fault_s, start_s + fault_s + recovery_s))
    return phases


def create_thresholds(schedule: list[Phase]) -> str:
    """Limits the survivors' p99 during a zone's failover, its cleanup and its refill."""
    return "".join(
        f'\n[[threshold]]\nsource = "survivor_{index}_{operation}"\nmetric = "latency_ms"\n'
        f'statistic = "p99"\nstart_s = {start_s}\nend_s = {end_s}\n'
        f"baseline_s = [2, {schedule[0].end_s}]\nmax_value = 2\n"
        for phase in schedule
        if phase.name == "zone-loss"
        for operation in ("reads", "commits")
        for start_s, end_s in [
            (phase.start_s, phase.start_s + 10),
            (phase.start_s + 10, phase.fault_end_s),
            (phase.fault_end_s, phase.end_s),
        ]
        for index in SURVIVOR_INDEXES
    )


async def run_schedule(host: Host, schedule: list[Phase]) -> None:
    duration_s, tasks = schedule[-1].end_s, []
    host.start_object_servers()
    await asyncio.sleep(1)
    host.start_controller(0)
    host.start_servers(range(SERVER_COUNT))
    await call_leader(host, {"type": "initialize_cluster"})
    await call_leader(host, {"type": "get_cluster"})
    host.start_controller(1)
    if host.index in host.layout.client_hosts:
        tasks.append(
            asyncio.create_task(run_traffic(host, duration_s, create_thresholds(schedule)))
        )
    if host.index == host.layout.client_hosts[-1]:
        tasks.append(asyncio.create_task(sample_controller(host, duration_s)))
    for phase in schedule[1:]:
        await host.sleep_until(phase.start_s)
        await FAULTS[phase.name][0](host, phase)
    await asyncio.gather(*tasks)
    # The generators verify every database after the last phase.
    await host.sleep_until(duration_s + 8)
