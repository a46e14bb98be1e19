#!/usr/bin/env python3
"""Times COPY into a table with random keys and three more indexes, on Conclave and on PostgreSQL.

    scripts/uploads.py POSTGRES_URL CONCLAVE_URL... [--rows 1000000]

Clients are dealt out to the URLs, one for each instance. Each case uploads into a table that has as many rows already.
"""
import argparse
import random
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCHEMA = """DROP TABLE IF EXISTS uploads;
    CREATE TABLE uploads (id uuid PRIMARY KEY, reference text UNIQUE, payer bigint, payee bigint, amount bigint, memo text);
    CREATE INDEX ON uploads (payer); CREATE INDEX ON uploads (payee)"""


def psql(url, commands):
    arguments = [f"--command={it}" for it in commands]
    done = subprocess.run(["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", url, *arguments], capture_output=True, text=True)
    return sys.exit(done.stderr) if done.returncode else done.stdout


def make_rows(count):
    draw = random.getrandbits
    return [f"{draw(128):032x}\t{draw(96):024x}\t{draw(20)}\t{draw(20)}\t{draw(16)}\tinvoice {draw(160):040x}\n" for _ in range(count)]


def write_files(directory, name, rows, size):
    for first in range(0, len(rows), size):
        path = Path(directory, f"{name}-{size}-{first}")
        path.write_text("".join(rows[first:first + size]))
        yield rf"\copy uploads FROM '{path}'"


def upload(urls, old, copies, clients, count):
    psql(urls[0], [SCHEMA, *old])
    began = time.time()
    with ThreadPoolExecutor(clients) as pool:
        list(pool.map(lambda n: psql(urls[n % len(urls)], copies[n::clients]), range(clients)))
    took = time.time() - began
    assert int(psql(urls[0], ["SELECT count(*) FROM uploads"])) == 2 * count
    return took


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("theirs")
    parser.add_argument("ours", nargs="+")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    count = options.rows
    print(f"{'seconds: median (worst)':32}{'Conclave':>16}{'PostgreSQL':>16}   ratio")
    with tempfile.TemporaryDirectory() as directory:
        old, rows = list(write_files(directory, "old", make_rows(count), count)), make_rows(count)
        for clients, size in [(1, count), (8, count // 8), (1, 5000), (8, 5000)]:
            copies = list(write_files(directory, "new", rows, size))
            sides = options.ours, [options.theirs]
            times = list(zip(*([upload(urls, old, copies, clients, count) for urls in sides] for _ in range(options.runs))))
            cells = "".join(f"{statistics.median(side):8.2f} ({max(side):5.2f})" for side in times)
            ratio = statistics.median(times[0]) / statistics.median(times[1])
            print(f"{f'{clients} x COPY of {size} rows':32}{cells}{ratio:8.2f}", flush=True)


main()
