#!/usr/bin/python3
"""Counts the instructions that a request costs an instance, stage by stage, with callgrind.

    scripts/instructions.py target/release/conclave
    scripts/instructions.py --cases history,text --functions 30 old/conclave

Timings on a shared machine cannot see a change of 5%; these counts can. Only user space is counted. Each ledger gets a
scratch cluster on the ports from 15433, whose instances have one thread each. 200 connections send in rounds.

A stage is a group of crates. What a library does counts for the stage that called it. Heartbeats are left out, since
they go by the clock. Callgrind's files are kept in target/instructions, for callgrind_annotate.
Their event `Ge` counts atomic instructions.
"""

import argparse
import json
import os
import random
import re
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import groupby
from pathlib import Path

import psycopg

ROOT = Path(__file__).resolve().parent.parent
LIMITS = ROOT / "scripts/instruction-limits.json"
KEPT = ROOT / "target/instructions"
PORT = 15433
CONNECTIONS = 200
REQUESTS = 2000

STATEMENTS = {
    b"record": b"INSERT INTO transfers (bank, reference, payer, payee, amount) VALUES ($1, $2, $3, $4, $5)",
    b"post": b"UPDATE accounts SET balance = balance + $1, entries = entries + 1 WHERE id = $2",
    b"recent": b"SELECT number, amount, balance FROM entries WHERE account = $1 ORDER BY number DESC LIMIT 10",
    b"enter": b"INSERT INTO entries SELECT id, entries, $1, $2, $3, balance FROM accounts WHERE id = $4",
}

STAGES = {
    "wire": ["wire"],
    "session": ["session", "routing", "instance"],
    "sql": ["plan", "execute", "value", "syntax", "sequences", "sql"],  # The last is release 0.1's.
    "transaction": ["transaction", "locks", "masters"],
    "trees": ["tree", "pages"],
    "runs": ["runs", "compaction"],
    "log+mesh": ["redo", "disk", "storage", "transport", "mesh", "cluster", "backup"],
    "runtime": ["runtime", "profile"],
}
STAGE_OF = {crate: stage for stage, crates in STAGES.items() for crate in crates}


@dataclass(frozen=True)
class Ledger:
    file: str | None = None
    accounts: int = 200_000
    history: int = 0
    instances: int = 1


@dataclass(frozen=True)
class Case:
    ledger: Ledger = Ledger()
    reads: bytes = b""  # The name of a query, if it sends no payments.
    is_plain: bool = False  # A payment is five statements, and not a call.
    depth: int = 1  # How many requests a connection sends before it waits.
    shares_sync: bool = False


CASES = {
    "transfer": Case(),
    "read": Case(reads=b"r"),
    "recent": Case(reads=b"recent"),
    "pipeline": Case(depth=100),
    "batch": Case(depth=100, shares_sync=True),
    "statements": Case(is_plain=True),
    "history": Case(Ledger(history=200_000)),
    # Half of the clients are the hub's own. The other instance is also its standby.
    "forwarded": Case(Ledger(instances=2)),
    "forwarded-read": Case(Ledger(instances=2), reads=b"r"),
    "forwarded-pipeline": Case(Ledger(instances=2), depth=100),
    **{file.stem: Case(Ledger(str(file), 20_000)) for file in sorted((ROOT / "workload/ledgers").glob("*.sql"))},
}


class Profile:
    """What callgrind wrote for one thread."""

    def __init__(self, path: Path) -> None:
        # A place is a function, and the crate of the lines in it, which may have been inlined.
        self.costs: Counter[tuple[str, str | None]] = Counter()
        self.callers: defaultdict[str, Counter[tuple[str, str | None]]] = defaultdict(Counter)
        self.calls: Counter[str] = Counter()
        self.known_shares: dict[str, dict[str, float]] = {}
        names: dict[tuple[bool, str], str] = {}
        function, callee, file, is_call = "", "", "", False
        for line in path.read_text(errors="replace").splitlines():
            if found := re.match(r"(c?f[lien])=\((\d+)\) ?(.*)", line):
                kind, number, name = found.groups()
                name = names.setdefault((kind.endswith("n"), number), name)
                if kind == "fn":
                    function = name
                elif kind == "cfn":
                    callee = name
                elif not kind.startswith("c"):
                    file = name
            elif line.startswith("calls="):
                self.calls[callee] += int(line[6:].split()[0])
                is_call = True
            elif found := re.match(r"[-+*\d]\S* (\d+)", line):
                place = (function, crate_in(r"crates/(\w+)/src", file) or crate_in(r"^<?conclave_(\w+?)::", function))
                (self.callers[callee] if is_call else self.costs)[place] += int(found[1])
                is_call = False

    def shares(self, function: str, crate: str | None) -> dict[str, float]:
        """The crates on whose behalf a place runs."""
        if crate:
            return {crate: 1}
        if function not in self.known_shares:
            self.known_shares[function] = {}  # A recursive call says nothing.
            sums = self.by_crate(self.callers[function])
            total = sum(sums.values())
            self.known_shares[function] = {name: sums[name] / total for name in sums} if total else {"runtime": 1}
        return self.known_shares[function]

    def by_crate(self, costs: Counter[tuple[str, str | None]]) -> dict[str, float]:
        sums: defaultdict[str, float] = defaultdict(float)
        for place, cost in costs.items():
            for crate, share in self.shares(*place).items():
                sums[crate] += cost * share
        return sums

    def is_of_heartbeats(self) -> bool:
        return self.by_crate(self.costs)["cluster"] > self.costs.total() / 10


def crate_in(pattern: str, name: str) -> str | None:
    found = re.search(pattern, name)
    return found[1] if found and found[1] in STAGE_OF else None


def execution(statement: bytes, *integers: int, first_size: int = 8) -> bytes:
    """A Bind and an Execute, all in binary."""
    bind = b"\0" + statement + b"\0" + struct.pack(">hhh", 1, 1, len(integers))
    for position, integer in enumerate(integers):
        size = 8 if position else first_size
        bind += size.to_bytes(4, "big") + integer.to_bytes(size, "big", signed=True)
    bind += struct.pack(">hh", 1, 1)
    return b"B" + struct.pack(">i", len(bind) + 4) + bind + b"E\0\0\0\x09\0\0\0\0\0"


class Cluster(ExitStack):
    """Disks, and instances that can be started with or without callgrind."""

    def __init__(self, program: str, ledger: Ledger) -> None:
        super().__init__()
        self.ledger = ledger
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="conclave-"))) / "cluster"
        self.command = [program, "--dir", str(self.directory)]
        self.instances: list[subprocess.Popen[bytes]] = []
        self.connections: list[psycopg.Connection[tuple[object, ...]]] = []
        self.random = random.Random(1)
        self.reference = 0

    def run(self, arguments: str, *more: str) -> str:
        done = subprocess.run([*self.command, *arguments.split(), *more], capture_output=True, text=True, check=False)
        return done.stdout if done.returncode == 0 else sys.exit(f"conclave {arguments}: {done.stderr}")

    def spawn(self, command: list[str]) -> subprocess.Popen[bytes]:
        with (KEPT / "log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def load(self) -> None:
        ledger = self.ledger
        self.run(f"init --instances {ledger.instances} --disks 3 --cache 256MiB --redo 128MiB --port {PORT}")
        configuration = self.directory / "cluster.toml"
        plain = configuration.read_text()
        if ledger.history:
            configuration.write_text(plain + '[tuning]\ndelta = "2MiB"\n')
        for disk in "123":
            self.spawn([*self.command, "disk", disk])
        self.run("format")
        self.start([])
        rows = ["--ledger", ledger.file] if ledger.file else ["--history", str(ledger.history)]
        self.run(f"bench --steps load --quiet --accounts {ledger.accounts}", *rows)
        if ledger.history:
            # These are flushed every few thousand, so that the runs lie in several layers.
            self.connect()
            self.send(Case(), 30_000)
        for instance in self.instances:
            instance.send_signal(signal.SIGINT)
        for instance in self.instances:
            instance.wait()
        configuration.write_text(plain + "[tuning]\nslow_instance_ms = 0\n")
        options = "--tool=callgrind --instr-atstart=no --fair-sched=yes --separate-threads=yes --collect-bus=yes"
        shim = self.directory / "shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, ROOT / "scripts/valgrind-shim.c"], check=True)
        valgrind = ["valgrind", *options.split(), f"--callgrind-out-file={self.directory}/%p"]
        self.start(["env", f"LD_PRELOAD={shim}", *valgrind])
        self.connect()
        self.connections[0].execute("SELECT sum(balance) FROM accounts")
        # All the code is now translated anew. A hub that had been busy would be evicted for that silence.
        self.tell_callgrind("instrumentation on")
        self.send(Case(), REQUESTS)

    def start(self, wrapper: list[str]) -> None:
        numbers = range(self.ledger.instances)
        self.instances = [self.spawn([*wrapper, *self.command, "instance", str(n + 1), "--threads", "1"]) for n in numbers]
        os.environ.update(re.findall(r"(PG\w+)='?([^\s']+)", self.run("env")))
        for number in numbers:
            self.open(number).close()

    def open(self, number: int) -> psycopg.Connection[tuple[object, ...]]:
        deadline = time.monotonic() + 120
        while True:
            try:
                return psycopg.connect(port=PORT + number % self.ledger.instances, sslmode="disable", autocommit=True)
            except psycopg.OperationalError as error:
                if time.monotonic() > deadline or any(it.poll() is not None for it in self.instances):
                    sys.exit(f"{error}\nsee {KEPT}/log")
                time.sleep(0.1)

    def connect(self) -> None:
        self.connections = [self.open(number) for number in range(CONNECTIONS)]
        for connection in self.connections:
            self.callback(connection.close)
            connection.pgconn.prepare(b"s", b"CALL settle($1, $2, $3, $4, $5)", [23, 20, 20, 20, 20])
            connection.pgconn.prepare(b"r", b"SELECT balance FROM accounts WHERE id = $1", [20])
            for name, text in STATEMENTS.items():
                connection.pgconn.prepare(name, text, [20] * text.count(b"$"))

    def request(self, case: Case, bank: int) -> bytes:
        """A few accounts are far busier than the rest."""
        accounts = self.ledger.accounts
        payer, payee = (int(accounts ** self.random.random()) * 7919 % accounts + 1 for _ in range(2))
        payee = payee if payee != payer else payer % accounts + 1
        self.reference += 1
        if case.is_plain:
            messages = execution(b"record", bank, self.reference, payer, payee, 5)
            for gain, account in (-5, payer), (5, payee):
                messages += execution(b"post", gain, account) + execution(b"enter", bank, self.reference, gain, account)
            return messages
        if case.reads:
            return execution(case.reads, payer)
        return execution(b"s", bank, self.reference, payer, payee, 5, first_size=4)

    def send(self, case: Case, requests: int) -> None:
        sync, ready = b"S\0\0\0\4", b"Z\0\0\0\5I"
        sockets = [connection.fileno() for connection in self.connections[: CONNECTIONS // case.depth]]
        for _ in range(requests // CONNECTIONS):
            for number, socket in enumerate(sockets):
                os.set_blocking(socket, True)
                messages = (self.request(case, 1_000_000 + number % 8) for _ in range(case.depth))
                os.write(socket, (b"" if case.shares_sync else sync).join(messages) + sync)
            for socket in sockets:
                answer = b""
                while answer.count(ready) < (1 if case.shares_sync else case.depth):
                    answer += os.read(socket, 1 << 16) or sys.exit(f"a connection was closed; see {KEPT}/log")
                tag, times = (b"INSERT 0 1\0", 3) if case.is_plain else (b"SELECT " if case.reads else b"CALL\0", 1)
                if answer.count(tag) != times * case.depth:
                    sys.exit(f"a request failed: {answer!r}")

    def tell_callgrind(self, command: str) -> None:
        """This stops an instance for a moment. All stop together, lest one evict another."""
        commands = (["vgdb", f"--pid={instance.pid}", *command.split()] for instance in self.instances)
        if any(process.wait() for process in [self.spawn(it) for it in commands]):
            sys.exit(f"vgdb failed; see {KEPT}/log")

    def measure(self, name: str) -> Iterator[tuple[str, list[Profile]]]:
        self.send(CASES[name], REQUESTS // 2)
        roles = self.roles()
        self.tell_callgrind("zero")
        self.send(CASES[name], REQUESTS)
        self.tell_callgrind("dump")
        for instance, role in zip(self.instances, roles):
            for stale in KEPT.glob(f"{name}{role}.thread-*"):
                stale.unlink()
            profiles = []
            for file in self.directory.glob(f"{instance.pid}.*-*"):
                profile = Profile(file)
                if profile.costs and not profile.is_of_heartbeats():
                    profiles.append(profile)
                    (KEPT / f"{name}{role}.thread-{file.name.rsplit('-')[-1]}").write_bytes(file.read_bytes())
                file.unlink()
            yield name + role, profiles

    def roles(self) -> list[str]:
        if self.ledger.instances == 1:
            return [""]
        instances = json.loads(self.run("status --json"))["instances"]
        layers = [[layer for layer in it["activity"].values() if isinstance(layer, dict)] for it in instances]
        sent = [sum(layer.get("forwarded", 0) for layer in own) for own in layers]
        return [".origin" if count == max(sent) else ".hub" for count in sent]


def cluster_of(name: str) -> tuple[Ledger, str]:
    """Cases share a cluster, unless one instance may evict another while that writes its counts."""
    ledger = CASES[name].ledger
    return ledger, name if ledger.instances > 1 else ""


def count(profiles: list[Profile]) -> dict[str, int]:
    sums = dict.fromkeys(STAGES, 0.0)
    for profile in profiles:
        for crate, cost in profile.by_crate(profile.costs).items():
            sums[STAGE_OF[crate]] += cost / REQUESTS
    return {"all": round(sum(sums.values()))} | {stage: round(cost) for stage, cost in sums.items()}


def show_functions(profiles: list[Profile], number: int) -> None:
    costs: Counter[str] = Counter()
    for profile in profiles:
        for (function, _), cost in profile.costs.items():
            costs[function] += cost
    for function, cost in costs.most_common(number):
        calls = sum(profile.calls[function] for profile in profiles)
        print(f"    {cost / REQUESTS:7.0f} in {calls / REQUESTS:6.2f} calls of {function[:150]}")


def limit_for(instructions: int) -> int:
    """Equal runs differ a little, since the clock decides how many commits share a write."""
    return round(instructions * 105 // 100 + 500, -2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a conclave binary that has its symbols")
    parser.add_argument("--cases", default="transfer,read", help=f"`all`, or some of: {', '.join(CASES)}")
    parser.add_argument("--functions", type=int, default=0, metavar="N", help="also list the N costliest functions")
    parser.add_argument("--check", action="store_true", help=f"fail if a count exceeds its limit in {LIMITS.name}")
    parser.add_argument("--lower", action="store_true", help="lower the limits to these counts; none is ever raised")
    options = parser.parse_args()
    names = list(CASES) if options.cases == "all" else options.cases.split(",")
    if unknown := set(names) - set(CASES):
        parser.error(f"no case is called {', '.join(unknown)}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    KEPT.mkdir(parents=True, exist_ok=True)
    (KEPT / "log").write_text("")
    limits: dict[str, dict[str, int]] = json.loads(LIMITS.read_text())
    excesses = []
    print(f"{'':26}" + "".join(f"{stage:>12}" for stage in ["all", *STAGES]))
    for (ledger, _), group in groupby((name for name in CASES if name in names), cluster_of):
        with Cluster(os.path.abspath(options.program), ledger) as cluster:
            cluster.load()
            for row, profiles in (each for name in group for each in cluster.measure(name)):
                counts = count(profiles)
                print(f"{row:26}" + "".join(f"{number:12,}" for number in counts.values()), flush=True)
                show_functions(profiles, options.functions)
                for stage, number in counts.items():
                    limit = limits.setdefault(row, {}).get(stage, limit_for(number))
                    limits[row][stage] = min(limit, limit_for(number))
                    if number > limit:
                        excesses.append(f"{row}, {stage}: {number:,} instructions, where the limit is {limit:,}")
    if options.lower:
        rows = (f"  {json.dumps(row)}: {json.dumps(stages)}" for row, stages in limits.items())
        LIMITS.write_text("{\n" + ",\n".join(rows) + "\n}\n")
    if options.check and excesses:
        sys.exit("\n".join(excesses))


if __name__ == "__main__":
    main()
