#!/usr/bin/env python3
"""What one transfer costs: processor time, bytes and disk I/Os.

    scripts/cost.py DIR [flags of conclave bench]
    scripts/cost.py conclave-data --case banks --rate 40000 --duration 10s --warmup 0s

Runs `conclave bench --steps run` on the cluster in DIR, which must be running on this machine with
a ledger loaded, and divides what every process used meanwhile by the number of commits. Network
bytes are those of the loopback interface, so nothing else should be using it.

CONCLAVE names the binary (default target/release/conclave).
"""

import json
import os
import resource
import subprocess
import sys
from collections import Counter

CONCLAVE = os.environ.get("CONCLAVE", "target/release/conclave")


def processor_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        user, system = stat.read().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def loopback_bytes():
    with open("/proc/net/dev") as devices:
        return next(int(line.split(":")[1].split()[0]) for line in devices if line.strip().startswith("lo:"))


def numbers(counters):
    return {name: value for name, value in counters.items() if isinstance(value, int)}


def totals(directory):
    """Processor seconds by process, and all the other counts."""
    status = json.loads(subprocess.check_output([CONCLAVE, "status", "--json", "--dir", directory]))
    bench = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds = Counter(bench=bench.ru_utime + bench.ru_stime)
    counts = Counter(network_bytes=loopback_bytes())
    for instance in status["instances"]:
        seconds[f"instance {instance['id']}"] = processor_seconds(instance["pid"])
        for layer in (it for it in instance["activity"].values() if isinstance(it, dict)):
            counts.update(numbers(layer))
    for disk in status["disks"]:
        seconds["disk servers"] += processor_seconds(disk["pid"])
        counts.update({f"disk_server_{name}": value for name, value in numbers(disk["counters"]).items()})
    return seconds, counts


def main():
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    directory, flags = sys.argv[1], sys.argv[2:]
    seconds_before, counts_before = totals(directory)
    bench = subprocess.run([CONCLAVE, "bench", "--dir", directory, "--steps", "run", "--quiet", *flags], check=False)
    seconds_after, counts_after = totals(directory)
    seconds, counts = seconds_after - seconds_before, counts_after - counts_before
    commits = counts["commits"] or sys.exit("nothing was committed")

    def each(name):
        return counts[name] / commits

    micros = Counter({name: used * 1e6 / commits for name, used in seconds.items()})
    instances = sorted(used for name, used in micros.items() if name.startswith("instance"))
    print(
        f"processor  busiest instance {instances[-1]:.0f}, the others {sum(instances[:-1]):.0f}, "
        f"disk servers {micros['disk servers']:.0f}, bench {micros['bench']:.0f} µs a transfer"
    )
    print(
        f"network    {each('network_bytes'):.0f} bytes, {each('forwarded'):.2f} forwarded, "
        f"{each('transfers_in'):.3f} pages moved, {each('conflicts'):.3f} runs thrown away"
    )
    print(
        f"disks      {each('disk_server_writes'):.3f} writes of {each('disk_server_bytes_written'):.0f} bytes in all, "
        f"{each('disk_server_reads'):.3f} reads"
    )
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
