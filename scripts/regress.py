#!/usr/bin/python3
"""Runs PostgreSQL's own regression SQL on Conclave and on PostgreSQL, and counts how the answers compare.

    scripts/regress.py CONCLAVE POSTGRES_SOURCE/src/test/regress [FILE ...] > differences

CONCLAVE is the program. Each file gets a new cluster and a new PostgreSQL 15, with only `test_setup.sql` before it.
`EXPLAIN` and psql's own commands are left out. Rows are compared as text, in any order.

A statement that Conclave refuses is not run on PostgreSQL either, so that the two stay in step. Later statements that
fail on both for want of it are counted as "after a refusal", and not as the same.
"""
import argparse
import collections
import contextlib
import functools
import multiprocessing
import re
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from psycopg import OperationalError, conninfo, pq

TOKEN = re.compile(
    r"""--[^\n]*|/\*.*?\*/|\\;|\\[^\n]*|\b[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|(\$\w*\$).*?\1|\w+|.""", re.S)
# Their answers say who or when is asking, or depend on the order of rows that have none.
UNREPEATABLE = re.compile(r"random\(|now\(\)|'now'|current_(time|user|database)|localtime|version\(|\boid\b", re.I)
PATIENCE = 20
Answer = collections.namedtuple("Answer", "state shown")


def statements(text, directory):
    """Yields each statement, with the data that follows it if it is a `COPY`."""
    sql, depth, position, data_file = "", 0, 0, None
    while match := TOKEN.match(text, position):
        token, position = match.group(), match.end()
        if named := re.match(r"\\set filename :abs_srcdir '/(.*)'", token):
            data_file = directory / named[1]
        if token.startswith(("--", "/*")) or (token[0] == "\\" and not token.startswith(("\\g", "\\;", "\\cross"))):
            sql += " "
        elif token[0] == "\\" and token != "\\;":
            sql, depth = "", 0
        elif token != ";" or depth > 0:
            sql += ";" if token == "\\;" else token
            opens = token == "(" or (token.lower() in ("atomic", "case") and re.search("begin atomic", sql, re.I))
            closes = token == ")" or (token.lower() == "end" and re.search("begin atomic", sql, re.I))
            depth += bool(opens) - bool(closes)
        else:
            sql, data, depth = sql.strip(), "", 0
            if re.match(r"copy .*from\s+stdin", sql, re.I | re.S):
                if rows := re.compile(r"[^\n]*\n((?:(?!^copy ).)*?)^\\\.$", re.I | re.M | re.S).match(text, position):
                    data, position = rows[1], rows.end()
            elif re.match(r"copy .*from :'filename'", sql, re.I) and data_file:
                sql, data = sql.replace(":'filename'", "STDIN"), data_file.read_text()
            if sql and not re.match(r"explain\b", sql, re.I) and not re.search(r"(?<![:\w\]\[]):['\"a-z]", sql):
                yield sql, data
            sql = ""


def ask(connection, sql, data=""):
    if connection.status != pq.ConnStatus.OK:
        return Answer("lost", "")
    timer = threading.Timer(PATIENCE, connection.get_cancel().cancel)
    timer.start()
    try:
        connection.send_query(sql.encode())
        copied = []
        for result in iter(connection.get_result, None):
            if result.status == pq.ExecStatus.COPY_IN:
                connection.put_copy_data(data.encode())
                connection.put_copy_end()
            elif result.status == pq.ExecStatus.COPY_OUT:
                copied += sorted(iter(lambda: bytes(connection.get_copy_data(0)[1]), b""))
    except OperationalError as error:
        return Answer("lost", str(error))
    finally:
        timer.cancel()
    if result.status == pq.ExecStatus.FATAL_ERROR:
        state, message = (result.error_field(ord(field)) for field in "CM")
        return Answer(state.decode() if state else "lost", (message or b"").decode(errors="replace"))
    columns = range(result.nfields)
    # Each system numbers the types of its users in its own way.
    heading = [(result.fname(column), min(result.ftype(column), 1 << 14)) for column in columns]
    rows = sorted(repr([result.get_value(row, column) for column in columns]) for row in range(result.ntuples))
    return Answer(None, (result.command_status, heading, rows, copied))


def connect(url):
    connection = pq.PGconn.connect(url.encode())
    assert connection.status == pq.ConnStatus.OK, connection.error_message
    connection.notice_handler = lambda _: None
    connection.nonblocking = 0
    ask(connection, "SET timezone = 'America/Los_Angeles'")
    return connection


def new_database(url):
    server, name = connect(url), "regression"
    ask(server, f"DROP DATABASE IF EXISTS {name} WITH (FORCE)")
    roles = server.exec_(b"SELECT quote_ident(rolname) FROM pg_roles WHERE rolname LIKE 'regress%'")
    for row in range(roles.ntuples):
        ask(server, f"DROP ROLE {roles.get_value(row, 0).decode()}")
    ask(server, f"CREATE DATABASE {name} TEMPLATE template0 LOCALE 'C.UTF-8'")
    return connect(conninfo.make_conninfo(url, dbname=name))


def follow(theirs, sql, data, ours):
    """PostgreSQL's answer. If Conclave's was an error, PostgreSQL is left as an error would leave it."""
    if ours.state is None or re.match(r"(commit|end|rollback|abort)\b", sql, re.I):
        return ask(theirs, sql, data)
    was_idle = theirs.transaction_status == pq.TransactionStatus.IDLE
    if was_idle:
        ask(theirs, "BEGIN")
    answer = None if ours.state == "0A000" else ask(theirs, sql, data)
    ask(theirs, "ROLLBACK" if was_idle else "SELECT 1/0")
    return answer


def judge(sql, ours, theirs, undisturbed):
    if ours.state == "0A000":
        return "same" if undisturbed == "0A000" else "refused"
    if ours.state is None and theirs.state is None:
        return "same" if ours == theirs or UNREPEATABLE.search(sql) else "ANOTHER ANSWER"
    if ours.state == undisturbed != None:
        return "same"
    if ours.state and theirs.state:
        return "after a refusal" if theirs.state != undisturbed else "ANOTHER ERROR"
    return "NOT REJECTED" if theirs.state else "REFUSED BY ANOTHER CODE"


@contextlib.contextmanager
def servers(conclave, port):
    """Starts a Conclave and a PostgreSQL, and gives their URLs."""
    run = lambda *words: subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, check=True).stdout
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        Path(directory).chmod(0o755)
        ours, postgres = f"--dir={directory}/ours", Path(__file__).parent / "postgres.sh"
        run(conclave, "init", ours, "--instances=1", "--disks=3", "--disk-size=2GiB", "--cache=256MiB", f"--port={port}")
        stack.callback(run, conclave, "down", ours)
        run(conclave, "up", "--detach", ours)
        stack.callback(run, postgres, "stop", f"{directory}/theirs")
        theirs = run("env", "PG_MEMORY=128MB", postgres, "start", f"{directory}/theirs", str(port + 5), "10").strip()
        yield run(conclave, "env", ours).removeprefix("export").replace("PGDATABASE", "dbname").replace("PG", "").lower(), theirs


def compare(options, name):
    read = lambda name: (options.directory / f"sql/{name}.sql").read_text(errors="replace")
    setup, script = (list(statements(read(it), options.directory)) for it in ("test_setup", name))
    counts, report = collections.Counter(), []
    with servers(options.conclave, options.port + 10 * multiprocessing.current_process()._identity[0]) as urls:
        theirs = new_database(urls[1])
        undisturbed = [ask(theirs, *statement).state for statement in setup + script]
        if "lost" in undisturbed:
            return name, counts, [f"PostgreSQL itself did not survive {name}"]
        ours, theirs = connect(urls[0]), new_database(urls[1])
        for position, (sql, data) in enumerate(setup + script):
            answer = ask(ours, sql, data)
            other = follow(theirs, sql, data, answer)
            verdict = judge(sql, answer, other, undisturbed[position])
            if position >= len(setup):
                counts[verdict] += 1
                if verdict.isupper() or verdict == "refused":
                    report.append(f"{verdict} in {name}: {' '.join(sql.split())[:600]}")
                    report += [f"    {it.state or ''} {it.shown}"[:600] for it in (answer, other) if it]
            if answer.state == "lost":
                counts["NOT RUN"] += len(setup + script) - position - 1
                break
    return name, counts, report


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, kind in [("conclave", str), ("directory", Path)]:
        parser.add_argument(name, type=kind)
    parser.add_argument("files", nargs="*")
    parser.add_argument("--port", type=int, default=5500)
    parser.add_argument("--jobs", type=int, default=2)
    options = parser.parse_args()
    scheduled = re.findall(r"^test: (.*)", (options.directory / "parallel_schedule").read_text(), re.M)
    files = options.files or [name for name in " ".join(scheduled).split() if name != "test_setup"]
    total = collections.Counter()
    with ProcessPoolExecutor(options.jobs) as pool:
        for name, counts, report in pool.map(functools.partial(compare, options), files):
            total += counts
            print(*report, sep="\n", flush=True)
            print(name, dict(counts), file=sys.stderr)
    for verdict, count in total.most_common():
        print(f"{verdict.lower():24} {count:6} {count / total.total():6.1%}", file=sys.stderr)


if __name__ == "__main__":
    main()
