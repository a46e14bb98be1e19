#!/usr/bin/env python3
"""Payments on a long history, second by second beside what the device does.

    scripts/sustained.py target/release/conclave --history 100000000 --rate 200000 --seconds 600

It makes a fresh cluster under --scratch, loads it, pays, and prints a line for each --period, and then the sums.
The device's figures are the kernel's, and cover everything on that device.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any

HEADING = (
    "s k/s p99 max | device: MB/s kIO/s queue ms/IO flush-ms discard-MB"
    " | MB/s: all pages runs | log-MB depth cores | longest waits"
)


class Cluster:
    def __init__(self, options: argparse.Namespace, home: Path) -> None:
        self.options, self.home = options, home
        device = os.stat(home).st_dev
        self.device = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def command(self, words: str) -> list[str]:
        return [self.options.program, "--dir", str(self.home / "data"), *words.split()]

    def run(self, words: str) -> str:
        done = subprocess.run(
            self.command(words),
            capture_output=True,
            text=True,
            timeout=900,
            check=False,
        )
        if done.returncode:
            raise SystemExit(
                f"`{words}` failed: {done.stdout[-400:]}{done.stderr[-400:]}"
            )
        return done.stdout

    def status(self) -> Any:
        return json.loads(self.run("status --json"))

    def start(self) -> None:
        self.run(f"init {self.options.init}")
        with open(self.home / "data/cluster.toml", "a") as config:
            config.write("\n[tuning]\n" + "\n".join(self.options.tuning) + "\n")
        self.run("up --detach")

    def stop(self) -> None:
        """A clean stop would first write out the caches."""
        with contextlib.suppress(SystemExit):
            for instance in self.status()["instances"]:
                if instance.get("pid"):
                    os.kill(instance["pid"], signal.SIGKILL)
        subprocess.run(
            self.command("down"), capture_output=True, timeout=120, check=False
        )

    def kill(self) -> None:
        status = self.status()
        hub = next(it for it in status["homes"] if it["is_hub"])
        doomed = {
            "hub": [hub["instance"]],
            "hub-and-spare": [hub["instance"], hub["standby"]],
        }.get(self.options.kill)
        redo = sum(it["activity"]["pages"]["redo_bytes"] for it in status["instances"])
        for instance in status["instances"]:
            if doomed is None or instance["id"] in doomed:
                os.kill(instance["pid"], signal.SIGKILL)
        began = time.time()
        if doomed is None:
            time.sleep(0.2)
            self.run("up --detach")
        print(
            f"killed {doomed or 'all'} with {redo / 1e6:.0f} MB of redo; done in {time.time() - began:.1f} s"
        )

    def counts(self) -> dict[str, float]:
        status, counts = self.status(), Counter[str]()
        for instance in status["instances"]:
            if activity := instance.get("activity"):
                for part in (
                    activity["pages"],
                    activity["transactions"],
                    activity["runs"]["store"],
                ):
                    counts.update(
                        {name: it for name, it in part.items() if type(it) is int}
                    )
        for disk in status["disks"]:
            counts.update(
                {
                    f"disk_{name}": it
                    for name, it in (disk.get("counters") or {}).items()
                }
            )
        ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
        fields = self.device.read_text().split() if self.device.exists() else ["0"] * 17
        return {
            **counts,
            **{f"device{at}": int(it) for at, it in enumerate(fields)},
            "depth": (status.get("runs") or {}).get("depth", 0),
            "busy": (sum(ticks[:3]) + sum(ticks[5:7])) / 100,
            "epoch": status["epoch"],
            "time": time.time(),
        }


def note_kernel_waits(
    pids: list[int], stacks: Counter[str], done: threading.Event
) -> None:
    """Where the disk servers' threads wait in the kernel."""
    while not done.wait(0.5):
        for task in (
            task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*")
        ):
            with contextlib.suppress(OSError):
                if (task / "stat").read_text().rsplit(") ", 1)[1][0] == "D":
                    frames = re.findall(r"\] (\w+)", (task / "stack").read_text())
                    stacks["<".join(frames[:3])] += 1


def shares(tops: list[Any], most: int) -> str:
    waits = Counter[str]()
    for top in tops:
        waits.update(
            {
                it["wait"]: it["ms_per_request"] * top["total"]["requests"]
                for it in top["waits"]
            }
        )
    return " ".join(
        f"{name} {it / (waits.total() or 1):.0%}"
        for name, it in waits.most_common(most)
    )


def describe(
    before: dict[str, float], after: dict[str, float], points: list[Any]
) -> str:
    rate = {
        name: (it - before.get(name, 0)) / (after["time"] - before["time"])
        for name, it in after.items()
    }
    ios = rate["device0"] + rate["device4"]
    p99, longest = (
        max((it[name] for it in points), default=0) for name in ("p99_ms", "max_ms")
    )
    return (
        f"{rate['commits'] / 1e3:.0f} {p99:.0f} {longest:.0f}"
        f"|{rate['device6'] * 512 / 1e6:.0f} {ios / 1e3:.0f} {rate['device10'] / 1e3:.0f}"
        f" {(rate['device3'] + rate['device7']) / (ios or 1):.1f} {rate['device16'] / (rate['device15'] or 1):.1f}"
        f" {rate['device13'] * 512 / 1e6:.0f}"
        f"|{rate['disk_bytes_written'] / 1e6:.0f} {rate['pages_written'] * 8192 / 1e6:.0f} {rate['written_bytes'] * 2 / 1e6:.0f}"
        f"|{after['redo_bytes'] / 1e6:.0f} {after['depth']:.0f} {rate['busy']:.0f}"
    )


def pay(cluster: Cluster, rate: int, seconds: int, results: Path) -> None:
    options, start, samples = cluster.options, int(time.time()) + 3, []
    words = f"bench --steps run --quiet --json {results} {options.bench} --history {options.history}"
    words += f" --warmup 3s --duration {seconds}s --start-at {start}" + (
        f" --rate {rate}" if rate else ""
    )
    stacks, done = Counter[str](), threading.Event()
    pids = [it["pid"] for it in cluster.status()["disks"]]
    threading.Thread(
        target=note_kernel_waits, args=(pids, stacks, done), daemon=True
    ).start()
    with (
        subprocess.Popen(cluster.command(words), stdout=subprocess.DEVNULL),
        tempfile.TemporaryFile("w+") as lines,
    ):
        time.sleep(start + 3 - time.time())
        with subprocess.Popen(
            cluster.command(f"top --json --count {seconds}"), stdout=lines
        ) as top:
            for second in range(0, seconds + 1, options.period):
                time.sleep(max(0, start + 3 + min(second, seconds - 0.2) - time.time()))
                samples.append(cluster.counts())
            top.kill()
        done.set()
        lines.seek(0)
        tops = [json.loads(it) for it in lines if it.endswith("\n")]
    run = json.loads(results.read_text())["run"]
    for before, after in pairwise(samples):
        since, until = before["time"], after["time"]
        points = [
            it for it in run["timeline"] if since < start + 3 + it["second"] <= until
        ]
        waits = shares(
            [it for it in tops if since < it["unix_ms"] / 1e3 - 0.5 <= until], 2
        )
        print(
            f"{until - start - 3:.0f} {describe(before, after, points)}|"
            + re.sub(r"(\w{4})\w* (\d+)%", r"\1\2", waits)
        )
    each = {
        name: (it - samples[0].get(name, 0))
        / (samples[-1]["commits"] - samples[0]["commits"])
        for name, it in samples[-1].items()
    }
    print(f"all {describe(samples[0], samples[-1], run['timeline'])}|{shares(tops, 7)}")
    print(
        f"offered {rate}, settled {run['settled_per_second']:.0f};",
        "p50 {p50_ms:.1f} p99 {p99_ms:.1f} max {max_ms:.0f};".format(**run["latency"]),
        f"stall {run['longest_stall_ms']} ms; each: {each['busy'] * 1e6:.0f} µs, {each['disk_bytes_written']:.0f} B",
        f"(device {each['device6'] * 512:.0f}, pages {each['pages_written'] * 8192:.0f}, runs {each['written_bytes'] * 2:.0f}),",
        f"read {each['disk_bytes_read']:.0f} B;",
        f"log writes a second {each['redo_writes'] / each['time']:.0f}; epochs {samples[-1]['epoch'] - samples[0]['epoch']:.0f}",
    )
    requests = sum(it["total"]["requests"] for it in tops) or 1
    inside = (
        sum(
            wait["ms_per_request"] * it["total"]["requests"]
            for it in tops
            for wait in it["waits"]
        )
        / requests
    )
    points = [it for it in run["timeline"] if it["second"] > 0]
    kept = sum(it["p99_ms"] <= 25 and it["settled"] > 0 for it in points) / len(points)
    print(
        f"inside the instances {inside:.1f} ms; p99 was within 25 ms for {kept:.0%} of the time"
    )
    print(
        "kernel:",
        "; ".join(f"{count} {stack}" for stack, count in stacks.most_common(4)),
    )


def pay_through_a_kill(cluster: Cluster, rate: int, results: Path) -> None:
    words = f"bench --steps run --quiet --json {results} {cluster.options.bench} --history {cluster.options.history}"
    with subprocess.Popen(
        cluster.command(f"{words} --rate {rate} --warmup 0s --duration 15s"),
        stdout=subprocess.DEVNULL,
    ):
        time.sleep(4)
        cluster.kill()
    run = json.loads(results.read_text())["run"]
    print(
        f"stall {run['longest_stall_ms']} ms; longest wait {run['latency']['max_ms']:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("--scratch", default="/var/tmp")
    parser.add_argument("--init", default="--instances 8 --disks 24 --cache 4GiB")
    parser.add_argument(
        "--tuning", action="append", default=[], help="a line of [tuning]"
    )
    parser.add_argument(
        "--bench", default="--case customers --accounts 10000000 --connections 3000"
    )
    parser.add_argument("--history", type=int, default=100_000_000)
    parser.add_argument(
        "--rate",
        type=int,
        nargs="+",
        default=[200_000],
        help="each in turn; 0 is flat out",
    )
    parser.add_argument(
        "--seconds", type=int, nargs="+", default=[120], help="for each rate"
    )
    parser.add_argument("--period", type=int, default=1)
    parser.add_argument(
        "--kill",
        choices=["hub", "hub-and-spare", "all"],
        help="afterwards, at 40,000 a second",
    )
    parser.add_argument("--verify", action="store_true")
    options = parser.parse_args()
    home = Path(tempfile.mkdtemp(dir=options.scratch))
    cluster, work = (
        Cluster(options, home),
        f"bench --quiet {options.bench} --history {options.history}",
    )
    try:
        cluster.start()
        began = time.time()
        cluster.run(f"{work} --steps load")
        print(f"loaded in {time.time() - began:.0f} s\n{HEADING}")
        results = [home / f"run{at}.json" for at in range(len(options.rate))]
        for rate, seconds, path in zip(
            options.rate, options.seconds, results, strict=True
        ):
            pay(cluster, rate, seconds, path)
        if options.kill:
            results.append(home / "kill.json")
            pay_through_a_kill(cluster, 40_000, results[-1])
        logs = "".join(it.read_text() for it in (home / "data/logs").glob("instance*"))
        warnings = Counter(
            re.sub(r"\d+", "#", it)[:90]
            for it in re.findall(r"(?:WARN|ERROR) \S+ (.*)", logs)
        )
        print(
            "throttled:", dict(Counter(re.findall(r"is throttled.* limit=(\w+)", logs)))
        )
        print(
            "warnings:",
            "; ".join(f"{count} {text}" for text, count in warnings.most_common(5)),
        )
        if options.verify:
            said = cluster.run(
                f"{work} --steps verify --acknowledged {' '.join(map(str, results))}"
            )
            print("verified" if "verified:" in said else said)
    finally:
        cluster.stop()
        shutil.rmtree(home)


if __name__ == "__main__":
    main()
