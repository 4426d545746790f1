#!/usr/bin/env python3
"""Compares a database server on a volume with one on the local disk, alternately.

It needs root, Debian's postgresql and a release build, or the executable in PAGESTORE. MariaDB also
needs mariadb-server-core and sysbench. TMPDIR selects the disk.
"""

import argparse
import statistics
from collections import defaultdict
from contextlib import ExitStack

import mariadb
import postgresql
from processes import ComputeNode, start_cluster


def measure_variant(variant: str, options: argparse.Namespace) -> dict[str, float]:
    with ExitStack() as stack:
        node = ComputeNode(stack, start_cluster(stack) if variant == "volume" else None)
        if options.engine == "mariadb":
            return mariadb.measure_server(node, options.scale, options.duration_s)
        has_standby = variant == "standby"
        return postgresql.measure_server(node, has_standby, options.scale, options.duration_s)


def format_samples(samples: list[float]) -> str:
    if not samples:
        return ""
    median, minimum, maximum = (
        f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
        for value in (statistics.median(samples), min(samples), max(samples))
    )
    return median if len(samples) == 1 else f"{median} ({minimum} to {maximum})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=["postgresql", "mariadb"])
    parser.add_argument("--variants", nargs="+", choices=["local", "standby", "volume"])
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--scale", type=int, default=50, help="pgbench's scale factor")
    parser.add_argument("--duration-s", type=int, default=5, help="of each throughput test")
    options = parser.parse_args()
    variants = options.variants or ["local", "standby", "volume"]
    if options.engine == "mariadb":
        variants = [variant for variant in variants if variant != "standby"]

    samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for variant in variants * options.round_count:
        for name, value in measure_variant(variant, options).items():
            samples[name][variant].append(value)
    print("| Median (range)", *variants, sep=" | ", end=" |\n")
    print("|---" * (len(variants) + 1) + "|")
    for name, row in samples.items():
        print(f"| {name}", *(format_samples(row[it]) for it in variants), sep=" | ", end=" |\n")


if __name__ == "__main__":
    main()
