#!/usr/bin/env python3
"""Times the reports of workload/reports on Conclave and on PostgreSQL, and compares their answers.

    scripts/reports.py ledger CONCLAVE_URL POSTGRES_URL --load 4000000
    scripts/reports.py tpch CONCLAVE_URL POSTGRES_URL --load 10000

`conclave env` and `scripts/postgres.sh start` print the URLs. Without --load, the tables are there.
"""
import argparse
import re
import statistics
import subprocess
import sys
from pathlib import Path

WORKLOAD = Path(__file__).resolve().parent.parent / "workload"
SCHEMAS = {"ledger": WORKLOAD / "schema.sql", "tpch": WORKLOAD / "reports/tpch-schema.sql"}
# Without these, PostgreSQL takes hours over two of TPC-H's queries. Conclave gets them too.
INDEXES = {"ledger": [], "tpch": ["lineitem (l_partkey, l_suppkey)"]}


def psql(url, *arguments):
    return ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", url, *arguments]


def load(name, ours, theirs, size):
    """PostgreSQL makes the data, unless it has it, and Conclave gets a copy."""
    tables = re.findall(r"CREATE TABLE (\w+)", SCHEMAS[name].read_text())
    indexes = [f"--command=CREATE INDEX ON {index}" for index in INDEXES[name]]
    if subprocess.run(psql(theirs, "-c", f"SELECT FROM {tables[0]} LIMIT 0"), capture_output=True).returncode:
        files = ["-f", SCHEMAS[name], "-f", WORKLOAD / f"reports/{name}-data.sql"]
        subprocess.run(psql(theirs, "-v", f"size={size}", *files, *indexes, "-c", "VACUUM ANALYZE"), check=True)
    subprocess.run(psql(ours, "-f", SCHEMAS[name]), check=True)
    for table in tables:
        rows = subprocess.Popen(psql(theirs, "-c", f"COPY {table} TO STDOUT"), stdout=subprocess.PIPE)
        subprocess.run(psql(ours, "-c", f"COPY {table} FROM STDIN"), stdin=rows.stdout, check=True)
    subprocess.run(psql(ours, *indexes, "-c", "ANALYZE"), check=True)


def run(url, query, limit):
    """Returns the seconds that the server took, and its answer or its error."""
    settings = f"SET timezone = 'UTC'; SET statement_timeout = '{limit}s'"
    done = subprocess.run(psql(url, "-c", settings, "-c", r"\timing on", "-c", query), capture_output=True, text=True)
    answer, timing = done.stdout.rsplit("Time: ", 1)
    return float(timing.split()[0]) / 1000, done.stderr.split("\n")[0] if done.returncode else answer


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("set", choices=SCHEMAS)
    parser.add_argument("ours")
    parser.add_argument("theirs")
    parser.add_argument("--load", type=int, metavar="SIZE", help="transfers, or TPC-H's suppliers")
    parser.add_argument("--load-through", metavar="URL", help="another instance, so that the queries start cold")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--limit", type=int, default=60, help="seconds for one query")
    parser.add_argument("--only", default="", help="a pattern for the names of queries")
    options = parser.parse_args()
    if options.load:
        load(options.set, options.load_through or options.ours, options.theirs, options.load)
    text = (WORKLOAD / f"reports/{options.set}-queries.sql").read_text()
    ratios, wrong = [], 0
    print(f"{'seconds: median (worst)':28}{'Conclave':>16}{'PostgreSQL':>16}   ratio")
    for name, query in re.findall(r"^-- (\S+)\n(.*?);", text, re.M | re.S):
        if not re.search(options.only, name):
            continue
        runs = [[run(url, query, options.limit) for url in (options.ours, options.theirs)] for _ in range(options.runs)]
        times = [[pair[side][0] for pair in runs] for side in (0, 1)]
        ratio = statistics.median(times[0]) / statistics.median(times[1])
        errors = [answer for pair in runs for _, answer in pair if answer.startswith("ERROR")]
        verdict = errors[0] if errors else "" if all(a[1] == b[1] for a, b in runs) else "THE ANSWERS DIFFER"
        ratios += [] if verdict else [ratio]
        wrong += bool(verdict)
        cells = "".join(f"{statistics.median(side):8.2f} ({max(side):5.2f})" for side in times)
        print(f"{name:28}{cells}{ratio:8.2f}  {verdict}", flush=True)
    if ratios:
        print(f"{len(ratios)} agree, {wrong} do not; geometric mean {statistics.geometric_mean(ratios):.2f}, worst {max(ratios):.2f}")
    sys.exit(bool(wrong))


main()
