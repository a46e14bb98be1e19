#!/usr/bin/env python3
"""Tells where the time of a run goes, on one machine or on many.

Leave these running, the first on every machine and the second on any:

    scripts/breakdown.py sample > HOST.jsonl &
    conclave top --json > top.jsonl &

Then ask for the tables of a span of Unix time, with the machines in named groups:

    scripts/breakdown.py tables 1800000000 1800000060 top.jsonl instances=a.jsonl,b.jsonl disks=c.jsonl

The first table has what each group's machines did, for the median one and for the busiest. The second has what a
request waited for, in the typical seconds and in the tenth with the worst p99. The third has each instance's clients.
"""

import argparse
import json
import time
from collections import Counter
from pathlib import Path
from statistics import fmean, median
from typing import Any

SECTOR_BYTES = 512
COLUMNS = [
    "cores",
    "user %",
    "kernel %",
    "stolen %",
    "sent MB/s",
    "received MB/s",
    "read MB/s",
    "written MB/s",
    "device busy %",
]


def counters() -> dict[str, float]:
    """What this machine has done since it started. Only its busiest device counts, and its busiest link to others."""
    stat = Path("/proc/stat").read_text().splitlines()
    user, nice, system, idle, iowait, irq, softirq, steal = map(
        int, stat[0].split()[1:9]
    )
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    links = [line.replace(":", " ").split() for line in lines]
    link = max(links, key=lambda it: (it[0] != "lo", int(it[1]) + int(it[9])))
    devices = [
        line.split() for line in Path("/proc/diskstats").read_text().splitlines()
    ]
    device = max(devices, key=lambda it: int(it[9]))
    return {
        "time": time.time(),
        "cores": sum(line.startswith("cpu") for line in stat) - 1,
        "ticks": user + nice + system + idle + iowait + irq + softirq + steal,
        "user": user + nice,
        "kernel": system + irq + softirq,
        "stolen": steal,
        "received": int(link[1]),
        "sent": int(link[9]),
        "read": int(device[5]) * SECTOR_BYTES,
        "written": int(device[9]) * SECTOR_BYTES,
        "busy_ms": int(device[12]),
    }


def sample() -> None:
    while True:
        print(json.dumps(counters()), flush=True)
        time.sleep(1)


def records(path: Path) -> list[Any]:
    """The last line is left out if it is still being written."""
    lines = path.read_text().splitlines(keepends=True)
    return [json.loads(line) for line in lines if line.endswith("\n")]


def usage(path: Path, start: float, end: float) -> list[float]:
    within = [it for it in records(path) if start <= it["time"] <= end]
    if len(within) < 2:
        raise SystemExit(f"{path} has fewer than two samples in that span")
    grown = {name: within[-1][name] - within[0][name] for name in within[0]}
    shares = [
        100 * grown[name] / grown["ticks"] for name in ("user", "kernel", "stolen")
    ]
    rates = [
        grown[name] / grown["time"] / 1e6
        for name in ("sent", "received", "read", "written")
    ]
    return [within[0]["cores"], *shares, *rates, grown["busy_ms"] / grown["time"] / 10]


def print_table(heads: list[str], rows: list[list[str]]) -> None:
    for row in [heads, ["---"] * len(heads), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def print_machines(groups: list[str], start: float, end: float) -> None:
    rows = []
    for group in groups:
        name, _, paths = group.partition("=")
        machines = [usage(Path(path), start, end) for path in paths.split(",")]
        busiest = max(machines, key=lambda it: it[1] + it[2])
        typical = [median(column) for column in zip(*machines, strict=True)]
        rows.append(
            [f"{name}, median of {len(machines)}", *(f"{it:.0f}" for it in typical)]
        )
        rows.append([f"{name}, busiest", *(f"{it:.0f}" for it in busiest)])
    print_table(["", *COLUMNS], rows)


def mean_waits(seconds: list[Any]) -> Counter[str]:
    waits: Counter[str] = Counter()
    for second in seconds:
        waits.update(
            {it["wait"]: it["ms_per_request"] / len(seconds) for it in second["waits"]}
        )
    return waits


def print_waits(seconds: list[Any]) -> None:
    ranked = sorted(seconds, key=lambda it: it["total"]["p99_ms"])
    worst = max(1, len(ranked) // 10)
    parts = [ranked[:-worst] or ranked, ranked[-worst:]]
    waits = [mean_waits(part) for part in parts]
    rows = [
        [name, *(f"{median(it['total'][name] for it in part):.1f}" for part in parts)]
        for name in ("p50_ms", "p99_ms", "commits", "run_reads", "pages_received")
    ]
    for name, total in (waits[0] + waits[1]).most_common():
        if total >= 0.05:
            rows.append([f"ms of {name}", *(f"{it[name]:.2f}" for it in waits)])
    print_table(["", "nine tenths of the seconds", "the worst tenth"], rows)


def print_instances(seconds: list[Any]) -> None:
    samples: dict[int, list[Any]] = {}
    for instance in (it for second in seconds for it in second["instances"]):
        if instance["work"] and instance["work"]["p99_ms"] is not None:
            samples.setdefault(instance["id"], []).append(instance)
    rows = [
        [
            f"{number}{', the hub' if its[-1]['is_hub'] else ''}",
            *(
                f"{median(it['work'][name] for it in its):.1f}"
                for name in ("p50_ms", "p99_ms")
            ),
            f"{fmean(it['work']['run_reads'] for it in its):.0f}",
        ]
        for number, its in sorted(samples.items())
    ]
    print_table(["instance", "p50 ms", "p99 ms", "reads of runs a second"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("sample")
    tables = commands.add_parser("tables")
    tables.add_argument("start", type=float)
    tables.add_argument("end", type=float)
    tables.add_argument("top", type=Path)
    tables.add_argument("groups", nargs="+", metavar="NAME=FILE,...")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        sample()
    print_machines(arguments.groups, arguments.start, arguments.end)
    seconds = [
        it
        for it in records(arguments.top)
        if arguments.start <= it["unix_ms"] / 1000 <= arguments.end
        and it["total"]["p99_ms"] is not None
    ]
    if not seconds:
        raise SystemExit(f"{arguments.top} shows no requests in that span")
    print_waits(seconds)
    print_instances(seconds)


if __name__ == "__main__":
    main()
