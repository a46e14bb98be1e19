"""Runs the files of deploy/clients with the real programs, against three instances with TLS on addresses of their own.

Usage: check.py PROGRAM SCENARIO, from the root of the project. It makes namespaces for its network and its /etc/hosts.
A loss of power freezes an instance and drops every packet for its address, so that nobody gets a reset or an acknowledgement.
"""

import contextlib
import os
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg

sys.dont_write_bytecode = True
sys.path.append("deploy/clients")
import hosts

HOSTS = {1: "db1", 2: "db2", 3: "db3"}
ADDRESSES = {"db1": "10.9.0.11", "db2": "10.9.0.12", "db3": "10.9.0.13", "ledger": "10.9.0.3", "proxy": "10.9.0.2"}
CLIENT, PROXY, BALANCER = "10.9.0.1", ADDRESSES["proxy"], "ledger"
JARS = ":".join(f"/usr/share/java/{name}.jar" for name in ["postgresql", "HikariCP", "slf4j-api", "slf4j-nop"])
WAIT_MAX = 3.0
CONNECTIONS = 12
LIFETIME = 30

# The bank, the reference and the seconds from the first try to the answer.
Payment = tuple[int, int, float]
Connection = psycopg.Connection[tuple[Any, ...]]


def run(command: str) -> str:
    return subprocess.run(shlex.split(command), check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout


def until(what: str, condition: Callable[[], object], patience: float = 90) -> None:
    deadline = time.monotonic() + patience
    while not condition():
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.2)


def is_ok(instance: int, path: str) -> bool:
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{HOSTS[instance]}:6033{path}", timeout=1
        ).close()
    except OSError:
        return False
    return True


def connect(kind: str) -> Connection:
    options: dict[str, Any] = {"autocommit": True, "prepare_threshold": None, "application_name": kind}
    if kind.startswith("libpq"):
        return hosts.connect(hosts.HUB_OR_ANY if kind == "libpq-hub" else hosts.ANY, **options)
    port = {"haproxy": "5432", "haproxy-hub": "6432", "pgbouncer": "6543 sslmode=disable"}[kind]
    return psycopg.connect(f"host={BALANCER} port={port}", **options)


def ask(sql: str, kind: str = "libpq") -> list[tuple[Any, ...]]:
    with connect(kind) as connection:
        return connection.execute(sql.encode()).fetchall()


class Cluster:
    def __init__(self, program: str, root: Path, children: contextlib.ExitStack) -> None:
        self.conclave, self.root, self.children = f"{program} --dir {root}/cluster", root, children
        for command in [
            "link set lo up",
            "link add void type veth peer name beyond",
            "link set void arp off up",
            "link set beyond up",
            "route add 10.9.0.0/24 dev void",
        ]:
            run(f"ip {command}")
        run(f"ip address add {CLIENT} dev lo")
        (root / "hosts").write_text("".join(f"{ip} {host}\n" for host, ip in ADDRESSES.items()))
        run(f"mount --no-mtab --bind {root}/hosts /etc/hosts")
        for host in ADDRESSES:
            self.plug("add", host)
        # An instance that is given a name listens on all addresses.
        run(
            f"{self.conclave} init --instance-hosts {','.join(map(ADDRESSES.__getitem__, HOSTS.values()))} --disks 3 --disk-hosts {CLIENT} "
            f"--cache 64MiB --redo 64MiB --names {','.join(HOSTS.values())},{BALANCER} --proxies {PROXY}"
        )
        for disk in [1, 2, 3]:
            self.spawn(f"{self.conclave} disk {disk}", f"disk-{disk}")
        until(
            "the disks are formatted",
            lambda: (
                subprocess.run([*self.conclave.split(), "format"], capture_output=True, check=False).returncode == 0
            ),
        )
        self.instances = {number: self.start(number) for number in HOSTS}
        until("all serve", lambda: all(is_ok(number, "/ready") for number in HOSTS))
        os.environ.update(word.partition("=")[::2] for word in shlex.split(run(f"{self.conclave} env"))[1:])
        os.environ["PGSERVICEFILE"] = self.fill_in("pg_service.conf")
        (root / "userlist.txt").write_text(f'"conclave" "{os.environ["PGPASSWORD"]}"\n')
        self.spawn(f"/usr/sbin/haproxy -f {self.fill_in('haproxy.cfg')}", "haproxy")
        # It refuses to run as root.
        self.spawn(f"unshare --user /usr/sbin/pgbouncer {self.fill_in('pgbouncer.ini')}", "pgbouncer")
        run("psql -Xq --set=ON_ERROR_STOP=1 --file=workload/schema.sql")
        run("psql -Xqc \"INSERT INTO accounts SELECT i, '', 1000000000 FROM generate_series(1, 100) i\"")
        time.sleep(1)

    @staticmethod
    def plug(verb: str, host: str) -> None:
        run(f"ip route {verb} local {ADDRESSES[host]} dev lo src {CLIENT}")

    def fill_in(self, name: str) -> str:
        text = Path("deploy/clients", name).read_text()
        text = text.replace("/etc/conclave", f"{self.root}/cluster/secrets").replace("/etc/pgbouncer", str(self.root))
        text = text.replace("send-proxy-v2", f"send-proxy-v2 source {PROXY}").replace(
            "[pgbouncer]", "[pgbouncer]\nunix_socket_dir ="
        )
        (self.root / name).write_text(text)
        return str(self.root / name)

    def spawn(self, command: str, name: str) -> subprocess.Popen[bytes]:
        with (self.root / f"{name}.log").open("a") as log, (self.root / f"{name}.out").open("a") as out:
            child = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", *command.split()], stdin=subprocess.PIPE, stdout=out, stderr=log
            )
        self.children.callback(child.wait)
        self.children.callback(child.kill)
        return child

    def start(self, instance: int) -> subprocess.Popen[bytes]:
        return self.spawn(f"{self.conclave} instance {instance} --threads 2", f"instance-{instance}")

    def hub(self) -> int:
        until("there is one hub", lambda: sum(is_ok(number, "/hub") for number in HOSTS) == 1, patience=20)
        return next(number for number in HOSTS if is_ok(number, "/hub"))

    def cut_power(self, instance: int) -> None:
        self.plug("delete", HOSTS[instance])
        self.instances[instance].send_signal(signal.SIGSTOP)

    def restore_power(self, instance: int) -> None:
        self.instances[instance].kill()
        self.instances[instance].wait()
        self.plug("add", HOSTS[instance])
        self.instances[instance] = self.start(instance)


def pay(kind: str, bank: int, stop: threading.Event) -> list[Payment]:
    """Like a pool, it opens a new connection after a failure, and when the old one has had its time."""
    payments: list[Payment] = []
    connection, host, expiry = None, None, 0.0
    while not stop.wait(0.02):
        began, reference = time.monotonic(), len(payments)
        if connection and began > expiry:
            connection.close()
        while time.monotonic() < began + 60:
            try:
                if not connection or connection.closed:
                    connection = connect(kind)
                    host, expiry = connection.info.host, time.monotonic() + LIFETIME
                with connection.transaction() if kind.endswith("-hub") else contextlib.nullcontext():
                    connection.execute(
                        "CALL settle(%s, %s, %s, %s, 1)",
                        [bank, reference, 1 + reference % 5, 6 + (bank + reference) % 95],
                    )
                break
            except psycopg.errors.UniqueViolation:
                break
            except psycopg.OperationalError as error:
                if connection and connection.broken and host:
                    hosts.shun(host)
                    connection = None
                print(
                    f"{kind} {bank} at {host}, after {time.monotonic() - began:.2f} s: {' '.join(str(error).split())}",
                    file=sys.stderr,
                )
                time.sleep(0.02)
        payments.append((bank, reference, time.monotonic() - began))
    return payments


def spread() -> dict[str, Counter[int]]:
    counts: dict[str, Counter[int]] = {}
    for kind, instance in ask("SELECT application_name, instance FROM pg_stat_activity WHERE pid <> pg_backend_pid()"):
        counts.setdefault(kind, Counter())[instance] += 1
    return counts


def start_pool(cluster: Cluster, properties: str) -> subprocess.Popen[bytes]:
    sources = f"{Path(__file__).parent}/Pool.java deploy/clients/QuickSockets.java"
    run(f"javac --class-path={JARS} -d {cluster.root} {sources}")
    pool = cluster.spawn(f"java --class-path={JARS}:{cluster.root} Pool {properties}", "hikari")
    until("the pool is full", lambda: spread().get("hikari", Counter()).total() == CONNECTIONS)
    return pool


@contextlib.contextmanager
def payments(cluster: Cluster) -> Iterator[None]:
    """Pays in every way meanwhile. Afterwards it judges the waits and the books."""
    pool = start_pool(cluster, cluster.fill_in("hikari.properties"))
    kinds = ["libpq", "haproxy", "pgbouncer"] * CONNECTIONS + ["libpq-hub", "haproxy-hub"] * 3
    stop = threading.Event()
    with ThreadPoolExecutor(len(kinds)) as threads:
        payers = [threads.submit(pay, kind, bank, stop) for bank, kind in enumerate(kinds)]
        try:
            time.sleep(3)
            yield
        finally:
            stop.set()
    pool.communicate(timeout=60)
    lines = map(str.split, (cluster.root / "hikari.out").read_text().splitlines())
    paid = {"hikari": [(int(bank), int(reference), float(seconds)) for bank, reference, seconds in lines]}
    for kind, payer in zip(kinds, payers, strict=True):
        paid.setdefault(kind, []).extend(payer.result())
    longest = {kind: round(max(it[2] for it in own), 2) for kind, own in paid.items()}
    print(f"{sum(map(len, paid.values()))} payments; the longest took {longest}")
    assert sorted(ask("SELECT bank, reference FROM transfers")) == sorted(it[:2] for own in paid.values() for it in own)
    assert ask("SELECT sum(balance), sum(entries) = 2 * (SELECT count(*) FROM transfers) FROM accounts") == [
        (10**11, True)
    ]
    assert max(longest.values()) <= WAIT_MAX


def power(cluster: Cluster) -> None:
    """First the hub loses power, and when the connections have come back to it, another."""
    with payments(cluster):
        lost = cluster.hub()
        cluster.cut_power(lost)
        time.sleep(6)
        cluster.restore_power(lost)
        hub = cluster.hub()
        assert hub != lost

        def is_even() -> bool:
            counts = spread()
            have_returned = all(
                counts.get(kind, Counter())[lost] for kind in ["libpq", "haproxy", "pgbouncer", "hikari"]
            )
            return (
                have_returned
                and counts["haproxy"][lost] >= 3
                and all(set(counts.get(kind, [])) == {hub} for kind in ["libpq-hub", "haproxy-hub"])
            )

        until("the connections have evened out", is_even, patience=4 * LIFETIME)
        print(spread())
        other = 6 - lost - hub
        cluster.cut_power(other)
        time.sleep(6)
        cluster.restore_power(other)
        until("it has returned", lambda: is_ok(other, "/ready"))


def address(cluster: Cluster) -> None:
    hub, own = cluster.hub(), "SELECT instance, client_addr FROM pg_stat_activity WHERE pid = pg_backend_pid()"
    until(
        "HAProxy has found the hub", lambda: {ask(own, "haproxy-hub")[0] for _ in HOSTS} == {(hub, CLIENT)}, patience=20
    )
    assert ask(own, "libpq-hub") == [(hub, CLIENT)]
    listed = ",".join(f"{host}:{port}" for port in hosts.HUB_OR_ANY for host in HOSTS.values())
    assert run(f"psql -XAt postgresql://{listed}/conclave -c '{own}'") == f"{hub}|{CLIENT}\n"
    with Path(properties := cluster.fill_in("hikari.properties")).open("a") as file:
        file.write(f"jdbcUrl=jdbc:postgresql://{listed}/conclave\ndataSource.loadBalanceHosts=false\n")
    pool = start_pool(cluster, properties)
    assert set(spread()["hikari"]) == {hub}
    pool.communicate(timeout=60)

    before = (cluster.root / "cluster/secrets/server.pem").read_text()
    run(f"{cluster.conclave} secrets renew")
    assert (cluster.root / "cluster/secrets/server.pem").read_text() != before
    assert ask("SELECT 1", "pgbouncer") == [(1,)]
    assert {ask(own, "haproxy")[0][1] for _ in HOSTS} == {CLIENT}

    # The balancer sends each cancel request to an instance with fewer connections.
    with connect("haproxy") as connection:
        for _ in HOSTS:
            threading.Timer(0.3, connection.cancel).start()
            with contextlib.suppress(psycopg.errors.QueryCanceled):
                connection.execute("SELECT pg_sleep(10)")
                raise AssertionError("it was not cancelled")

    header, asks_for_tls = f"PROXY TCP4 10.9.0.77 {PROXY} 4000 5432\r\n".encode(), bytes([0, 0, 0, 8, 4, 210, 22, 47])
    for source, sent, expected in [
        (PROXY, header + asks_for_tls, b"S"),
        (PROXY, asks_for_tls, b"E"),
        (CLIENT, header + asks_for_tls, b"E"),
    ]:
        with socket.create_connection((HOSTS[1], 5433), timeout=10, source_address=(source, 0)) as stream:
            stream.sendall(sent)
            assert stream.recv(1) == expected, (source, sent)

    # The hub drains, and so fails both checks. Its open transaction must not be cut.
    with connect("haproxy-hub") as connection, connection.transaction():
        connection.execute("CALL settle(1, 1, 1, 2, 1)")
        cluster.instances[hub].terminate()
        until("it drains", lambda: not is_ok(hub, "/ready"))
        time.sleep(2)
    assert ask("SELECT count(*) FROM transfers WHERE bank = 1", "haproxy-hub") == [(1,)]


def main() -> None:
    if sys.argv[1] != "--inside":
        os.execvp(
            "unshare",
            ["unshare", "--map-root-user", "--net", "--mount", sys.executable, __file__, "--inside", *sys.argv[1:]],
        )
    program, scenario = sys.argv[2:]
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as children:
        try:
            {"power": power, "address": address}[scenario](Cluster(program, Path(root), children))
        except BaseException:
            for log in sorted(Path(root).glob("*.log")):
                print(log.name, *log.read_text().splitlines()[-20:], sep="\n  ")
            raise


if __name__ == "__main__":
    main()
