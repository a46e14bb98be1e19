#!/usr/bin/env python3
"""A thousand tenants in shared tables (workload/tenants), sent by pgbench to fresh clusters of this machine.

    scripts/tenants.py BINARY hub:5 homes:5    one run on one hub and one with homes, in which 5% pay another tenant
    scripts/tenants.py BINARY postgres:5       the same on PostgreSQL, through 64 connections

Each run prints its rate in every second, its waits, and the processor time of a payment. The books are then verified.
"""

import argparse
import os
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

from homes import Cluster, fresh

WORKLOAD = Path(__file__).resolve().parent.parent / "workload/tenants"
OPENING_BALANCE = 10**12
SAMPLING = 0.05
POSTGRES_CONNECTIONS = 64


def psql(environment: dict[str, str], *words: str) -> str:
    command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", *words]
    return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def load(flags: argparse.Namespace, environment: dict[str, str]) -> None:
    rows = f"generate_series(0, {flags.tenants - 1}) t, generate_series(0, {flags.wallets}) w"
    fill = f"INSERT INTO wallets SELECT t, w, 'owner ' || w, {OPENING_BALANCE}, 0 FROM {rows}"
    psql(environment, "-f", str(WORKLOAD / "schema.sql"), "-c", fill)


def pay(flags: argparse.Namespace, environment: dict[str, str], addresses: list[str], name: str, scratch: Path) -> int:
    """Returns how many payments were acknowledged."""
    placement, _, crossing = name.partition(":")
    connections = POSTGRES_CONNECTIONS if placement == "postgres" else flags.connections
    values = {"tenants": flags.tenants, "wallets": flags.wallets, "crossing": crossing, "fees": flags.fees}
    words = f"pgbench -n -M prepared --random-seed rand -T {flags.seconds} -l --sampling-rate {SAMPLING} -f {WORKLOAD}/pay.pgbench"
    words += f" -c {connections // len(addresses)} -j {flags.threads}" + "".join(f" -D {k}={v}" for k, v in values.items())
    words += f" -R {flags.rate // len(addresses)}" if flags.rate else ""
    hosts = [["-h", it.rpartition(":")[0], "-p", it.rpartition(":")[2], f"--log-prefix={scratch}/waits"] for it in addresses]
    clients = [subprocess.Popen(words.split() + it, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for it in hosts]
    reports = [it.communicate()[0] for it in clients]
    if any(it.returncode for it in clients):
        raise SystemExit("".join(reports))
    return sum(int(it.partition("actually processed: ")[2].split()[0]) for it in reports)


def show(name: str, scratch: Path) -> None:
    """The summary is of the second half."""
    lines = (line.split() for log in scratch.glob("waits.*") for line in log.read_text().splitlines())
    ends = sorted((int(it[4]) + int(it[5]) / 1e6, int(it[2]) / 1000) for it in lines)
    each = Counter(int(end - ends[0][0]) for end, _ in ends)
    span = int(ends[-1][0] - ends[0][0]) - 1  # pgbench counts its logins as part of the time.
    waits = sorted(wait for end, wait in ends if span // 2 <= end - ends[0][0] < span)
    rate = len(waits) / SAMPLING / (span - span // 2)
    seconds = " ".join(f"{each[it] / SAMPLING / 1000:.0f}" for it in range(span))
    tail = f"p50 {waits[len(waits) // 2]:.0f}, p99 {waits[len(waits) * 99 // 100]:.0f}, longest {max(it[1] for it in ends):.0f} ms"
    print(f"{name:<12}{rate:>9,.0f} a second, {tail}; in thousands {seconds}", flush=True)


def verify(flags: argparse.Namespace, environment: dict[str, str], acknowledged: int) -> None:
    queries = [
        "SELECT sum(balance), sum(postings) FROM wallets",
        "SELECT count(*), sum(amount) FROM postings",
        "SELECT count(*), 2 * count(*) + count(*) FILTER (WHERE fee > 0) FROM orders",
    ]
    (money, numbered), (posted, moved), (orders, due) = (map(int, psql(environment, "-c", it).split("|")) for it in queries)
    expected = (flags.tenants * (flags.wallets + 1) * OPENING_BALANCE, due, due, 0, acknowledged)
    if (found := (money, numbered, posted, moved, orders)) != expected:
        raise SystemExit(f"the books do not verify: {found} instead of {expected}")


def run(flags: argparse.Namespace, cluster: Cluster, name: str) -> None:
    cluster.start(flags.instances, has_homes=name.startswith("homes:"))
    addresses = [it["sql"] for it in cluster.status()["instances"]]
    environment = os.environ | dict(it.split("=", 1) for it in cluster.ask("env").split()[1:])
    load(flags, environment)
    cluster.spawn("top", "top --json")
    before, began = cluster.processor_seconds(), time.monotonic()
    acknowledged = pay(flags, environment, addresses, name, cluster.scratch)
    used, elapsed = cluster.processor_seconds() - before, time.monotonic() - began
    show(name, cluster.scratch)
    homes = len(cluster.status()["homes"])
    print(f"{'':<12}{homes} homes, {used / elapsed:.1f} cores, {used / acknowledged * 1e6:.0f} µs a payment", flush=True)
    verify(flags, environment, acknowledged)


def run_postgres(flags: argparse.Namespace, scratch: Path, name: str) -> None:
    script, place = str(Path(__file__).with_name("postgres.sh")), str(scratch / "postgres")
    scratch.chmod(0o755)
    url = urlsplit(subprocess.run([script, "start", place, str(flags.port)], check=True, stdout=subprocess.PIPE, text=True).stdout.strip())
    try:
        login = {"PGHOST": url.hostname, "PGPORT": url.port, "PGUSER": url.username, "PGPASSWORD": url.password, "PGDATABASE": url.path[1:]}
        environment = os.environ | {key: str(value) for key, value in login.items()}
        load(flags, environment)
        acknowledged = pay(flags, environment, [f"{url.hostname}:{url.port}"] * 4, name, scratch)
        show(name, scratch)
        verify(flags, environment, acknowledged)
    finally:
        subprocess.run([script, "stop", place], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("runs", nargs="+", help="hub:P, homes:P or postgres:P, where P in 100 pay another tenant")
    parser.add_argument("--tenants", type=int, default=1000)
    parser.add_argument("--wallets", type=int, default=1000, help="of each tenant")
    parser.add_argument("--fees", type=int, default=0, help="so many in 100 also pay their tenant's account of fees")
    parser.add_argument("--connections", type=int, default=3000)
    parser.add_argument("--threads", type=int, default=1, help="of pgbench, for each instance")
    parser.add_argument("--rate", type=int, help="without it they go flat out")
    parser.add_argument("--seconds", type=int, default=16)
    parser.add_argument("--instances", type=int, default=8)
    parser.add_argument("--cores", type=int, default=0, help="of each instance; with 0 nothing is pinned")
    parser.add_argument("--instance-threads", type=int, default=8, help="of each instance, if nothing is pinned")
    parser.add_argument("--disks", type=int, default=12)
    parser.add_argument("--tuning", default="", help="a line for the tuning")
    parser.add_argument("--init", default="--cache 2GiB", help="more flags of conclave init")
    parser.add_argument("--port", type=int, default=21000)
    parser.add_argument("--scratch", default="/var/tmp", help="where the clusters' files go")
    parser.add_argument("--logs", type=Path, help="a directory that gets the last cluster's logs")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for name in flags.runs:
        if name.startswith("postgres:"):
            with tempfile.TemporaryDirectory(dir=flags.scratch) as scratch:
                run_postgres(flags, Path(scratch), name)
        else:
            with fresh(flags) as cluster:
                run(flags, cluster, name)


if __name__ == "__main__":
    main()
