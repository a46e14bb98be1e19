#!/usr/bin/env python3
"""What homes gain and cost, on fresh clusters of this machine. The books are verified after each run.

    scripts/homes.py scaling BINARY    flat out, on 2 and on 8 instances, in turn
    scripts/homes.py start BINARY      the same from a sudden start, with one hub and with homes
    scripts/homes.py once BINARY       one run, and its rate in each second
    scripts/homes.py kill BINARY       the waits of each ledger, or of each eight tenants, when a home is killed,
    scripts/homes.py pause BINARY      or is paused for 5 s,
    scripts/homes.py overload BINARY   or while one is driven flat out
    scripts/homes.py idle BINARY --instances 32 --cores 0    how soon a cluster forms, and what it takes while idle

The load is eight ledgers, or with `--case tenants --traffic '--crossing 3'` tenants in shared tables.
Each instance is pinned to cores of its own. The disk servers and the clients have the rest.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

LEDGERS = 8
TENANTS = 64
SETTLING_SECONDS_MAX = 30


class Cluster:
    def __init__(self, flags: argparse.Namespace, scratch: Path) -> None:
        self.flags, self.scratch = flags, scratch
        self.children: list[subprocess.Popen[bytes]] = []
        self.instances: dict[int, subprocess.Popen[bytes]] = {}
        self.cores = sorted(os.sched_getaffinity(0))
        self.other_cores = self.cores[flags.instances * flags.cores :]
        if not self.other_cores:
            raise SystemExit("the instances would take every core: lower --instances or --cores")

    def command(self, words: str) -> list[str]:
        return [self.flags.binary, *words.split(), "--dir", str(self.scratch / "cluster")]

    def ask(self, words: str) -> str:
        return subprocess.run(self.command(words), check=True, stdout=subprocess.PIPE, text=True).stdout

    def status(self) -> Any:
        return json.loads(self.ask("status --json"))

    def spawn(self, name: str, words: str, cores: list[int] | None = None) -> subprocess.Popen[bytes]:
        pinned = ["taskset", "-c", ",".join(map(str, cores or self.other_cores))]
        with (self.scratch / f"{name}.log").open("w") as log:
            self.children.append(subprocess.Popen(pinned + self.command(words), stdout=log, stderr=log))
        return self.children[-1]

    def start(self, instances: int, has_homes: bool) -> float:
        """Returns how long the instances took to serve."""
        self.ask(f"init --instances {instances} --disks {self.flags.disks} --port {self.flags.port} {self.flags.init}")
        with (self.scratch / "cluster/cluster.toml").open("a") as config:
            print("\n[tuning]", self.flags.tuning, "" if has_homes else "split_rate = 0", sep="\n", file=config)
        for disk in range(1, self.flags.disks + 1):
            self.spawn(f"disk{disk}", f"disk {disk}")
        wait_until("the disks answer", 30, lambda: not any(it["unreachable"] for it in self.status()["disks"]))
        self.ask("format")
        began, each = time.monotonic(), self.flags.cores
        for n in range(1, instances + 1):
            own = self.cores[(n - 1) * each : n * each]
            self.instances[n] = self.spawn(f"instance{n}", f"instance {n} --threads {each or self.flags.instance_threads}", own)
        wait_until("all serve", 60, lambda: all(it["state"] == "serving" for it in self.status()["instances"]))
        return time.monotonic() - began

    def bench(self, name: str, words: str) -> Callable[[], Any]:
        """Starts a bench, and returns what waits for its results."""
        results = self.scratch / f"{name}.json"
        child = self.spawn(name, f"bench --case {self.flags.case} --accounts {self.flags.accounts} --json {results} {words}")

        def finish() -> Any:
            if child.wait() != 0:
                raise SystemExit((self.scratch / f"{name}.log").read_text())
            return json.loads(results.read_text())["run"]

        return finish

    def flat_out(self, name: str, warmup: int, words: str = "") -> Callable[[], Any]:
        return self.bench(name, f"--steps run --warmup {warmup}s --duration {self.flags.seconds}s {self.flags.traffic} {words}")

    def await_map(self) -> float:
        count = min(LEDGERS if self.flags.case == "ledgers" else TENANTS, len(self.instances))
        return wait_until("the map settles", SETTLING_SECONDS_MAX, lambda: len(self.status()["homes"]) == count)

    def url_without(self, instance: int) -> str:
        names = dict(it.split("=", 1) for it in self.ask("env").split()[1:])
        hosts = ",".join(it["sql"] for it in self.status()["instances"] if it["id"] != instance)
        return f"postgres://{names['PGUSER']}:{names['PGPASSWORD']}@{hosts}/{names['PGDATABASE']}"

    def processor_seconds(self) -> float:
        fields = (Path(f"/proc/{it.pid}/stat").read_text().rsplit(") ", 1)[1].split() for it in self.children)
        return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def wait_until(what: str, seconds: float, condition: Callable[[], bool]) -> float:
    began = time.monotonic()
    while not condition():
        if time.monotonic() - began > seconds:
            raise SystemExit(f"it took over {seconds} s until {what}")
        time.sleep(0.5)
    return time.monotonic() - began


@contextlib.contextmanager
def fresh(flags: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(dir=flags.scratch) as scratch:
        cluster = Cluster(flags, Path(scratch))
        try:
            yield cluster
        finally:
            for child in cluster.children:
                child.kill()
            for child in cluster.children:
                child.wait()
            for log in Path(scratch).glob("*.log") if flags.logs else []:
                (flags.logs / log.name).write_bytes(log.read_bytes())


@contextlib.contextmanager
def loaded(flags: argparse.Namespace, instances: int, has_homes: bool = True) -> Iterator[Cluster]:
    with fresh(flags) as cluster:
        cluster.start(instances, has_homes)
        cluster.bench("load", "--steps load")()
        yield cluster
        cluster.bench("verify", f"--steps verify --acknowledged {' '.join(map(str, cluster.scratch.glob('*.json')))}")()


def show(name: str, run: Any, remark: str = "") -> float:
    waits = "p99 {p99_ms:.1f}, p99.9 {p999_ms:.1f}, longest {max_ms:.1f} ms".format(**run["latency"])
    print(f"{name:<14}{run['settled_per_second']:>10,.0f} a second, {waits}{remark}", flush=True)
    return float(run["settled_per_second"])


def show_ratio(rates: list[float]) -> None:
    """They are of two kinds, in turn."""
    print(f"ratio of the medians: {statistics.median(rates[1::2]) / statistics.median(rates[::2]):.2f}")


def scaling(flags: argparse.Namespace) -> None:
    rates = []
    for instances in [2, flags.instances] * flags.rounds:
        with loaded(flags, instances) as cluster:
            finish = cluster.flat_out("run", warmup=4 + 2 * min(instances, LEDGERS))
            remark = f"; the map settled in {cluster.await_map():.0f} s"
            rates.append(show(f"{instances} instances", finish(), remark))
    show_ratio(rates)


def start(flags: argparse.Namespace) -> None:
    rates = []
    for has_homes in [False, True] * flags.rounds:
        with loaded(flags, flags.instances, has_homes) as cluster:
            run = cluster.flat_out("run", warmup=0)()
            quarters = [it["settled"] for it in run["timeline"]]
            worst = min(sum(quarters[first : first + 4]) for first in range(len(quarters) - 3))
            rates.append(show("homes" if has_homes else "one hub", run, f"; {worst:,} in the worst second"))
    show_ratio(rates)


def once(flags: argparse.Namespace) -> None:
    with loaded(flags, flags.instances) as cluster:
        run = cluster.flat_out("run", flags.warmup)()
        quarters = [it["settled"] for it in run["timeline"]]
        seconds = " ".join(f"{sum(quarters[first : first + 4]) / 1000:.0f}" for first in range(0, len(quarters) - 3, 4))
        homes = cluster.status()["homes"]
        reasons = {group["restraint"] for home in homes for group in home["groups"]} - {None}
        show(f"{len(homes)} of {flags.instances} homes", run, f"; in thousands {seconds} {' '.join(reasons)}")


def disturb(flags: argparse.Namespace) -> None:
    """Each ledger, or each eight tenants, has connections of its own, and none leads to the instance that is disturbed."""
    with loaded(flags, flags.instances) as cluster:
        evenly = f"--only 1-{LEDGERS if flags.case == 'ledgers' else TENANTS}"
        cluster.bench("warm", f"--steps run --rate {flags.rate * LEDGERS} --connections 800 --duration 20s {evenly}")()
        cluster.await_map()
        home = cluster.status()["homes"][1]
        each = 1 if flags.case == "ledgers" else TENANTS // LEDGERS
        ledger = int(home["groups"][0]["relations"][0].partition("_")[2] or 1)
        victim, url = cluster.instances[home["instance"]], cluster.url_without(home["instance"])
        steady = f"--url {url} --steps run --rate {flags.rate} --connections 210 --threads 1 --duration {flags.seconds}s"
        runs = {n: cluster.bench(f"ledger{n}", f"{steady} --only {(n - 1) * each + 1}-{n * each}") for n in range(1, LEDGERS + 1)}
        time.sleep(6)
        if flags.experiment == "overload":
            show("overload", cluster.flat_out("overload", 0, f"--url {url} --only {ledger}")())
        elif flags.experiment == "kill":
            victim.kill()
        else:
            victim.send_signal(signal.SIGSTOP)
            time.sleep(5)
            victim.send_signal(signal.SIGCONT)
        for n, finish in runs.items():
            is_there = any(f"accounts_{n}" in group["relations"] for group in home["groups"])
            show(f"ledger {n}" if each == 1 else f"tenants to {n * each}", finish(), " (its home)" if is_there else "")


def idle(flags: argparse.Namespace) -> None:
    with fresh(flags) as cluster:
        seconds = cluster.start(flags.instances, has_homes=True)
        time.sleep(11)  # A start is followed by trials of all lanes.
        before = cluster.processor_seconds()
        time.sleep(flags.seconds)
        cores = (cluster.processor_seconds() - before) / flags.seconds
        evictions = sum(it["evicts"] for it in cluster.status()["history"])
        print(f"{flags.instances} instances served after {seconds:.1f} s, with {evictions} evictions, and take {cores:.2f} cores")


def main() -> None:
    experiments = {"scaling": scaling, "start": start, "once": once, "idle": idle}
    experiments |= {"kill": disturb, "pause": disturb, "overload": disturb}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("experiment", choices=experiments)
    parser.add_argument("binary")
    parser.add_argument("--case", default="ledgers", help="of conclave bench, with any flags that go with all its steps")
    parser.add_argument("--tuning", default="", help="a line for the tuning, such as 'shed_rate = 10000'")
    parser.add_argument("--warmup", type=int, default=15, help="seconds, for one run")
    parser.add_argument("--instances", type=int, default=8)
    parser.add_argument("--cores", type=int, default=2, help="of each instance; with 0 nothing is pinned")
    parser.add_argument("--instance-threads", type=int, default=2, help="of each instance, if nothing is pinned")
    parser.add_argument("--disks", type=int, default=24)
    parser.add_argument("--accounts", type=int, default=2_000_000, help="of all ledgers together")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--rate", type=int, default=5000, help="of each ledger, beside a disturbance")
    parser.add_argument("--traffic", default="--connections 3000", help="flags of conclave bench, for going flat out")
    parser.add_argument("--init", default="", help="more flags of conclave init")
    parser.add_argument("--port", type=int, default=21000)
    parser.add_argument("--scratch", default="/var/tmp", help="where the clusters' files go")
    parser.add_argument("--logs", type=Path, help="a directory that gets the last cluster's logs")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    experiments[flags.experiment](flags)


if __name__ == "__main__":
    main()
