#!/usr/bin/env python3
"""How long payments wait through each fault, on this machine, beside the bound that is aimed at.

    scripts/stalls.py target/release/conclave
    scripts/stalls.py target/release/conclave --rate 140000 --tuning 'standby = false' kill silence

Each case fills the hub's log, and then pays at `--rate` through its faults. A line gives the longest wait of a
survivor's client, that of any client, and how long after the fault p99 kept its limit again. The books are verified
at the end. It exits with 1 after any miss. For the loss of a site, see sites.py.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
DISK_HOSTS = ",".join(f"127.0.0.{it}" for it in range(1, 9))
FILL_SECONDS_MAX = 60


@dataclass
class Fault:
    name: str
    second: float
    victims: set[int]
    wait_ms_max: int
    calm_seconds_max: int
    note: str


class Cluster:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options, self.scratch, self.misses = options, scratch, 0
        self.results: list[Path] = []
        self.workload = f"bench --quiet {options.workload}"
        os.environ["CONCLAVE_DIR"] = str(scratch / "cluster")
        self.run(f"init --port {options.port} --disk-hosts {DISK_HOSTS} {options.layout}")
        file = scratch / "cluster/cluster.toml"
        file.write_text("\n".join([file.read_text(), "[tuning]", *options.tuning, ""]))
        self.config = tomllib.loads(file.read_text())

    def run(self, words: str) -> str:
        command = [self.options.program, *words.split()]
        done = subprocess.run(command, capture_output=True, text=True, check=False, timeout=600)
        if done.returncode:
            sys.exit(f"`{words[:60]}` failed: {(done.stdout + done.stderr)[-300:]}")
        return done.stdout

    def status(self) -> Json:
        status: Json = json.loads(self.run("status --json"))
        return status

    def url(self, role: str, instances: list[Json]) -> str:
        password = (self.scratch / "cluster/secrets/password").read_text().strip() if role == "conclave" else role
        return f"postgres://{role}:{password}@{','.join(it['sql'] for it in instances)}/conclave"

    def redo_mib(self, instance: Json) -> int:
        with suppress(OSError), urllib.request.urlopen(f"http://{instance['monitor']}/metrics", timeout=2) as page:
            used = re.search(r"^conclave_redo_used_bytes (\d+)", page.read().decode(), re.MULTILINE)
            return int(used[1]) >> 20 if used else 0
        return 0

    def pay(self, flags: str) -> tuple[subprocess.Popen[bytes], Path]:
        self.results.append(result := self.scratch / f"{len(self.results)}.json")
        words = f"{self.workload} --steps run --json {result} {flags}".split()
        return subprocess.Popen([self.options.program, *words], stdout=subprocess.DEVNULL), result

    def fill_log(self) -> None:
        """Stops early if a checkpoint keeps the log shorter."""
        deadline, before = time.monotonic() + FILL_SECONDS_MAX, -1
        while before < (used := max(map(self.redo_mib, self.config["instance"]))) < self.options.log_mib:
            if time.monotonic() > deadline:
                return
            self.pay("--connections 64 --pipeline 100 --warmup 0s --duration 2s")[0].wait()
            before = used

    def tell(self, is_met: bool, name: str, figures: str) -> None:
        self.misses += not is_met
        print("ok  " if is_met else "MISS", f"{name:8}", figures, flush=True)


class Payments:
    """One run of the bench, and the faults that are made during it."""

    def __init__(self, cluster: Cluster, seconds: float) -> None:
        options = cluster.options
        self.cluster, self.start = cluster, int(time.time()) + 2
        self.faults: list[Fault] = []
        self.bench, self.result = cluster.pay(
            f"--rate {options.rate} --connections {options.connections} --start-at {self.start} "
            f"--warmup 0s --duration {int(options.lead + seconds)}s"
        )
        self.await_second(0)

    def await_second(self, second: float) -> None:
        time.sleep(max(0.0, self.start + self.cluster.options.lead + second - time.time()))

    def note(self, name: str, victims: set[int], bounds: tuple[int, int], note: str = "") -> None:
        victims = victims.union(*(it.victims for it in self.faults))
        self.faults.append(Fault(name, int(4 * (time.time() - self.start)) / 4, victims, *bounds, note))

    def aim_at_hub(self, name: str, bounds: tuple[int, int]) -> Json:
        status = self.cluster.status()
        home = next(it for it in status["homes"] if it["is_hub"])
        log = self.cluster.redo_mib(self.cluster.config["instance"][home["instance"] - 1])
        self.note(name, {home["instance"]}, bounds, f"log {log} MiB, {'a' if home['standby'] else 'no'} standby")
        hub: Json = status["instances"][home["instance"] - 1]
        return hub

    def judge(self) -> None:
        self.bench.wait()
        told = self.cluster.run(f"bench --merge {self.result} --phases {','.join(str(it.second) for it in self.faults)}")
        for fault, line in zip(self.faults, re.findall("^from.*", told, re.MULTILINE)[1:], strict=True):
            waits = re.search(r"longest (\d+) ms(?:, or (\d+) ms without \{(.*)\})?", line)
            assert waits, line
            # One that has refused a request is a survivor all the same.
            are_apart = waits[2] and set(map(int, waits[3].split(","))) <= fault.victims
            longest = int(waits[2] if are_apart else waits[1])
            back = re.search(r"back ([\d.]+) s", line)
            calm = longest / 1000 + float(back[1]) if back else 0 if "kept" in line else float("inf")
            is_met = longest <= fault.wait_ms_max and calm <= fault.calm_seconds_max
            self.cluster.tell(is_met, fault.name, f"{longest} ms, any {waits[1]}, p99 {calm:.1f} s; {fault.note}")


@contextmanager
def payments(cluster: Cluster, seconds: float) -> Iterator[Payments]:
    cluster.fill_log()
    yield (run := Payments(cluster, seconds))
    run.judge()


def kill(cluster: Cluster) -> None:
    gap = cluster.options.gap
    with payments(cluster, gap + 9) as run:
        os.kill(run.aim_at_hub("kill", (500, 5))["pid"], signal.SIGKILL)
        time.sleep(gap)
        os.kill(run.aim_at_hub("heir", (500, 5))["pid"], signal.SIGKILL)
        if gap < 5:
            # Too soon to tell when p99 was back.
            first, second = run.faults
            run.faults = [Fault("both", first.second, second.victims, 500, 5, f"{first.note}; {second.note}")]
        run.await_second(gap + 6)
        run.note("rejoin", set(), (100, 5))
        cluster.run("up --detach")


def silence(cluster: Cluster) -> None:
    """The hub's machine has the first host's disks, and so a vote."""
    beside = {it["id"] for it in cluster.config["disk"] if it["failure_group"] == 1}
    disks = [it for it in cluster.status()["disks"] if it["id"] in beside]
    with payments(cluster, 10) as run:
        machine = [run.aim_at_hub("silence", (1000, 10)), *disks]
        for process in machine:
            os.kill(process["pid"], signal.SIGSTOP)
        try:
            run.bench.wait()
        finally:
            for process in machine:
                os.kill(process["pid"], signal.SIGCONT)


def drain(cluster: Cluster) -> None:
    with payments(cluster, 7) as run:
        cluster.run(f"instances restart {run.aim_at_hub('drain', (100, 7))['id']}")
        if run.bench.poll() is not None:
            run.faults[-1].note += "; it outlasted the payments"


def power(cluster: Cluster) -> None:
    """A kill of every process stands for it. The kernel's cache is kept, which a real one would lose."""
    cluster.fill_log()
    status, log = cluster.status(), max(map(cluster.redo_mib, cluster.config["instance"]))
    run = Payments(cluster, 7)
    for process in status["instances"] + status["disks"]:
        os.kill(process["pid"], signal.SIGKILL)
    time.sleep(1)
    started = time.time() - run.start
    cluster.run("up --detach")
    run.bench.wait()
    timeline = json.loads(run.result.read_text())["run"]["timeline"]
    flowing = (it["second"] - started for it in timeline if it["settled_per_second"] >= cluster.options.rate / 10)
    seconds = next((it for it in flowing if it > 0), float("inf"))
    cluster.tell(seconds <= 3, "power", f"payments flowed {seconds:.1f} s after the start; log {log} MiB")


def overload(cluster: Cluster) -> None:
    grant = "CREATE ROLE quiet LOGIN PASSWORD 'quiet'; GRANT ALL ON ALL TABLES IN SCHEMA public TO quiet"
    instances, crowd = cluster.config["instance"], f"--connections {cluster.options.connections} --warmup 1s"
    subprocess.run(["psql", "-qc", grant, cluster.url("conclave", instances)], check=True)

    def outcome(bench: subprocess.Popen[bytes], result: Path) -> Any:
        bench.wait()
        return json.loads(result.read_text())["run"]

    cluster.fill_log()
    highest = outcome(*cluster.pay(f"{crowd} --pipeline 3 --duration 3s"))["settled_per_second"]
    together = f"--duration 3s --start-at {int(time.time()) + 2}"
    flood = cluster.pay(f"{crowd} --rate {3 * int(highest)} --pipeline 3 {together}")
    trickle = cluster.pay(f"--rate 200 --connections 32 --warmup 1s --url {cluster.url('quiet', instances)} {together}")
    share, p99 = outcome(*flood)["settled_per_second"] / highest, outcome(*trickle)["latency"]["p99_ms"]
    figures = f"{share:.0%} of {highest:.0f} a second; a quiet role's p99 {p99:.0f} ms"
    cluster.tell(share >= 0.9 and p99 < 50, "overload", figures)


CASES: dict[str, Callable[[Cluster], None]] = {it.__name__: it for it in (overload, kill, drain, power, silence)}


def measure(cluster: Cluster) -> None:
    cluster.run("up --detach")
    cluster.run(f"{cluster.workload} --steps load")
    for case in cluster.options.cases or CASES:
        cluster.run("up --detach")
        CASES[case](cluster)
    evictions = (it for it in cluster.status()["history"] if it["evicts"] and it["detection_ms"])
    steps = ("+".join(f"{it[f'{step}_ms'] or 0:.0f}" for step in ("detection", "fencing", "recovery")) for it in evictions)
    print("detection+fencing+recovery:", *steps, flush=True)
    files = " ".join(map(str, cluster.results))
    print(cluster.run(f"{cluster.workload} --steps verify --acknowledged {files}").splitlines()[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}; by default all")
    parser.add_argument("--layout", default="--instances 8 --disks 24", help="flags of `conclave init`")
    parser.add_argument("--workload", default="--case customers", help="flags of `conclave bench`")
    parser.add_argument("--tuning", action="append", default=[], help="a line of the table `[tuning]`")
    parser.add_argument("--log-mib", type=int, default=600, help="how full the log is to be")
    parser.add_argument("--lead", type=float, default=4, help="the seconds of payments before a case's first fault")
    parser.add_argument("--gap", type=float, default=1, help="the seconds between the hub's death and its heir's")
    parser.add_argument("--logs", help="where to keep the processes' logs and the bench's results")
    for name, default in {"rate": 40_000, "connections": 3000, "port": 17000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_intermixed_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("cut off"))
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as scratch:
        cluster = Cluster(options, Path(scratch))
        try:
            measure(cluster)
        finally:
            # A clean stop would first write out the caches, to disks that are about to be deleted.
            for pid in filter(None, (it.get("pid") for it in cluster.status()["instances"])):
                os.kill(pid, signal.SIGKILL)
            cluster.run("down")
            if options.logs:
                shutil.copytree(Path(scratch, "cluster/logs"), options.logs, dirs_exist_ok=True)
                for result in filter(Path.exists, cluster.results):
                    shutil.copy(result, options.logs)
    sys.exit(cluster.misses > 0)


if __name__ == "__main__":
    main()
