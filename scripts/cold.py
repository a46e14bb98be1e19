#!/usr/bin/env python3
"""Measurements on a history that is far larger than the caches. $CONCLAVE_DIR names the cluster.

    scripts/cold.py reads --instances 1      # old entries by their keys, through one instance
    scripts/cold.py reads --instances 8      # and through eight
    scripts/cold.py last-ten                 # the last ten entries of random accounts
    scripts/cold.py history 100000000        # past transfers for workload/ledgers/keys.sql

The first two need a ledger with a history, such as `conclave bench --steps load --history` makes. They
print their rate, and the disk reads of each look-up. Several machines can start together with --start-at;
then add their rates, and divide each count by the number of machines.

`history` follows `conclave bench --ledger workload/ledgers/keys.sql --steps load`. The books still verify.

CONCLAVE names the binary (default target/release/conclave).
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

CONCLAVE = os.environ.get("CONCLAVE", "target/release/conclave")
QUERIES = {
    "reads": "SELECT amount FROM entries WHERE account = :a{n} AND number = 1;",
    "last-ten": "SELECT * FROM entries WHERE account = :a{n} ORDER BY number DESC LIMIT 10;",
}
OPENING_BALANCE = 10**12
# Of the keys, by their first two digits. Statements on different ones do not get in each other's way.
SLICES = 32
# The fewest transfers in an age.
YOUNGEST = 8_000_000


def status():
    return json.loads(subprocess.check_output([CONCLAVE, "status", "--json"]))


def environment(instance):
    exports = subprocess.check_output(["sh", "-c", f'eval "$({CONCLAVE} env --instance {instance["id"]})"; env -0'], text=True)
    return dict(line.split("=", 1) for line in exports.split("\0") if line)


def sql(text, server):
    return subprocess.check_output(["psql", "-qAt", "-vON_ERROR_STOP=1", "-c", text], env=server, text=True)


def disk_reads():
    return sum(disk["counters"]["reads"] for disk in status()["disks"])


def read(flags, servers, accounts):
    with tempfile.NamedTemporaryFile("w") as script:
        lines = [f"\\set a{n} random(1, {accounts})" for n in range(flags.pipeline)]
        lines += ["\\startpipeline", *(QUERIES[flags.what].format(n=n) for n in range(flags.pipeline)), "\\endpipeline"]
        print("\n".join(lines), file=script, flush=True)
        command = ["pgbench", "-n", "-M", "prepared", "--random-seed=rand", "-f", script.name, "-T", str(flags.seconds)]
        command += ["-c", str(flags.clients), "-j", str(max(1, min(flags.clients, os.cpu_count() // len(servers))))]
        time.sleep(max(0, flags.start_at - time.time()))
        before = disk_reads()
        runs = [subprocess.Popen(command, env=it, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for it in servers]
        outputs = [run.communicate()[0] for run in runs]
    done = sum(int(re.search(r"actually processed: (\d+)", it)[1]) for it in outputs) * flags.pipeline
    rate = sum(float(re.search(r"tps = ([\d.]+)", it)[1]) for it in outputs) * flags.pipeline
    print(f"{flags.what} through {len(servers)}: {rate:.0f} a second, each {(disk_reads() - before) / done:.2f} disk reads")


def load_history(flags, servers, accounts):
    """Accounts pay their neighbours one cent and get it back, round after round. The ages shrink eightfold."""
    pairs = accounts // 2
    rounds = max(2, flags.transfers // pairs // 2 * 2)
    edges = [0] + [rounds - rounds // 8**age for age in range(1, 12) if rounds // 8**age * pairs >= YOUNGEST] + [rounds]

    def statements(first, end):
        for part in range(SLICES):
            low, high = pairs * part // SLICES, pairs * (part + 1) // SLICES
            key = f"(to_hex({256 + part * 256 // SLICES} + n % {256 // SLICES}) || md5({{}}))"
            key = f"substr({key}, 2, 32)::uuid"
            yield (
                f"INSERT INTO transfers SELECT {key.format('n::text')}, {key.format('(-n - 1)::text')}, 0, n, "
                f"n % {pairs} * 2 + 1 + n / {pairs} % 2, n % {pairs} * 2 + 2 - n / {pairs} % 2, 1 FROM (SELECT r::bigint * {pairs} + p AS n "
                f"FROM generate_series({low}, {high - 1}) p, generate_series({first}, {end - 1}) r) numbers"
            )
            yield (
                f"INSERT INTO entries SELECT a + 1, r + 1, 0, r::bigint * {pairs} + a / 2, (a + r) % 2 * 2 - 1, "
                f"{OPENING_BALANCE} + (1 - r % 2) * (a % 2 * 2 - 1) FROM generate_series({2 * low}, {2 * high - 1}) a, generate_series({first}, {end - 1}) r"
            )

    with ThreadPoolExecutor(flags.loaders * len(servers)) as pool:
        for first, end in zip(edges, edges[1:]):
            list(pool.map(lambda it: sql(it[1], servers[it[0] // 2 % len(servers)]), enumerate(statements(first, end))))
            print(f"{end * pairs:,} transfers", flush=True)
    sql(f"UPDATE accounts SET entries = {rounds} WHERE id <= {2 * pairs}", servers[0])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=[*QUERIES, "history"])
    parser.add_argument("transfers", nargs="?", type=int, default=0)
    parser.add_argument("--instances", type=int, help="use only the last so many")
    parser.add_argument("--clients", type=int, default=32, help="connections to each instance")
    parser.add_argument("--pipeline", type=int, default=8, help="look-ups in each transaction")
    parser.add_argument("--loaders", type=int, default=2, help="statements at a time on each instance")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--start-at", type=float, default=0)
    flags = parser.parse_args()
    servers = [environment(it) for it in status()["instances"][-(flags.instances or 0) :]]
    accounts = int(sql("SELECT accounts FROM bench_ledger", servers[0]))
    (load_history if flags.what == "history" else read)(flags, servers, accounts)


if __name__ == "__main__":
    main()
