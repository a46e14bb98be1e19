#!/usr/bin/env python3
"""How fast a loaded history is checked, resynced to a blank host of six disks, backed up and restored, with 24 disks and no traffic.

    scripts/repair.py BINARY [--history 20000000]

The hours are extrapolated to 12 TB. The processor time is that of the instances, of the disk servers and of the command.
"""

import argparse
import contextlib
import os
import signal
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from stream import Cluster, processor_seconds

DISKS = 24
LAYOUT = f"--instances 4 --disks {DISKS} --disk-hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4 --cache 256MiB --redo 32MiB"


@contextlib.contextmanager
def fresh(flags: argparse.Namespace, scratch: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(dir=scratch) as directory:
        cluster = Cluster(flags.binary, Path(directory) / "data")
        cluster.ask(f"init --port {flags.port} {LAYOUT}")
        with (cluster.directory / "cluster.toml").open("a") as config:
            config.write(f"\n[tuning]\n{flags.tuning}\n")
        try:
            yield cluster
        finally:
            cluster.discard()


@contextlib.contextmanager
def timed(title: str, size: int, instances: list[int], disks: list[int]) -> Iterator[None]:
    def spent() -> list[float]:
        return [time.monotonic(), processor_seconds(instances), processor_seconds(disks), sum(os.times()[2:4])]

    before = spent()
    yield
    seconds, *used = (now - then for now, then in zip(spent(), before, strict=True))
    print(
        f"{title}: {seconds:.1f} s, {size / seconds / 1e6:.0f} MB/s, or {2 * size / DISKS / seconds / 1e6:.0f} of each disk's copies;",
        f"{12e12 / size * seconds / 3600:.1f} hours; processor seconds a GB: {' + '.join(f'{it * 1e9 / size:.1f}' for it in used)}",
        flush=True,
    )


def resync(cluster: Cluster, size: int) -> None:
    host = [it for it in cluster.status()["disks"] if it["address"].startswith("127.0.0.4:")]
    for disk in host:
        os.kill(disk["pid"], signal.SIGKILL)
        Path(disk["path"]).unlink()
    time.sleep(3)
    with contextlib.ExitStack() as stack:
        instances, others = cluster.pids("instances"), cluster.pids("disks")
        blank = [stack.enter_context(cluster.running(f"disk {it['id']}")).pid for it in host]
        with timed("resync", size, instances, others + blank):
            while any(it["state"] != "online" for it in cluster.status()["disks"]):
                time.sleep(0.1)
        with timed("check", size, instances, others + blank):
            cluster.ask("check")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--history", type=int, default=20_000_000)
    parser.add_argument("--tuning", default="", help="lines for cluster.toml")
    parser.add_argument("--port", type=int, default=21000)
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="conclave-repair.", dir=os.environ.get("TMPDIR", "/var/tmp")) as scratch:
        with fresh(flags, scratch) as cluster:
            cluster.ask("up --detach")
            cluster.ask(f"bench --steps load --accounts 100000 --history {flags.history}")
            while (runs := cluster.status()["runs"])["debt_bytes"]:
                time.sleep(1)
            size = runs["bytes"]
            print(f"{size / 1e9:.2f} GB in {runs['count']} runs")
            with timed("backup", size, cluster.pids("instances"), cluster.pids("disks")):
                cluster.ask(f"backup {scratch}/backup --rate 64GiB")
            resync(cluster, size)
        with fresh(flags, scratch) as cluster, contextlib.ExitStack() as stack:
            disks = [stack.enter_context(cluster.running(f"disk {it + 1}")).pid for it in range(DISKS)]
            time.sleep(2)
            with timed("restore", size, [], disks):
                cluster.ask(f"restore {scratch}/backup")
            cluster.ask("up --detach")
            print(cluster.ask("bench --steps verify").splitlines()[-1])


if __name__ == "__main__":
    main()
