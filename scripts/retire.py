#!/usr/bin/env python3
"""Settles payments for four spans of retention, raises the horizon on each of a span's 40 days, and prints what that cost.

    scripts/retire.py BINARY [--span 60] [--rate 40000] [--kills 6]

What the kept rows need is taken from the first span, in which none has expired. It fails if the runs later take over 1.15 times that,
if reads of runs or processor time are a tenth greater in the last span than in the one before, if the books are wrong,
or if one more rise keeps other rows than it should.
"""

import argparse
import itertools
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from stream import Cluster, processor_seconds

SPANS, DAYS = 4, 40
SPACE_LIMIT, GROWTH_LIMIT = 1.15, 1.1
# A payment is dated when it begins, and numbered when it commits. So for this long after the horizon, the numbers may have gaps.
EDGE_SECONDS = 5
PATIENCE_SECONDS = 600
BOOKS = """WITH recent AS (SELECT account, min(number) AS oldest FROM entries WHERE booked_at >= '{}' GROUP BY account)
    SELECT (SELECT sum(balance) - count(*) * 1000000000000 FROM accounts), (SELECT sum(entries) FROM accounts),
    (SELECT count(*) FROM transfers), (SELECT count(*) FROM entries), (SELECT sum(amount) FROM entries),
    (SELECT count(*) FROM (SELECT account, oldest, count(*) AS kept, max(number) AS newest
            FROM entries JOIN recent USING (account) WHERE number >= oldest GROUP BY account, oldest) e
        JOIN accounts ON id = account WHERE newest <> entries OR kept <> newest - oldest + 1)"""
# Of the rows that meet a condition. It ends with the accounts whose numbers have gaps among those.
DIGEST = """SELECT * FROM (SELECT count(*), sum(amount) FROM transfers WHERE {0}) t,
    (SELECT sum(kept), sum(account * numbers), count(*) FILTER (WHERE kept <> width) FROM
        (SELECT account, count(*) AS kept, sum(number) AS numbers, max(number) - min(number) + 1 AS width
            FROM entries WHERE {0} GROUP BY account) a) e"""


@dataclass
class Day:
    """Its end, just after the horizon has risen."""

    second: float
    rise_ms: float
    run_bytes: int
    disk_bytes: int
    runs: int
    depth: int
    used: Counter[str]


def sql(cluster: Cluster, text: str) -> list[str]:
    """The lines of the answer, and then its time."""
    variables = dict(word.split("=", 1) for word in shlex.split(cluster.ask("env")) if "=" in word)
    command = ["psql", "-XAtq", "-vON_ERROR_STOP=1", "-c", r"\timing", "-c", text]
    return subprocess.check_output(command, env=os.environ | variables, text=True).splitlines()


def alter(cluster: Cluster, setting: str) -> float:
    """Returns the milliseconds that it took."""
    return float(sql(cluster, f"ALTER TABLE entries SET ({setting}); ALTER TABLE transfers SET ({setting})")[-1].split()[1])


def usage(status: Any) -> dict[tuple[str, int, int], float]:
    """Each counter so far, with the life of an instance that it belongs to."""
    counters: dict[tuple[str, int, int], float] = {}
    for it in (it for it in status["instances"] if it.get("activity")):
        store, life = it["activity"]["runs"]["store"], (it["pid"], it["incarnation"])
        counters |= {(name, *life): store[name] for name in ("reads", "written_bytes")}
        counters["microseconds", it["pid"], 0] = processor_seconds([it["pid"]]) * 1e6
    return counters


def kill(cluster: Cluster, status: Any, kind: str) -> None:
    hub = next(it["instance"] for it in status["homes"] if it["is_hub"])
    victims = status["disks"] if kind == "disk" else [it for it in status["instances"] if (it["id"] == hub) == (kind == "hub")]
    victim = victims[status["epoch"] % len(victims)]
    print(f"killing {kind} {victim['id']}", file=sys.stderr)
    os.kill(victim["pid"], signal.SIGKILL)
    time.sleep(1)
    cluster.ask("up --detach")


def retire(flags: argparse.Namespace, cluster: Cluster, began: int) -> list[Day]:
    days, before, kinds = [], usage(cluster.status()), itertools.cycle(["hub", "instance", "disk"])
    fatal = {DAYS + (SPANS - 1) * DAYS * (2 * it + 1) // (2 * flags.kills) for it in range(flags.kills)}
    for number in range(1, SPANS * DAYS + 1):
        time.sleep(max(began + number * flags.span / DAYS - time.time(), 0))
        now = time.time()
        rise_ms = alter(cluster, f"retain_from = '{datetime.fromtimestamp(now - flags.span, UTC)}'")
        status, used = cluster.status(), Counter[str]()
        for key, count in usage(status).items():
            used[key[0]] += round(count - before.get(key, 0))
            before[key] = count
        runs, disk_bytes = Counter(status["runs"]), sum(it["used_bytes"] or 0 for it in status["disks"])
        days.append(Day(now - began, rise_ms, runs["bytes"], disk_bytes, runs["count"], runs["depth"], used))
        if flags.verbose:
            print(days[-1], file=sys.stderr)
        if number in fatal:
            kill(cluster, status, next(kinds))
    return days


def judge_spans(days: list[Day], span: int, timeline: Any) -> bool:
    def settled(until: float) -> int:
        return sum(it["settled"] for it in timeline if until - span < it["second"] <= until)

    payment_bytes = days[DAYS - 1].run_bytes / settled(days[DAYS - 1].second)
    costs, most = [], 0.0
    for first in range(0, len(days), DAYS):
        some = days[first : first + DAYS]
        payments = settled(some[-1].second)
        ratios = [it.run_bytes / (payment_bytes * settled(it.second)) for it in some]
        each = {name: sum(it.used[name] for it in some) / payments for name in some[0].used}
        print(
            f"span {first // DAYS + 1}: {payments:,} payments; at most {max(it.run_bytes for it in some) >> 20} MiB",
            f"in {max(it.runs for it in some)} runs and {max(it.depth for it in some)} layers,",
            f"{max(ratios):.3f} times the kept rows (mean {sum(ratios) / DAYS:.3f}), {max(it.disk_bytes for it in some) >> 20} MiB of the disks;",
            f"for each payment {each['reads']:.3f} reads, {each['written_bytes']:.0f} bytes of runs written, {each['microseconds']:.0f} µs",
        )
        costs.append(each)
        most = max(most, *ratios) if first else 0
    print(f"a kept payment takes {payment_bytes:.0f} bytes; the longest rise of the horizon: {max(it.rise_ms for it in days):.0f} ms")
    return most <= SPACE_LIMIT and all(costs[-1][it] <= GROWTH_LIMIT * costs[-2][it] for it in ("reads", "microseconds"))


def judge_books(cluster: Cluster, report: Any, began: int, horizon: float) -> bool:
    """`horizon` is in seconds from the start."""
    edge = datetime.fromtimestamp(began + horizon + EDGE_SECONDS, UTC)
    surplus, posted, transfers, entries, gain, with_gaps = map(int, sql(cluster, BOOKS.format(edge))[0].split("|"))
    fates = Counter[str]()
    for fate, count in (it for journal in report["acknowledgements"] for it in journal["fates"]):
        fates[fate] += count
    kept = sum(it["settled"] for it in report["run"]["timeline"] if it["second"] > horizon + EDGE_SECONDS)
    print(f"{fates['settled']:,} payments were acknowledged, {posted // 2:,} booked and {transfers:,} kept, of at least {kept:,}")
    is_whole = 0 <= posted - 2 * fates["settled"] <= 2 * fates["unknown"] and transfers >= kept and entries == 2 * transfers
    is_right = is_whole and (surplus, gain, with_gaps) == (0, 0, 0)
    print("The books are", "right." if is_right else f"WRONG: {surplus=} {entries=} {gain=} {with_gaps=}.")
    print(cluster.ask("check").splitlines()[-1])
    return is_right


def judge_edge(cluster: Cluster, horizon: datetime) -> bool:
    """The books say nothing of the rows next to the horizon. So it rises once more, into rows that they have shown to be whole."""
    due = sql(cluster, DIGEST.format(f"booked_at >= '{horizon}'"))[0]
    before, deadline = cluster.status()["runs"]["bytes"], time.time() + PATIENCE_SECONDS
    alter(cluster, f"retain_from = '{horizon}'")
    while True:
        has_shrunk = cluster.status()["runs"]["bytes"] <= before * 3 / 4
        kept = sql(cluster, DIGEST.format("true"))[0]
        if has_shrunk or kept != due or time.time() > deadline:
            break
        time.sleep(1)
    print("A last rise keeps", "exactly its rows:" if kept == due else f"the WRONG rows, {kept} for", due)
    if kept == due and not has_shrunk:
        print("The runs have NOT shrunk.")
    return kept == due and has_shrunk


def play(flags: argparse.Namespace, cluster: Cluster) -> bool:
    ledger = Path(__file__).parent.parent / "workload/ledgers/dated.sql"
    bench, result = f"bench --quiet --ledger {ledger} --accounts {flags.accounts}", cluster.directory / "run.json"
    cluster.ask(f"{bench} --steps load")
    alter(cluster, "retention_column = booked_at")
    began = int(time.time()) + 5
    traffic = f"--rate {flags.rate} --start-at {began} --warmup 0s --duration {SPANS * flags.span}s {flags.bench}"
    with cluster.running(f"{bench} --steps run {traffic} --json {result}") as payments:
        days = retire(flags, cluster, began)
        if payments.wait():
            raise SystemExit("the payments have failed")
    report = json.loads(result.read_text())
    is_flat = judge_spans(days, flags.span, report["run"]["timeline"])
    print("payments: p99 {p99_ms:.0f} ms, the longest {max_ms:.0f} ms".format(**report["run"]["latency"]), flush=True)
    is_right = judge_books(cluster, report, began, days[-1].second - flags.span)
    middle = datetime.fromtimestamp(began + days[-1].second - flags.span / 2, UTC)
    return judge_edge(cluster, middle) and is_right and is_flat


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--span", type=int, default=60, help="the seconds for which rows are kept")
    parser.add_argument("--rate", type=int, default=40_000, help="payments offered each second")
    parser.add_argument("--accounts", type=int, default=100_000)
    parser.add_argument("--kills", type=int, default=0, help="of the hub, another instance and a disk in turn, after the first span")
    parser.add_argument("--cluster", default="--instances 8 --disks 24 --cache 128MiB", help="flags for `init`")
    parser.add_argument("--tuning", default="", help="lines for cluster.toml")
    parser.add_argument("--bench", default="--connections 1000", help="flags for the payments")
    parser.add_argument("--verbose", action="store_true", help="show each day")
    parser.add_argument("--port", type=int, default=21000)
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="conclave-retire.", dir=os.environ.get("TMPDIR", "/var/tmp")) as scratch:
        cluster = Cluster(flags.binary, Path(scratch) / "data")
        cluster.ask(f"init --port {flags.port} {flags.cluster}")
        with (cluster.directory / "cluster.toml").open("a") as config:
            config.write(f"\n[tuning]\n{flags.tuning}\n")
        try:
            cluster.ask("up --detach")
            sys.exit(not play(flags, cluster))
        finally:
            cluster.ask("down")


if __name__ == "__main__":
    main()
