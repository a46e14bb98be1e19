#!/usr/bin/env python3
"""Times payments while every packet is delayed, as between machines, and says where their time goes.

    sudo unshare --net scripts/distance.py 3 2000 5000

The arguments are the round trip in ms, and the rates to offer. A payment needs three round trips and one write.
It makes a network device, so give it a namespace of its own. All processes call each other at an address behind that
device, and a relay turns each packet round. The relay has one thread, and is the limit from about 10,000 a second.

CONCLAVE names the binary (default target/release/conclave).
"""

import fcntl
import json
import multiprocessing
import os
import select
import struct
import subprocess
import sys
import tempfile
import time
from collections import deque
from contextlib import ExitStack, suppress
from pathlib import Path

from figures import SERVER, ask, bench, measure

NEAR, FAR = "10.9.0.1", "10.9.0.2"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def relay(device: int, delay: float) -> None:
    """Exchanging a packet's addresses leaves its checksums right."""
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        select.select([device], [], [], max(packets[0][0] - time.monotonic(), 0) if packets else None)
        with suppress(BlockingIOError):
            while it := os.read(device, 2048):
                if it[0] >> 4 == 4:
                    packets.append((time.monotonic() + delay, it[:12] + it[16:20] + it[12:16] + it[20:]))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])


def make_network(stack: ExitStack, round_trip_ms: float) -> None:
    if json.loads(subprocess.check_output(["ip", "-json", "route"])):
        sys.exit("This needs a network namespace of its own: use `unshare --net`.")
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"far", IFF_TUN | IFF_NO_PI))
    for command in "link set lo up", f"address add {NEAR}/24 dev far", "link set far txqueuelen 20000 up":
        subprocess.run(["ip", *command.split()], check=True)
    process = multiprocessing.get_context("fork").Process(target=relay, args=(device, round_trip_ms / 2000))
    process.start()
    stack.callback(process.kill)


def start(stack: ExitStack, kind: str, count: int) -> None:
    for number in range(1, count + 1):
        process = stack.enter_context(subprocess.Popen([SERVER, kind, str(number)], stderr=subprocess.DEVNULL))
        stack.callback(process.kill)


def main(round_trip_ms: float, rates: list[str]) -> None:
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp"))))
        os.environ.update(CONCLAVE_DIR=str(scratch / "data"), EXPLAIN="1")
        make_network(stack, round_trip_ms)
        ask("init --instances 3 --disks 6 --cache 256MiB --redo 128MiB --port 21000")
        configuration = scratch / "data/cluster.toml"
        configuration.write_text(configuration.read_text().replace("127.0.0.1", FAR))
        start(stack, "disk", 6)
        ask("format")
        start(stack, "instance", 3)
        time.sleep(3)
        if "loaded" not in bench("--case banks --steps load"):
            sys.exit(1)
        for rate in rates:
            flags = f"--case banks --connections 300 --rate {rate} --warmup 2s --duration 11s"
            measure(rate, flags, scratch / "results.json")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(float(sys.argv[1]), sys.argv[2:])
