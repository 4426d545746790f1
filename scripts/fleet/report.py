"""Prints the cost of each fault, from the files of all hosts."""

import itertools
import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

from .faults import Phase

# A request that takes longer than this was paused.
PAUSE_THRESHOLD_MS = 1000
MAX_COUNT_DEVIATION = 0.1


def is_balanced(state: Any) -> bool:
    servers = [server for server in state["servers"].values() if server[0] != "drained"]
    # log-fault adds one server that stays empty until scale-out.
    counts = sorted(count for _, count in servers)[int(len(state["servers"]) == 101) :]
    mean_count = statistics.mean(counts)
    return (
        state["operation_count"] == 0
        and all(server_state == "active" for server_state, _ in servers)
        and all(abs(count - mean_count) <= MAX_COUNT_DEVIATION * mean_count for count in counts)
    )


def sum_increases(states: list[Any], counter: str) -> int:
    """A counter starts at 0 in a new controller process."""
    pairs = itertools.pairwise(state[counter] for state in states)
    return sum(after - before if after >= before else after for before, after in pairs)


def describe_phase(phase: Phase, report: Any, samples: Any) -> dict[str, str]:
    def select_samples(kind: str, start_s: float) -> list[Any]:
        return [it for it in samples[kind] if start_s <= it["time_s"] < phase.end_s]

    max_latencies = [
        (second, report[kind]["seconds"][second]["latency_ms"]["max"] or 0)
        for kind in ("reads", "commits")
        # The last second has requests that the next fault has paused.
        for second in range(phase.start_s, phase.end_s - 1)
    ]
    # It assumes that the slowest request of a second was sent at its end.
    pause_ends = [it + 1 + ms / 1000 for it, ms in max_latencies if ms > PAUSE_THRESHOLD_MS]
    states = select_samples("states", phase.start_s)
    unbalanced_times = [state["time_s"] + 0.5 for state in states if not is_balanced(state)]
    balance_s = max([phase.fault_end_s, *unbalanced_times]) - phase.fault_end_s
    # The first sample of the fleet after the fault shows when there was a leader again.
    lookups = select_samples("lookups", select_samples("states", phase.start_s + 0.3)[0]["time_s"])
    latencies = sorted(it["latency_ms"] for it in lookups if it["time_s"] < phase.end_s - 1)
    counts = [count for state, count in states[-1]["servers"].values() if state != "drained"]
    return {
        "fault": phase.name,
        "longest pause, s": f"{max(ms for _, ms in max_latencies) / 1000:.2f}",
        "working, s": f"{max([phase.fault_end_s, *pause_ends]) - phase.fault_end_s:.1f}",
        "balanced, s": f"{balance_s:.0f}" if is_balanced(states[-1]) else f"over {balance_s:.0f}",
        "databases": f"{min(counts)} to {max(counts)}",
        "failovers": str(sum_increases(states, "failover_count")),
        "moves": str(sum_increases(states, "move_count")),
        "lookup p99, ms": f"{latencies[len(latencies) * 99 // 100]:.0f}",
    }


def print_report(binary: str, directory: Path, schedule: list[Phase]) -> None:
    report_path = directory / "report.json"
    shard_paths = map(str, directory.rglob("samples-*.bin"))
    # The exit code is 1 for every run on an existing cluster, whose limits are not enforced.
    command = [binary, "bench", "merge", *shard_paths, f"--report={report_path}"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    report = json.loads(report_path.read_text())
    samples = json.loads(next(directory.rglob("controller-samples.json")).read_text())
    rows = [describe_phase(phase, report, samples) for phase in schedule]
    for cells in [rows[0].keys(), ["---"] * len(rows[0]), *(row.values() for row in rows)]:
        print("|", " | ".join(cells), "|")
    print(f"\n{report['verified_page_count']} pages verified; violations: {report['violations']}")
    for threshold in report["thresholds"]:
        window = f"{threshold['start_s']} to {threshold['end_s']} s"
        verdict = "holds" if threshold["holds"] else "FAILS"
        print(threshold["source"], threshold["statistic"], window, threshold["value"], verdict)
