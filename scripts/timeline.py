#!/usr/bin/env python3
"""Prints one short line for each period in which a local cluster commits, until it is ended.

    scripts/timeline.py '/var/tmp/*/data' 15 &

The first argument is a pattern for the cluster's directory, which need not exist yet. A line has:
thousands of commits a second; the worst p99 of any second, in ms; the two longest kinds of wait; the
depth of runs; thousands of reads of runs and of pages a second; MB/s written, and the worst mean ms
of a disk; the hub; and for the machine, processors busy and stolen, and its longest standstill in ms.
"""

import glob
import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from statistics import fmean
from typing import Any

CONCLAVE = os.environ.get("CONCLAVE", "target/release/conclave")


def note_standstills(gaps: list[float]) -> None:
    while True:
        began = time.monotonic()
        time.sleep(0.01)
        gaps.append(time.monotonic() - began)


def processor_seconds() -> tuple[float, float]:
    """Those that were busy, and those that the machine's host has withheld."""
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    return (sum(ticks[:3]) + sum(ticks[5:7])) / 100, ticks[7] / 100


def sample(pattern: str) -> Any:
    for directory in glob.glob(pattern):
        command = [CONCLAVE, "--dir", directory, "top", "--once", "--json"]
        done = subprocess.run(command, capture_output=True, check=False)
        if done.returncode == 0:
            return json.loads(done.stdout)
    time.sleep(1)
    return None


def describe(samples: list[Any]) -> str:
    def thousands(name: str) -> int:
        return round(fmean(it["total"][name] for it in samples) / 1000)

    waits: Counter[str] = Counter()
    for one in samples:
        waits.update(
            {it["wait"]: it["fraction"] * 100 / len(samples) for it in one["waits"]}
        )
    longest = ",".join(f"{name[:8]}{share:.0f}" for name, share in waits.most_common(2))
    disks = [it["work"] for one in samples for it in one["disks"] if it.get("work")]
    written = sum(it["bytes_written"] for it in disks) / len(samples) / 1e6
    slowest = max((it["mean_ms"] or 0 for it in disks), default=0)
    hubs = {str(it["id"]) for one in samples for it in one["instances"] if it["is_hub"]}
    return (
        f"{thousands('commits')}k {max(it['total']['p99_ms'] or 0 for it in samples):.0f} {longest} "
        f"d{max((it['runs'] or {}).get('depth', 0) for it in samples)} "
        f"r{thousands('run_reads')}/{thousands('pages_read')} w{written:.0f}/{slowest:.0f} "
        f"h{''.join(hubs)}"
    )


def main(pattern: str, period: float) -> None:
    gaps: list[float] = []
    threading.Thread(target=note_standstills, args=[gaps], daemon=True).start()
    while True:
        began, before, samples = time.monotonic(), processor_seconds(), []
        gaps.clear()
        while time.monotonic() < began + period:
            if one := sample(pattern):
                samples.append(one)
        seconds = time.monotonic() - began
        busy, stolen = (
            (a - b) / seconds for a, b in zip(processor_seconds(), before, strict=True)
        )
        if any(it["total"]["commits"] > 1000 for it in samples):
            print(
                f"{describe(samples)} c{busy:.0f}/{stolen:.0f}/{max(gaps) * 1000:.0f}",
                flush=True,
            )


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(sys.argv[1], float(sys.argv[2]))
