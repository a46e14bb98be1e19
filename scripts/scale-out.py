#!/usr/bin/env python3
"""Tenants, or with `--case many-ledgers` 32 ledgers, in pipelines on separate machines.

Run it with 4 instances and with 16, and compare the reports.

    anywhere:           scripts/scale-out.py BINARY DIR init --instance-hosts a,b,c,d --disk-hosts e,f,g,h,i
                        then copy DIR to every machine, onto the disk that is to be measured
    on each server:     scripts/scale-out.py BINARY DIR serve HOST      until it is ended; the logs are in DIR
    on one client:      scripts/scale-out.py BINARY DIR load
    on client K of N:   scripts/scale-out.py BINARY DIR run K N UNIX_TIME FILE [--rate 500000] [--mixed]
    on one client:      scripts/scale-out.py BINARY DIR report FILE...   adds them up, and verifies the books

Connections go to all instances in turn, whatever their tenant. Each sends for one tenant at a time, as a bank's gateway
does. With --mixed each sends for all, and there are as many more as it takes to have one call of each in flight.
"""

import argparse
import json
import os
import signal
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from homes import wait_until


def conclave(flags: argparse.Namespace, words: str) -> list[str]:
    return [flags.binary, *words.split(), "--dir", str(flags.dir)]


def call(flags: argparse.Namespace, words: str) -> None:
    if status := subprocess.call(conclave(flags, words)):
        raise SystemExit(status)


def bench(flags: argparse.Namespace, words: str) -> None:
    call(flags, f"bench --case {flags.case} --accounts {flags.accounts} {words}")


def read_config(flags: argparse.Namespace) -> dict[str, Any]:
    return tomllib.loads((flags.dir / "cluster.toml").read_text())


def init(flags: argparse.Namespace) -> None:
    instances, disks = flags.instance_hosts.count(",") + 1, (flags.disk_hosts.count(",") + 1) * flags.disks_each
    hosts = f"--instance-hosts {flags.instance_hosts} --disk-hosts {flags.disk_hosts}"
    call(flags, f"init --instances {instances} --disks {disks} {hosts} {flags.more}")


def serve(flags: argparse.Namespace) -> None:
    config = read_config(flags)
    everywhere = [(f"{kind} {it['id']}", it[key]) for kind, key in [("disk", "address"), ("instance", "sql")] for it in config[kind]]
    names = [name for name, address in everywhere if address.rpartition(":")[0] == flags.host]
    if not names:
        raise SystemExit(f"{flags.host} has no disk and no instance")
    children = []
    try:
        for name in names:
            with (flags.dir / f"{name.replace(' ', '')}.log").open("a") as log:
                children.append(subprocess.Popen(conclave(flags, name), stdout=log, stderr=log))
        raise SystemExit(max(child.wait() for child in children))
    except KeyboardInterrupt:
        pass
    finally:
        for child in children:
            child.kill()


def load(flags: argparse.Namespace) -> None:
    call(flags, "format")

    def all_serve() -> bool:
        status = subprocess.run(conclave(flags, "status --json"), check=False, stdout=subprocess.PIPE).stdout
        return all(it["state"] == "serving" for it in json.loads(status)["instances"])

    wait_until("all serve", 90, all_serve)
    bench(flags, "--steps load")


def run(flags: argparse.Namespace) -> None:
    hosts = [it["sql"] for it in read_config(flags)["instance"]]
    if flags.mixed:
        connections, form = 8192, "--pipeline 8"
    elif flags.case == "tenants":
        connections, form = 384 * len(hosts), "--apart --pipeline 12"
    else:
        connections, form = 48 * len(hosts), "--apart --pipeline 80"
    # One client has too few connections for a tenant to use every instance, so each begins with another.
    first = (flags.client - 1) * len(hosts) // flags.clients
    os.environ["PGPASSWORD"] = (flags.dir / "secrets/password").read_text().strip()
    each = f"--connections {(flags.connections or connections) // flags.clients}"
    each += f" --url postgres://conclave@{','.join(hosts[first:] + hosts[:first])}/conclave"
    if read_config(flags)["tls"]:
        each += f"?sslrootcert={flags.dir}/secrets/authority.pem"
    if flags.case == "tenants":
        each += " --crossing 3"
    if flags.rate:
        each += f" --rate {flags.rate // flags.clients}"
    times = f"--start-at {flags.start_at} --warmup {flags.warmup}s --duration {flags.seconds}s"
    bench(flags, f"--steps run {form} {each} {times} --json {flags.file}")


def report(flags: argparse.Namespace) -> None:
    subprocess.call(conclave(flags, "status"))
    call(flags, f"bench --merge {' '.join(flags.files)}")
    bench(flags, f"--steps verify --acknowledged {' '.join(flags.files)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("dir", type=Path)
    parser.add_argument("--case", choices=["tenants", "many-ledgers"], default="tenants")
    parser.add_argument("--accounts", type=int, default=10_000_000)
    commands = parser.add_subparsers(required=True)
    steps = {it: commands.add_parser(it.__name__) for it in [init, serve, load, run, report]}
    for step, its_parser in steps.items():
        its_parser.set_defaults(step=step)
    steps[init].add_argument("--instance-hosts", required=True, help="one for each instance")
    steps[init].add_argument("--disk-hosts", required=True)
    steps[init].add_argument("--disks-each", type=int, default=2)
    steps[init].add_argument("--more", default="--cache 16GiB --disk-size 14GiB --tls off", help="flags of conclave init")
    steps[serve].add_argument("host")
    steps[run].add_argument("client", type=int, help="from 1")
    steps[run].add_argument("clients", type=int)
    steps[run].add_argument("start_at", type=int)
    steps[run].add_argument("file")
    steps[run].add_argument("--rate", type=int, help="of all clients together; without it they go flat out")
    steps[run].add_argument("--connections", type=int, help="likewise")
    steps[run].add_argument("--mixed", action="store_true")
    steps[run].add_argument("--warmup", type=int, default=30, help="seconds. Let a first run go flat out, as it begins on one home")
    steps[run].add_argument("--seconds", type=int, default=60)
    steps[report].add_argument("files", nargs="+")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    flags.step(flags)


if __name__ == "__main__":
    main()
