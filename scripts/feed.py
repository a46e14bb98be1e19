#!/usr/bin/env python3
"""Measures the feed on a scratch cluster: what publishing adds to a payment, and how fast one slot delivers a backlog.

Usage: scripts/feed.py [CONCLAVE [RATE [SECONDS]]]
"""

import ctypes
import json
import os
import shlex
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

CONCLAVE, RATE, SECONDS = sys.argv[1:] + ["target/release/conclave", "100000", "10"][len(sys.argv) - 1 :]
KEEPALIVE = b"d\0\0\0\x16k"


def conclave(arguments: str) -> str:
    return subprocess.check_output([CONCLAVE, *arguments.split()], text=True)


def processor_seconds() -> float:
    """Of all instances."""
    files = Path(os.environ["CONCLAVE_DIR"]).glob("run/instance-*.pid")
    stats = [Path(f"/proc/{int(it.read_text())}/stat").read_text() for it in files]
    ticks = sum(int(field) for it in stats for field in it.split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


def measure(title: str, work: Callable[[], int]) -> int:
    """`work` returns how many payments it has dealt with."""
    started, used = time.monotonic(), processor_seconds()
    payments = work()
    rate, cost = (
        payments / (time.monotonic() - started),
        (processor_seconds() - used) / payments,
    )
    print(
        f"{title:32} {payments:10,} payments {rate:10,.0f} a second {cost * 1e6:6.1f} µs each",
        flush=True,
    )
    return payments


def ask(sql: str) -> str:
    return subprocess.check_output(["psql", "-XAtc", sql], text=True).strip()


def pay() -> int:
    path = os.environ["CONCLAVE_DIR"] + "/run.json"
    traffic = f"--connections 8 --pipeline 500 --rate {RATE} --warmup 0s --duration {SECONDS}s"
    conclave(f"bench --accounts 100000 --steps run {traffic} --json {path} --quiet")
    run = json.loads(Path(path).read_text())["run"]
    return round(run["settled_per_second"] * run["seconds"])


def discard(slot: str, end: int) -> None:
    """Reads the socket itself, since a driver is slower than the feed. A feed that has caught up says where it is."""
    libpq = ctypes.CDLL("libpq.so.5")
    libpq.PQconnectdb.restype, libpq.PQsocket.argtypes = (
        ctypes.c_void_p,
        [ctypes.c_void_p],
    )
    with socket.socket(fileno=libpq.PQsocket(libpq.PQconnectdb(b"replication=database sslmode=disable"))) as raw:
        raw.settimeout(60)
        command = f"START_REPLICATION SLOT {slot} LOGICAL 0/0 (proto_version '1', publication_names 'ledger')\0"
        raw.sendall(b"Q" + struct.pack("!I", 4 + len(command)) + command.encode())
        tail = b""
        while not (tail.startswith(KEEPALIVE) and int.from_bytes(tail[6:14], "big") >= end):
            tail = (tail + (raw.recv(1 << 20) or sys.exit("the feed has ended"))[-23:])[-23:]


def receive(slot: str, end: str) -> None:
    options = "--start --no-loop --file=/dev/null --fsync-interval=0 -o proto_version=1 -o publication_names=ledger"
    subprocess.run(
        [
            "pg_recvlogical",
            "-d",
            os.environ["PGDATABASE"],
            "-S",
            slot,
            "-E",
            end,
            *options.split(),
        ],
        check=True,
    )


def run() -> None:
    os.environ.update(word.partition("=")[::2] for word in shlex.split(conclave("env")) if "=" in word)
    conclave("bench --accounts 100000 --steps load --quiet")
    pay()
    measure("settled, with no feed", pay)
    ask("CREATE PUBLICATION ledger FOR ALL TABLES")
    for slot in "ab":
        ask(f"SELECT 1 FROM pg_create_logical_replication_slot('{slot}', 'pgoutput')")
    offset = "SELECT pg_wal_lsn_diff(pg_current_wal_lsn(), '0/0')"
    start = int(ask(offset))
    payments = measure("settled, published and spooled", pay)
    end, position = int(ask(offset)), ask("SELECT pg_current_wal_lsn()::text")

    def deliver(read: Callable[[], None]) -> int:
        read()
        return payments

    measure("sent to a client that discards", lambda: deliver(lambda: discard("a", end)))
    measure("sent to pg_recvlogical", lambda: deliver(lambda: receive("b", position)))
    ask("SELECT pg_drop_replication_slot('a'), pg_drop_replication_slot('b')")
    ask("DROP PUBLICATION ledger")
    measure("settled, with no feed again", pay)
    print(f"A payment moves the position by {(end - start) / payments:.0f} bytes.")


with tempfile.TemporaryDirectory(prefix="conclave-feed.", dir=os.environ.get("TMPDIR", "/var/tmp")) as directory:
    os.environ["CONCLAVE_DIR"] = directory
    try:
        conclave(f"up --detach --instances 2 --disks 6 --port {os.environ.get('PORT', '23000')}")
        run()
    finally:
        conclave("down")
