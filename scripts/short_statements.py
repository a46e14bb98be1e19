#!/usr/bin/env python3
"""Times drawn short statements on Conclave and on PostgreSQL, and lists those that are over three times slower here.

Usage: scripts/short_statements.py OURS THEIRS [--rows N] [--statements N] [--seed N]

Both are connection strings. It makes a schema `short`, and drops it again. It fails if any answers differ.
"""

import argparse
import random
import statistics
import sys
import time

import psycopg

SCHEMA = """
CREATE SCHEMA short; SET search_path = short;
CREATE TABLE account (bank int, id int, iban text UNIQUE, owner text, closed date, PRIMARY KEY (bank, id));
CREATE TABLE payment (id bigint PRIMARY KEY, bank int, payer int, payee int, amount numeric, state text, ref text, facts jsonb, at timestamptz);
INSERT INTO account SELECT n % 10, n, 'DE' || n, 'Owner ' || n, CASE WHEN n > 5 THEN date '2027-01-01' END FROM generate_series(1, {accounts}) n;
INSERT INTO payment SELECT n, (1 + n % {accounts}) % 10, 1 + n % {accounts}, 1 + n * 7 % {accounts}, n % 1000 * 0.01,
    CASE WHEN n % 5000 = 0 THEN 'open' ELSE 'done' END, 'R' || n, jsonb_build_object('order', 'o' || n),
    timestamptz '2027-01-01 00:00+00' + n * interval '1 s' FROM generate_series(1, {rows}) n;
CREATE INDEX ON account (lower(owner)); CREATE INDEX ON account (closed);
CREATE INDEX ON payment (payer, at); CREATE INDEX ON payment (payee); CREATE INDEX ON payment (ref text_pattern_ops);
CREATE INDEX ON payment ((facts ->> 'order')); CREATE INDEX ON payment USING gin (facts); CREATE INDEX ON payment (at) WHERE state = 'open';
CREATE VIEW plain AS SELECT * FROM payment;
CREATE VIEW joined AS SELECT p.*, a.iban FROM payment p JOIN account a ON (a.bank, a.id) = (p.bank, p.payer);
ANALYZE
"""
SOURCES = ["payment", "plain", "joined", "(SELECT * FROM payment WHERE amount >= 0)"]
CONDITIONS = [
    "p.id = {a}",
    "p.id IN ({a}, {b})",
    "p.id = ANY (ARRAY[{a}, {b}])",
    "p.id BETWEEN {a} AND {a} + 20",
    "p.id IN (SELECT unnest(ARRAY[{a}, {b}]))",
    "p.id = (SELECT max(id) FROM payment)",
    "p.payer = {a}",
    "p.payer = {a} OR p.payee = {b}",
    "(p.payer, p.payee) IN (({a}, {b}), ({b}, {a}))",
    "p.payer IN (SELECT id FROM account WHERE iban = 'DE{a}')",
    "p.payer IN (SELECT id FROM account WHERE closed IS NULL)",
    "EXISTS (SELECT FROM account WHERE id = p.payer AND lower(owner) = 'owner {a}')",
    "p.ref LIKE 'R{a}%'",
    "p.facts ->> 'order' = 'o{a}'",
    """p.facts @> '{{"order": "o{a}"}}'""",
    "p.state = 'open'",
]
FORMS = [
    "SELECT p.id, p.amount FROM {source} p WHERE {condition}",
    "SELECT count(*), sum(p.amount), min(p.id), max(p.id) FROM {source} p WHERE {condition}",
    "SELECT p.id FROM {source} p WHERE {condition} ORDER BY p.at DESC LIMIT 3",
    "SELECT p.id FROM {source} p WHERE {condition} ORDER BY p.id LIMIT 3",
    "SELECT EXISTS (SELECT FROM {source} p WHERE {condition})",
    "SELECT p.id, o.owner FROM {source} p LEFT JOIN account o ON o.bank = p.bank AND o.id = p.payer WHERE {condition}",
    "WITH p AS (SELECT * FROM {source} s) SELECT DISTINCT p.payee FROM p WHERE {condition}",
    "SELECT p.id FROM payment p WHERE {condition} FOR UPDATE",
    "UPDATE payment p SET amount = amount + 1 WHERE {condition} RETURNING p.id",
    "DELETE FROM payment p WHERE ({condition}) AND amount < 0 RETURNING p.id",
]


def run(connection: psycopg.Connection, text: str) -> tuple[float, list[str]]:
    started = time.perf_counter()
    rows = connection.execute(text.encode()).fetchall()
    return time.perf_counter() - started, sorted(map(repr, rows))


def compare(
    both: list[psycopg.Connection], template: str, accounts: int
) -> tuple[float, float]:
    """Returns the median times, ours first."""
    times = []
    for _ in range(5):
        a, b = (random.randint(accounts // 10, accounts) for _ in "ab")
        text = template.format(a=a, b=b)
        (ours, our_rows), (theirs, their_rows) = (run(it, text) for it in both)
        if our_rows != their_rows:
            sys.exit(f"the answers differ: {text}")
        times.append((ours, theirs))
    return statistics.median(it[0] for it in times), statistics.median(
        it[1] for it in times
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs=2)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--statements", type=int, default=200)
    parser.add_argument("--seed", type=int)
    options = parser.parse_args()
    random.seed(options.seed)
    both, accounts = (
        [psycopg.connect(it, autocommit=True) for it in options.servers],
        options.rows // 10,
    )
    templates = sorted(
        {
            form.format(source=source, condition=it)
            for form in FORMS
            for source in SOURCES
            for it in CONDITIONS
        }
    )
    templates = random.sample(templates, min(options.statements, len(templates)))
    for connection in both:
        connection.execute(SCHEMA.format(rows=options.rows, accounts=accounts).encode())
    try:
        timed = [(*compare(both, it, accounts), it) for it in templates]
    finally:
        for connection in both:
            connection.execute("DROP SCHEMA short CASCADE")
    slow = sorted((it for it in timed if it[0] > 3 * it[1]), reverse=True)
    for ours, theirs, template in slow:
        print(f"{ours * 1e3:8.2f} ms {theirs * 1e3:6.2f} ms  {template}")
    ratio = statistics.median(it[0] / it[1] for it in timed)
    print(
        f"{len(slow)} of {len(timed)} are over three times slower; the median takes {ratio:.1f} times as long"
    )


if __name__ == "__main__":
    main()
