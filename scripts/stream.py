#!/usr/bin/env python3
"""What an archive and a standby cluster cost the main job, and how far they lag, on fresh clusters of this machine.

    scripts/stream.py BINARY [--rate 200000] [--brief]

Each round runs the payments flat out, alone and then with both, and then with both at the rate. The standby then catches up on
a backlog, takes over, and is compared. The collector's processor time is what the primary's instances take more.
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
from collections.abc import Iterator
from pathlib import Path
from typing import Any

WARMUP_SECONDS = 2


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary, self.directory = binary, directory

    def command(self, words: str) -> list[str]:
        return [self.binary, *words.split(), "--dir", str(self.directory)]

    def ask(self, words: str) -> str:
        done = subprocess.run(self.command(words), check=False, capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(f"conclave {words}: {done.stdout}{done.stderr}")
        return done.stdout

    def status(self) -> Any:
        return json.loads(self.ask("status --json"))

    def pids(self, kind: str) -> list[int]:
        return [process["pid"] for process in self.status()[kind] if "pid" in process]

    def commits(self) -> int:
        return sum(instance["activity"]["transactions"]["commits"] for instance in self.status()["instances"])

    def discard(self) -> None:
        """A clean stop would first write out the caches."""
        for file in self.directory.glob("run/instance-*.pid"):
            with contextlib.suppress(OSError, ValueError):
                os.kill(int(file.read_text()), signal.SIGKILL)
        self.ask("down")

    @contextlib.contextmanager
    def running(self, words: str) -> Iterator[subprocess.Popen[bytes]]:
        with subprocess.Popen(self.command(words), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                yield process
            finally:
                process.kill()


def processor_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def readers(primary: Cluster) -> dict[str, Any]:
    found = (primary.status()["stream"] or {"readers": {}})["readers"]
    return {"standby" if name.startswith("standby:") else "archive": reader for name, reader in found.items()}


def measure(flags: argparse.Namespace, primary: Cluster, traffic: str, others: dict[str, list[int]]) -> str:
    groups = {"primary": primary.pids("instances"), "its disks": primary.pids("disks")} | others
    result = primary.directory / "run.json"
    words = f"bench --steps run --warmup {WARMUP_SECONDS}s --duration {flags.seconds}s {traffic}"
    lags: dict[str, list[float]] = {}
    with primary.running(f"{words} --json {result}") as bench:
        time.sleep(WARMUP_SECONDS + 1)
        commits, before = primary.commits(), {name: processor_seconds(pids) for name, pids in groups.items()}
        end = time.monotonic() + flags.seconds - 1
        while time.monotonic() < end:
            asked = time.time()
            for name, reader in readers(primary).items():
                lags.setdefault(name, []).append(asked - reader["through"] / 1e6)
            time.sleep(0.13)
        payments = primary.commits() - commits
        spent = [f"{name} {(processor_seconds(pids) - before[name]) / payments * 1e6:.1f}" for name, pids in groups.items()]
        if bench.wait():
            raise SystemExit("the payments have failed")
    run = json.loads(result.read_text())["run"]
    behind = [f"; {name} behind {statistics.median(it):.2f} s, at most {max(it):.2f}" for name, it in lags.items()]
    speed = f"{run['settled_per_second']:.0f}/s, p99 {run['latency']['p99_ms']:.1f} ms"
    return f"{speed}; µs each: {', '.join(spent)}{''.join(behind)}"


def catch_up(flags: argparse.Namespace, primary: Cluster, standby: Cluster, relay: subprocess.Popen[bytes]) -> str:
    relay.send_signal(signal.SIGSTOP)
    commits, pids = primary.commits(), standby.pids("instances")
    primary.ask(f"bench --steps run --warmup 0s --duration {flags.seconds}s {flags.paced}")
    payments, before, began = primary.commits() - commits, processor_seconds(pids), time.time()
    relay.send_signal(signal.SIGCONT)
    while readers(primary)["standby"]["through"] / 1e6 < began:
        time.sleep(0.05)
    seconds, spent = time.time() - began, processor_seconds(pids) - before
    return f"It caught up on {payments} payments at {payments / seconds:.0f} a second, with {spent / payments * 1e6:.1f} µs for each."


def play(flags: argparse.Namespace, has_readers: bool) -> None:
    with contextlib.ExitStack() as stack:
        here, there = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="conclave-stream.", dir=it)))
            for it in (flags.scratch, flags.far_scratch or flags.scratch)
        )
        primary, standby = Cluster(flags.binary, here / "primary"), Cluster(flags.binary, there / "standby")
        primary.ask(f"up --detach --port {flags.port} {flags.primary}")
        stack.callback(primary.discard)
        primary.ask(f"bench --steps load {flags.bench}")
        if not has_readers:
            print("alone:", measure(flags, primary, flags.bench, {}), flush=True)
            return
        peer = f"--peer {primary.directory}"
        standby.ask(f"init --port {flags.port + 1000} {flags.standby}")
        standby.ask(f"standby create {there}/backups {peer}")
        standby.ask("up --detach")
        stack.callback(standby.discard)
        relay = stack.enter_context(standby.running(f"standby follow {peer}"))
        archiver = stack.enter_context(primary.running(f"archive {there}/backups"))
        while sum(reader["has_base"] for reader in readers(primary).values()) < 2:
            time.sleep(0.2)
        others = {"standby": standby.pids("instances"), "its own disks": standby.pids("disks"), "commands": [relay.pid, archiver.pid]}
        paced = f"--rate {flags.rate} {flags.paced}"
        print("with both:", measure(flags, primary, flags.bench, others), flush=True)
        print("at the rate:", measure(flags, primary, paced, others), flush=True)
        if flags.brief:
            return
        print(" ", catch_up(flags, primary, standby, relay), flush=True)
        with primary.running(f"bench --steps run --duration 10m {paced}"):
            time.sleep(WARMUP_SECONDS)
            print(" ", standby.ask(f"standby switchover {peer}").partition(". ")[2], end="")
        began = time.monotonic()
        print(" ", standby.ask(f"standby compare {peer}").strip(), f"That took {time.monotonic() - began:.1f} s.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--rate", type=int, default=200_000, help="payments offered each second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--primary", default="--instances 4 --disks 6 --cache 2GiB", help="flags for `init`")
    parser.add_argument("--standby", default="--instances 2 --disks 6 --cache 2GiB", help="likewise")
    parser.add_argument("--bench", default="", help="flags for loading, and for the payments that run flat out")
    parser.add_argument("--paced", default="--connections 64 --pipeline 1000", help="flags for the others")
    parser.add_argument("--brief", action="store_true", help="leave out the backlog, the switchover and the comparison")
    parser.add_argument("--port", type=int, default=21000)
    parser.add_argument("--scratch", default=os.environ.get("TMPDIR", "/var/tmp"))
    parser.add_argument("--far-scratch", help="for the standby and the archive, if they are to have another device")
    flags = parser.parse_args()
    for _ in range(flags.rounds):
        for has_readers in (False, True):
            play(flags, has_readers)


if __name__ == "__main__":
    main()
