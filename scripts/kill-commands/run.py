#!/usr/bin/env python3
"""Kills each command that changes a cluster at one step after another, runs it again, and checks the cluster.

Usage: run.py PROGRAM [GROUP...]. It uses the default ports, so give each run a network namespace.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

SMALL = "--instances 2 --cache 128MiB --redo 16MiB --disk-size 1GiB"
PATIENCE_SECONDS = 180
FIXTURES = Path(__file__).resolve().parents[2] / "testing" / "fixtures"
# Most late steps only poll, so they are tried less and less densely.
DENSE_STEPS = 20


class Trial:
    """One pass through a group's commands, each of which is killed at the same step."""

    def __init__(self, program: Path, step: int) -> None:
        self.program, self.step, self.kills = program, step, 0

    def words(self, command: str, cluster: str) -> list[str]:
        return [str(self.program), "--dir", cluster, *command.split()]

    def attempt(self, command: str, cluster: str, **environment: str) -> tuple[int, str]:
        with tempfile.TemporaryFile("w+") as output:
            words, variables = self.words(command, cluster), os.environ | environment
            status = subprocess.call(words, env=variables, stdout=output, stderr=output, timeout=PATIENCE_SECONDS)
            output.seek(0)
            return status, output.read()

    def run(self, command: str, cluster: str = "a", done: str | None = None) -> str:
        """It may fail only with words that match `done`, which say that nothing was left to do."""
        status, said = self.attempt(command, cluster)
        assert status == 0 or (done and re.search(done, said)), f"step {self.step}: `{command}` gave {status}: {said}"
        return said

    def interrupt(self, command: str, cluster: str = "a", done: str | None = None) -> None:
        shim = str(Path("steps.so").resolve())
        status, said = self.attempt(command, cluster, LD_PRELOAD=shim, KILL_AT_STEP=str(self.step))
        assert status in (0, -signal.SIGKILL), f"before step {self.step}: `{command}` gave {status}: {said}"
        if status != 0:
            self.kills += 1
            self.run(command, cluster, done)

    def sql(self, statement: str, cluster: str) -> str:
        script = self.run("env", cluster) + '\npsql -XAtqc "$0"'
        return subprocess.check_output(["sh", "-c", script, statement], text=True, timeout=PATIENCE_SECONDS).strip()

    def fill(self) -> None:
        self.sql("CREATE TABLE paid AS SELECT n FROM generate_series(1, 1000) n", "a")

    def start(self, options: str = "") -> None:
        if not Path("a").exists():
            self.run(f"up --detach {SMALL} {options}")
            self.fill()

    def verify(self, cluster: str = "a") -> None:
        total = self.sql("UPDATE paid SET n = n; SELECT sum(n) FROM paid", cluster)
        assert total == "500500", f"step {self.step}: the sum is {total}"
        self.run("check", cluster)
        self.await_status("All is well", cluster)

    def await_status(self, pattern: str, cluster: str = "a") -> str:
        """Returns the words that match."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not (found := re.search(pattern, status := self.run("status", cluster))):
            assert time.monotonic() < deadline, f"step {self.step}: {status}"
            time.sleep(0.5)
        return found[0]

    def remove(self, cluster: str) -> None:
        self.attempt("down", cluster)
        shutil.rmtree(cluster, ignore_errors=True)

    @contextmanager
    def running(self, commands: list[str], cluster: str) -> Iterator[None]:
        quiet = subprocess.DEVNULL
        processes = [subprocess.Popen(self.words(it, cluster), stdout=quiet, stderr=quiet) for it in commands]
        try:
            yield
        finally:
            for process in processes:
                process.kill()
                process.wait()

    @contextmanager
    def blank_disks(self) -> Iterator[None]:
        self.run(f"init {SMALL} --port 6433", "b")
        with self.running([f"disk {disk}" for disk in range(1, 7)], "b"):
            time.sleep(1)
            yield


def making(trial: Trial) -> None:
    trial.interrupt(f"init {SMALL}", done="already")
    trial.interrupt("up --detach")
    trial.fill()
    trial.interrupt("down")
    trial.interrupt("up --detach")
    trial.verify()
    trial.remove("a")


def instances(trial: Trial) -> None:
    trial.start()
    for command in ["add 3", "restart 2", "remove 3"]:
        trial.interrupt(f"instances {command}")
    trial.verify()


def disks(trial: Trial) -> None:
    trial.start()
    for command in ["add 7", "replace 1 --with 8", "remove 2", "rebalance"]:
        trial.interrupt(f"disks {command}")
    trial.verify()
    trial.remove("a")


def secrets(trial: Trial) -> None:
    trial.start("--tls on")
    trial.interrupt("secrets renew")
    trial.interrupt("secrets add-key", done="two keys")
    trial.interrupt("secrets retire-key", done="only one")
    trial.interrupt("secrets password")
    trial.run("instances restart 2")
    trial.verify()


def files(trial: Trial) -> None:
    trial.start()
    trial.interrupt("fs create file 16MiB", done="exists")
    for command in ["fs extend file 64MiB", "fs truncate file 1MiB", "check --repair"]:
        trial.interrupt(command)
    trial.interrupt("fs rm file", done="no file")
    trial.verify()


def backups(trial: Trial) -> None:
    trial.start()
    trial.interrupt("backup backups --keep 2")
    trial.interrupt("backups backups --keep 1")
    with trial.blank_disks():
        trial.interrupt("restore backups", "b", done="already")
    trial.run("up --detach", "b")
    trial.verify("b")
    trial.remove("b")


def standby(trial: Trial) -> None:
    trial.start()
    with trial.blank_disks():
        trial.interrupt(f"standby create seed{trial.step} --peer a", "b", done="already")
    trial.run("up --detach", "b")
    with trial.running(["standby follow --peer a"], "b"):
        time.sleep(3)
        trial.interrupt("standby switchover --peer a", "b", done="already")
        trial.verify("b")
    trial.remove("b")
    trial.interrupt("standby promote --accept-loss", done="already")
    trial.verify()
    trial.remove("a")


def forgetting(trial: Trial) -> None:
    trial.start()
    with trial.blank_disks():
        trial.run(f"standby create seed{trial.step} --peer a", "b")
    trial.remove("b")
    with trial.running([f"archive archive{trial.step}"], "a"):
        trial.await_status(f"archive{trial.step}#")
    name = trial.await_status(r"(?<=standby cluster )\d+")
    trial.interrupt(f"standby forget {name}", done="no standby")
    trial.interrupt(f"archive archive{trial.step} --forget", done="no archive")
    status = trial.run("status")
    assert not re.search("The archive|standby cluster", status), f"step {trial.step}: {status}"
    trial.verify()


def sites(trial: Trial) -> None:
    trial.start("--disk-sites 1,2 --instance-sites 1,2")
    with_sites = Path("a/cluster.toml").read_text()
    trial.interrupt("sites clear")
    Path("a/cluster.toml").write_text(with_sites)
    trial.interrupt("sites apply")
    trial.await_status("The loss of site 1")
    trial.run("check")
    trial.run("down")
    with trial.running([f"disk {disk}" for disk in (2, 4, 6)], "a"):
        time.sleep(1)
        _, said = trial.attempt("sites open", "a")
        flag = re.search(r"--give-up-missing-disks [\d:,]*\d", said)
        assert flag, said
        trial.interrupt(f"sites open {flag[0]}", done="already")
        with trial.running(["instance 1", "instance 2"], "a"):
            trial.await_status("2 of 2 instances serve")
            assert trial.sql("SELECT sum(n) FROM paid", "a") == "500500", f"step {trial.step}: rows are missing"
    trial.remove("a")


def upgrades(trial: Trial) -> None:
    for release, needs_a_stop in [("20d960c", True), ("0.2.0", True), ("0.4.0", False)]:
        subprocess.run(["tar", "--zstd", "-xf", FIXTURES / release / "killed.tar.zst"], check=True)
        Path("cluster").rename("a")
        if needs_a_stop:
            trial.interrupt("upgrade")
        trial.run("up --detach")
        trial.interrupt("upgrade finalize")
        trial.fill()
        trial.verify()
        trial.remove("a")


GROUPS = [making, instances, disks, secrets, files, backups, standby, forgetting, sites, upgrades]


def try_every_step(program: Path, group: Callable[[Trial], None]) -> None:
    trial, kills = Trial(program, 1), 0
    try:
        while True:
            group(trial)
            if trial.kills == 0:
                break
            trial, kills = Trial(program, trial.step + 1 + trial.step // DENSE_STEPS), kills + trial.kills
    finally:
        trial.remove("a")
        trial.remove("b")
    assert kills > 0, "no command was killed"
    print(f"{group.__name__}: {kills} kills, up to step {trial.step}")


def main() -> None:
    program, source = Path(sys.argv[1]).resolve(), Path(__file__).resolve().with_name("steps.c")
    by_name = {group.__name__: group for group in GROUPS}
    for name in sys.argv[2:] or by_name:
        with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
            os.chdir(scratch)
            subprocess.run(["cc", "-shared", "-fPIC", "-fno-builtin", "-o", "steps.so", source], check=True)
            try_every_step(program, by_name[name])


if __name__ == "__main__":
    main()
