#!/usr/bin/env python3
"""Times the loss of a site under load, on this machine.

usage: sites.py CONCLAVE [--fault power|cut] [--rate N] ...

Each instance reaches the other sites through relays, which hold every byte back for half of the round trip.
The site of the hub is lost, and later returns. The clients are all at the other, as only theirs need to go on.
"""

import argparse
import json
import multiprocessing
import os
import queue
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

STALL_MS_MAX = 10_000
Json = dict[str, Any]


def carry(source: socket.socket, target: socket.socket, delay: float) -> None:
    line: queue.Queue[tuple[float, bytes]] = queue.Queue(1024)

    def deliver() -> None:
        while (piece := line.get())[1]:
            time.sleep(max(0.0, piece[0] - time.monotonic()))
            with suppress(OSError):
                target.sendall(piece[1])
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=deliver).start()
    with suppress(OSError):
        while chunk := source.recv(1 << 16):
            line.put((time.monotonic() + delay, chunk))
    line.put((0.0, b""))


def relay(listener: socket.socket, delay: float) -> None:
    while True:
        caller, _ = listener.accept()
        try:
            callee = socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
        except OSError:
            caller.close()
            continue
        for ends in (caller, callee), (callee, caller):
            threading.Thread(target=carry, args=(*ends, delay)).start()


class Cluster:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options, self.scratch = options, scratch
        self.running: dict[tuple[str, int], subprocess.Popen[bytes]] = {}
        self.relays: list[tuple[set[int], multiprocessing.process.BaseProcess]] = []
        self.run(
            f"init --instances {options.instances} --disks {options.disks} --cache {options.cache} --redo {options.redo} "
            f"--port {options.port} --instance-sites 1,2 --disk-sites 1,2 --vote-hosts 127.0.0.1 --vote-sites 3"
        )
        self.config = tomllib.loads((scratch / "cluster/cluster.toml").read_text())

    def command(self, words: str, directory: str = "cluster") -> list[str]:
        return [self.options.program, "--dir", str(self.scratch / directory), *words.split()]

    def run(self, words: str) -> str:
        return subprocess.run(self.command(words), stdout=subprocess.PIPE, text=True, check=True).stdout

    def status(self) -> Json:
        status: Json = json.loads(self.run("status --json"))
        return status

    def divert(self, instance: Json) -> None:
        """Gives the instance a directory in which the other sites are on a loopback host of its own."""
        directory = self.scratch / f"instance{instance['id']}"
        shutil.copytree(self.scratch / "cluster", directory)
        text, host = (directory / "cluster.toml").read_text(), f"127.0.1.{instance['id']}"
        for other in self.config["instance"] + self.config["disk"]:
            sites = {instance["site"], other["site"]}
            delay = (self.options.far_ms if 3 in sites else self.options.near_ms) / 2000
            for key in {"mesh", "heartbeat", "address"} & other.keys() if len(sites) == 2 else ():
                port = int(other[key].split(":")[1])
                text = text.replace(f'"{other[key]}"', f'"{host}:{port}"')
                with socket.create_server((host, port)) as listener:
                    process = multiprocessing.get_context("fork").Process(target=relay, args=(listener, delay))
                    process.start()
                self.relays.append((sites, process))
        (directory / "cluster.toml").write_text(text)

    def start(self, kind: str) -> None:
        for number in (it["id"] for it in self.config[kind] if (kind, it["id"]) not in self.running):
            command = self.command(f"{kind} {number}", f"instance{number}" if kind == "instance" else "cluster")
            with open(self.scratch / f"{kind}{number}.log", "a") as log:
                self.running[kind, number] = subprocess.Popen(command, stdout=log, stderr=log)

    def signal_relays(self, site: int, number: signal.Signals) -> None:
        for sites, process in self.relays:
            if site in sites and process.pid:
                os.kill(process.pid, number)

    def kill(self, site: int) -> None:
        for kind, number in list(self.running):
            if self.config[kind][number - 1]["site"] == site:
                self.running[kind, number].kill()
                self.running.pop((kind, number)).wait()

    def await_that_any_site_can_be_lost(self) -> float:
        began = time.monotonic()
        while sum(site["can_be_lost"] for site in self.status()["sites"]) < 3:
            if time.monotonic() - began > 300:
                sys.exit(self.run("status"))
            time.sleep(0.25)
        return time.monotonic() - began

    def site_of_hub(self) -> int:
        activities = (it["activity"] for it in self.status()["instances"])
        hub = next(it["transactions"]["hub"]["node"] for it in activities if it and it["transactions"]["hub"])
        return int(self.config["instance"][hub - 1]["site"])

    def url(self, site: int) -> str:
        password = (self.scratch / "cluster/secrets/password").read_text().strip()
        hosts = ",".join(it["sql"] for it in self.config["instance"] if it["site"] == site)
        return f"postgres://conclave:{password}@{hosts}/conclave"


def measure(cluster: Cluster, options: argparse.Namespace) -> bool:
    bench, result = f"bench --accounts {options.accounts} --quiet", cluster.scratch / "run.json"
    load = f"{bench} --steps run --rate {options.rate} --connections {options.connections} --warmup 0s"
    cluster.run(f"{bench} --steps load")
    subprocess.run(cluster.command(f"{load} --duration 5s"), stdout=subprocess.DEVNULL, check=False)
    lost, start, back = cluster.site_of_hub(), int(time.time()) + 4, 20 + options.away
    flags = f"--duration {back + 20}s --start-at {start} --json {result} --url {cluster.url(3 - lost)}"
    with subprocess.Popen(cluster.command(f"{load} {flags}"), stdout=subprocess.DEVNULL):
        time.sleep(start + 19 - time.time())
        print(f"site {lost} is lost, and the hub is at site {cluster.site_of_hub()}")
        time.sleep(max(0.0, start + 20 - time.time()))
        cluster.signal_relays(lost, signal.SIGSTOP)
        if options.fault == "power":
            cluster.kill(lost)
        time.sleep(start + back - time.time())
        cluster.signal_relays(lost, signal.SIGCONT)
        cluster.start("disk")
        cluster.start("instance")
        print(f"any site could be lost again {cluster.await_that_any_site_can_be_lost():.1f} s after the return")
    phases = {0: "warming up", 5: "all sites up", 19: "the loss"}
    phases = {second: name for second, name in phases.items() if second < back} | {back: "the return"}
    told = cluster.run(f"bench --merge {result} --phases {','.join(map(str, list(phases)[1:]))}")
    for name, line in zip(phases.values(), re.findall("^from.*", told, re.MULTILINE), strict=False):
        print(f"{name:16} {line}")
    print(cluster.run(f"{bench} --steps verify --acknowledged {result}").splitlines()[-1])
    return bool(json.loads(result.read_text())["run"]["latency"]["max_ms"] <= STALL_MS_MAX)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--fault", choices=["power", "cut"], default="power")
    parser.add_argument("--logs", help="where to keep the processes' logs")
    defaults = {"instances": 4, "disks": 6, "cache": "2GiB", "redo": "1GiB", "port": 17000, "near-ms": 2.0, "far-ms": 30.0}
    for name, default in (defaults | {"accounts": 1_000_000, "rate": 40_000, "connections": 3000, "away": 50}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(options, Path(scratch))
        try:
            for instance in cluster.config["instance"]:
                cluster.divert(instance)
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
            cluster.start("disk")
            cluster.run("format")
            cluster.start("instance")
            cluster.await_that_any_site_can_be_lost()
            sys.exit(not measure(cluster, options))
        finally:
            for site in 1, 2, 3:
                cluster.kill(site)
            for _, process in cluster.relays:
                process.kill()
            for log in Path(scratch).glob("*.log") if options.logs else ():
                shutil.copy(log, options.logs)


if __name__ == "__main__":
    main()
