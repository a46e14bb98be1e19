#!/usr/bin/env python3
"""Loads one fresh cluster, makes one run, and shows what went on in its slowest quarters of a second.

    scripts/tail.py '--history 30000000' '--rate 200000 --duration 60s --steps run,verify'

The quarters are sorted by their p99. Each line has one measure's mean in the best 50% of them, the next 30%,
the next 15% and the worst 5%. Waits are ms of a request, and counts are for a second. The device is that under TMPDIR.
`probe` is the longest ms of this script's own small durable writes, and `lag` the most by which it overslept.

CONCLAVE, BENCH and UP_FLAGS are as for figures.py.
"""

import json
import mmap
import os
import re
import signal
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import fmean

from figures import ask, bench, status

Counts = defaultdict[str, float]

WARMUP = 3
BORDERS = [0, 0.5, 0.8, 0.95, 1]
METRICS = {
    "commits": ("commits", 1),
    "conflicts": ("conflicts", 1),
    "pages_read": ("pages_in", 1),
    "pages_written": ("pages_out", 1),
    "redo_writes": ("log_writes", 1),
    "flushes": ("slices", 1),
    "compactions": ("merges", 1),
    "run_reads": ("run_reads", 1),
    "run_read_bytes": ("run_MB", 1e-6),
}
# By their places in the kernel's statistics of a device.
DEVICE = {0: ("reads", 1), 4: ("writes", 1), 6: ("written_MB", 512e-6), 11: ("discards", 1), 15: ("syncs", 1)}
LINE = re.compile(r'^conclave_(\w+)_total(?:\{.*wait="(\w+)".*\})? (\S+)$', re.MULTILINE)


def totals(monitors: list[str], device: Path) -> Counts:
    counts: Counts = defaultdict(float)
    for address in monitors:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=10) as reply:
            page = reply.read().decode()
        for metric, wait, value in LINE.findall(page):
            if wait:
                counts[f"~{wait}"] += float(value)
            elif metric in METRICS:
                name, unit = METRICS[metric]
                is_hubs = name == "run_reads" and "\nconclave_instance_is_hub 1" in page
                counts["hub_reads" if is_hubs else name] += float(value) * unit
    numbers = device.read_text().split()
    counts.update({name: int(numbers[place]) * unit for place, (name, unit) in DEVICE.items()})
    ticks = [int(it) / 100 for it in Path("/proc/stat").read_text().split()[1:9]]
    counts.update(busy=sum(ticks[:3]) + sum(ticks[5:7]), stolen=ticks[7])
    return counts


def probe(path: Path, worst: Counts) -> None:
    file, block = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC), mmap.mmap(-1, 4096)
    while True:
        began = time.monotonic()
        time.sleep(0.005)
        woke = time.monotonic()
        os.pwrite(file, block, 0)
        worst["lag"] = max(worst["lag"], (woke - began) * 1000 - 5)
        worst["probe"] = max(worst["probe"], (time.monotonic() - woke) * 1000)


def watch(run: threading.Thread, start: int, scratch: Path) -> dict[int, Counts]:
    """What happened in each quarter, by the number of quarters from the warm-up's end to its own."""
    config = tomllib.loads((scratch / "data/cluster.toml").read_text())
    monitors, number = [it["monitor"] for it in config["instance"]], scratch.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/stat")
    worst: Counts = defaultdict(float)
    threading.Thread(target=probe, args=[scratch / "probe", worst], daemon=True).start()
    quarters, before, then = {}, totals(monitors, device), time.time()
    while run.is_alive():
        time.sleep(0.25 - time.time() % 0.25)
        now, after = time.time(), totals(monitors, device)
        commits = max(after["commits"] - before["commits"], 1)
        rates = {it: (after[it] - before[it]) / (commits / 1000 if it[0] == "~" else now - then) for it in after}
        quarters[int((now - start - WARMUP) * 4)] = worst | rates
        before, then = after, now
        worst.clear()
    return quarters


def main(workload: str, flags: str, scratch: Path) -> None:
    if "loaded" not in bench(f"{workload} --steps load"):
        sys.exit(1)
    start, results = int(time.time()) + 3, scratch / "run.json"
    flags = f"{workload} {flags} --warmup {WARMUP}s --start-at {start} --json {results}"
    sender = threading.Thread(target=lambda: print(bench(flags).strip().splitlines()[-1][:40]))
    sender.start()
    quarters = watch(sender, start, scratch)
    run = json.loads(results.read_text())["run"]
    points = [it for it in run["timeline"] if it["second"] > 0 and round(it["second"] * 4) in quarters]
    rows = [quarters[round(it["second"] * 4)] | {"p50": it["p50_ms"], "p99": it["p99_ms"]} for it in points]
    step = max(4, len(rows) // 60)
    print(*(round(max(it["p99"] for it in rows[at : at + step])) for at in range(0, len(rows), step)))
    rows.sort(key=lambda it: it["p99"])
    cuts = [round(it * len(rows)) for it in BORDERS]
    for name in list(rows[0]):
        means = [fmean(it[name] for it in rows[low:high]) for low, high in pairwise(cuts)]
        if max(means) >= 0.1:
            print(name, *(f"{it:.0f}" if it >= 30 else f"{it:.1f}" for it in means))
    logs = "".join(it.read_text() for it in (scratch / "data").rglob("instance*.log"))
    print("seconds of flushes:", *re.findall(r"flushed an? .*elapsed=(\d+\.\d)\d*s", logs)[-20:])
    cluster = status()
    cached = max(it["activity"]["pages"]["cached_pages"] for it in cluster["instances"] if it.get("activity"))
    print(f"depth={(cluster.get('runs') or {}).get('depth')} cached_pages={cached}")
    print(round(run["settled_per_second"]), "{p50_ms:.1f}/{p99_ms:.1f}/{max_ms:.0f}".format(**run["latency"]))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("cut off"))
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as directory:
        os.environ["CONCLAVE_DIR"] = f"{directory}/data"
        try:
            ask(f"up --detach --port 21000 {os.environ.get('UP_FLAGS', '--instances 8 --disks 24')}")
            main(sys.argv[1], sys.argv[2], Path(directory))
        finally:
            for instance in status()["instances"]:
                if instance.get("pid"):
                    os.kill(instance["pid"], signal.SIGKILL)
            ask("down")
