#!/usr/bin/env python3
"""Does each kind of large work in turn beside a running `conclave bench`, and tells what it cost the payments.

    conclave bench --steps run --rate 40000 --p99 50ms --warmup 0s --duration 400s --start-at $T --json a.json &
    scripts/office.py work CONCLAVE --start-at $T --json office.json; wait
    scripts/office.py judge office.json a.json [b.json ...]      # one for each machine that sent payments

The cluster is that of $CONCLAVE_DIR. What is added to the ledger is taken away again, so its books still verify.
"""
import argparse
import json
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

QUERIES = Path(__file__).resolve().parent.parent / "workload/reports/ledger-queries.sql"
LONGEST_WAIT_MS = 250
# Uploads lie among the payments' keys, and are told from them by their date.
LONG_AGO, IS_OLD, DORMANT = "2000-01-01", "booked_at < '2001-01-01'", 10**12
UNDO = [
    "DROP TABLE IF EXISTS office_daily, office_totals, office_archive, office_disputes",
    "DROP INDEX IF EXISTS office_by_payer, office_by_reference",
    "ALTER TABLE transfers DROP CONSTRAINT IF EXISTS office_sane, DROP CONSTRAINT IF EXISTS office_payer",
    "ALTER TABLE transfers DROP COLUMN IF EXISTS office_memo, DROP COLUMN IF EXISTS office_token",
]


class Office:
    def __init__(self, options):
        self.options, self.log, self.scratch = options, [], tempfile.TemporaryDirectory()
        instances = json.loads(self.conclave("status", "--json"))["instances"]
        self.exports = [self.conclave("env", "--instance", str(n + 1)) for n in range(len(instances))]

    def conclave(self, *words):
        return subprocess.run([self.options.conclave, *words], capture_output=True, text=True, check=True).stdout

    def others(self):
        """The instances that are not the hub, counted from 0."""
        instances = json.loads(self.conclave("status", "--json"))["instances"]
        hubs = [it["activity"]["transactions"]["hub"] for it in instances if it["activity"]]
        hubs = {hub["node"] - 1 for hub in hubs if hub}
        return [n for n in range(len(instances)) if n not in hubs] or [0]

    def psql(self, statements, instance=None):
        exports = self.exports[self.desk if instance is None else instance]
        statements = [f"SET statement_timeout = '{self.options.limit}s'", *statements]
        command = ["psql", "-XAt", "-v", "ON_ERROR_STOP=1", *(f"--command={it}" for it in statements)]
        done = subprocess.run(["sh", "-c", f'{exports}\nexec "$@"', "-", *command], capture_output=True, text=True)
        return done.stderr.strip().split("\n")[0] if done.returncode else done.stdout.strip().split("\n")[-1][:40]

    def write_files(self, name, count, rows):
        """Transfers with random keys, which no payment has: theirs are not negative."""
        paths, draw = [f"{self.scratch.name}/{name}-{n}" for n in range(count)], random.getrandbits
        for path in paths:
            row = lambda: f"{draw(32) % 3000}\t{-1 - draw(62)}\t{1 + draw(9)}\t{1 + draw(9)}\t1\t{LONG_AGO}\n"
            Path(path).write_text("".join(row() for _ in range(rows)))
        return [rf"\copy transfers (bank, reference, payer, payee, amount, booked_at) FROM '{it}'" for it in paths]

    def from_all(self, copies):
        with ThreadPoolExecutor(8) as pool:
            outcomes = pool.map(lambda n: self.psql(copies[n::8], n % len(self.exports)), range(8))
        return max(outcomes, key=lambda it: "ERROR" in it)

    def report_through_restart(self):
        other = next(n for n in self.others() if n != self.desk)
        restart = [self.options.conclave, "instances", "restart", str(other + 1)]
        restarting = subprocess.Popen(restart, stdout=subprocess.DEVNULL) if self.options.restart else None
        count = "SELECT count(*) FROM transfers"
        export = r"\copy transfers TO '/dev/null'"
        outcome = self.psql(["BEGIN READ ONLY", count, "SELECT pg_sleep(5)", export, count])
        return "ERROR: the restart failed" if restarting and restarting.wait() else outcome

    def cancelled(self, statement):
        outcome = self.psql(["SET statement_timeout = '500ms'", statement])
        return "cancelled" if "statement timeout" in outcome else outcome

    def jobs(self):
        rows, sql = self.options.rows, lambda *statements: lambda: self.psql(statements)
        reports = dict(re.findall(r"^-- (\S+)\n(.*?);", QUERIES.read_text(), re.M | re.S))
        one, eight = self.write_files("one", 1, rows), self.write_files("eight", 8, rows // 8)
        batches = self.write_files("batch", max(8, rows // 5000), 5000)
        index = "CREATE INDEX office_by_payer ON transfers (payer)"
        return {
            "nothing": sql("SELECT pg_sleep(10)"),
            "cancelled-index": lambda: self.cancelled(index),
            "index": sql(index),
            "unique-index": sql("CREATE UNIQUE INDEX CONCURRENTLY office_by_reference ON transfers (reference)"),
            "copy": sql(*one),
            "copy-8-files": lambda: self.from_all(eight),
            "copy-8-batches": lambda: self.from_all(batches),
            "insert": sql(f"""INSERT INTO transfers SELECT g % 3000, -1 - (random() * 4e18)::bigint, 1, 2, 1, '{LONG_AGO}'
                FROM generate_series(1, {rows}) g"""),
            "update": sql(f"UPDATE transfers SET payer = payer + 1 WHERE {IS_OLD} AND bank < 750"),
            "purge-into-archive": sql(
                "CREATE TABLE office_archive (bank int, reference bigint, amount bigint, PRIMARY KEY (bank, reference))",
                f"""WITH gone AS (DELETE FROM transfers WHERE {IS_OLD} AND bank < 1500 RETURNING bank, reference, amount)
                    INSERT INTO office_archive SELECT * FROM gone"""),
            "purge-referenced": sql(
                "CREATE TABLE office_disputes (bank int, reference bigint, FOREIGN KEY (bank, reference) REFERENCES transfers)",
                "INSERT INTO office_disputes SELECT bank, reference FROM transfers WHERE bank = 7 AND reference > 0 LIMIT 10",
                f"DELETE FROM transfers WHERE {IS_OLD}"),
            "drop-indexes": sql(*UNDO[:2]),
            "check": sql("ALTER TABLE transfers ADD CONSTRAINT office_sane CHECK (amount < 1e15)"),
            "foreign-key": sql("ALTER TABLE transfers ADD CONSTRAINT office_payer FOREIGN KEY (payer) REFERENCES accounts"),
            "purge-parents": sql(
                f"INSERT INTO accounts SELECT {DORMANT} + g, 'dormant', 0, 0 FROM generate_series(1, {rows // 4}) g",
                f"DELETE FROM accounts WHERE id > {DORMANT}"),
            "drop-constraints": sql(UNDO[2]),
            "column": sql("ALTER TABLE transfers ADD COLUMN office_memo text DEFAULT 'none' NOT NULL"),
            "volatile-column": sql("ALTER TABLE transfers ADD COLUMN office_token float8 DEFAULT random()"),
            "drop-columns": sql(UNDO[3]),
            "summary": sql("CREATE TABLE office_daily (total numeric)",
                           "INSERT INTO office_daily SELECT sum(balance) FROM accounts"),
            "create-table-as": sql("CREATE TABLE office_totals AS SELECT payer, sum(amount) FROM transfers GROUP BY 1"),
            "index-join": sql("SELECT sum(balance) FROM transfers JOIN accounts ON id = payee WHERE bank < 30"),
            "not-exists": sql(reports["transfers-without-debit"]),
            "group": sql(reports["by-pair"]),
            "window": sql(reports["largest-of-each"]),
            "hash-join": sql(reports["entries-against-transfers"]),
            "export-and-restart": self.report_through_restart,
        }

    def work(self):
        options = self.options
        jobs = {name: job for name, job in self.jobs().items() if re.search(options.only, name)}
        time.sleep(max(0, options.start_at + 5 - time.time()))
        for name, job in jobs.items():
            others = self.others()
            hubs = [n for n in range(len(self.exports)) if n not in others]
            self.desk = (hubs if options.on_hub and hubs else others)[-1]
            began = time.time() - options.start_at
            outcome, ended = job(), time.time() - options.start_at
            self.log.append({"name": name, "began": began, "ended": ended, "outcome": outcome})
            print(f"{name:20} {began:6.1f} to {ended:6.1f} s  {outcome}", flush=True)
            Path(options.json).write_text(json.dumps(self.log))
            time.sleep(options.rest)
        leftovers = [f"DELETE FROM transfers WHERE {IS_OLD}", f"DELETE FROM accounts WHERE id > {DORMANT}"]
        print("tidying up:", self.psql(UNDO + leftovers))


def judge(options):
    """A job answers for the payments that were acknowledged from its start until a second after its end."""
    runs = [json.loads(Path(it).read_text())["run"] for it in options.benches]
    limit, missed = runs[0]["p99_limit_ms"], 0
    print(f"{'':20}{'seconds':>8}{'settled/s':>10}{f'over {limit:.0f} ms':>12}   p99 of each 1/4 s: median, worst   longest")
    for job in json.loads(Path(options.log).read_text()):
        is_within = lambda point: job["began"] < point["second"] <= job["ended"] + 1
        points = [point for run in runs for point in run["timeline"] if is_within(point)]
        if job["ended"] > min(run["seconds"] for run in runs) or not points:
            print(f"{job['name']:20}{job['ended'] - job['began']:8.1f}   the payments had ended")
            continue
        rates, p99s = [it["settled_per_second"] for it in points], [it["p99_ms"] for it in points]
        late, longest = sum(it["late"] for it in points) / max(1, sum(rates) / 4), max(it["max_ms"] for it in points)
        is_missed = late > 0.01 or longest > LONGEST_WAIT_MS or not sum(rates) or "ERROR" in job["outcome"]
        missed += is_missed
        print(f"{job['name']:20}{job['ended'] - job['began']:8.1f}{statistics.mean(rates) * len(runs):10.0f}{late:12.2%}"
              f"{statistics.median(p99s):28.1f}{max(p99s):7.0f}{longest:10.0f}  {'MISSED' if is_missed else '      '} {job['outcome']}")
    sys.exit(bool(missed))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    work = commands.add_parser("work")
    work.add_argument("conclave", help="the program")
    work.add_argument("--start-at", type=int, required=True, help="as given to the bench")
    work.add_argument("--json", required=True)
    work.add_argument("--rows", type=int, default=1_000_000, help="of each upload; making them takes 10 s a million")
    work.add_argument("--only", default="", help="a pattern for the names of jobs")
    work.add_argument("--limit", type=int, default=120, help="seconds for one statement")
    work.add_argument("--rest", type=float, default=2, help="seconds between jobs")
    work.add_argument("--on-hub", action="store_true", help="send the work to the hub, rather than away from it")
    work.add_argument("--restart", action="store_true", help="restart an instance of this machine during the export")
    judged = commands.add_parser("judge")
    judged.add_argument("log")
    judged.add_argument("benches", nargs="+")
    options = parser.parse_args()
    Office(options).work() if options.command == "work" else judge(options)


main()
