#!/usr/bin/env python3
"""What a transaction costs on tables that are no ledgers: queues, and rows updated at random.

    scripts/tables.py CASE BINARY... [--cache 32MiB] [--seconds 10] [--port 5433] [--scratch DIR]

Each binary gets a fresh cluster of three instances, with caches far smaller than the table. pgbench
then runs the case's phases in a closed loop, and the table's contents are checked against its count.
"""

import argparse
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import cost

JOBS = "CREATE TABLE jobs (id bigserial PRIMARY KEY, payload text NOT NULL)"
ENQUEUE = "INSERT INTO jobs (payload) VALUES (repeat('j', 100));"
DEQUEUE = "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED);"
ROWS = "CREATE TABLE rows (id bigint PRIMARY KEY, count bigint NOT NULL, payload text NOT NULL)"
ROW_COUNT = 2_000_000


def jobs(count):
    return [JOBS] + ["INSERT INTO jobs (payload) SELECT repeat('j', 100) FROM generate_series(1, 1000)"] * (count // 1000)


def rows(batch):
    insert = "INSERT INTO rows SELECT n, 0, repeat('r', 100) FROM generate_series({}, {}) n"
    return [ROWS] + [insert.format(first + 1, first + batch) for first in range(0, ROW_COUNT, batch)]


def update(every):
    return f"\\set n random(1, {ROW_COUNT // every})\nUPDATE rows SET count = count + 1 WHERE id = :n * {every};"


def update_first(count):
    return f"\\set n random(1, {count})\nUPDATE rows SET count = count + 1 WHERE id = :n;"


def several(count):
    """Tables that would each fit a cache of 128 MiB, and together do not."""
    fill = [it for n in range(count) for it in (ROWS.replace("rows", f"rows{n}"), f"INSERT INTO rows{n} SELECT n, 0, repeat('r', 100) FROM generate_series(1, 320000) n")]
    return fill, ["\n".join(update_first(320_000).replace("rows", f"rows{n}") for n in range(count))] * 3


# The statements that fill the table, and the phases.
CASES = {
    "queue": (jobs(1000), [f"{ENQUEUE}\n{DEQUEUE}"] * 2),
    "backlog": (jobs(300_000), [DEQUEUE, DEQUEUE, f"{ENQUEUE}\n{DEQUEUE}", f"{ENQUEUE}\n{DEQUEUE}"]),
    "inserted": (rows(1000), [update(1)] * 3),
    "loaded": (rows(ROW_COUNT), [update(1)] * 3),
    "several": several(6),
    "warmed": (rows(1000), [update_first(30_000)] * 3),
    "scattered": (rows(1000), [update(64)] * 3),
}


def pgbench(script, servers, environment, flags):
    """Returns how many times the script ran."""
    command = ["pgbench", "-n", "-M", "prepared", "--random-seed=rand", "-f", script]
    command += ["-c", str(flags.clients), "-T", str(flags.seconds), "--max-tries=100"]
    runs = [subprocess.Popen([*command, f"postgres://{it}"], env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for it in servers]
    return sum(int(re.search(r"actually processed: (\d+)", run.communicate()[0])[1]) for run in runs)


def report(name, done, seconds, counts, flags):
    instances = sorted(used * 1e6 / done for process, used in seconds.items() if process.startswith("instance"))
    print(
        f"{name}: {done / flags.seconds:6.0f} a second, each {sum(instances):4.0f} µs (busiest {instances[-1]:4.0f}), "
        f"{counts['disk_server_reads'] / done:.3f} reads, {counts['disk_server_writes'] / done:.3f} writes, "
        f"{(counts['disk_server_bytes_read'] + counts['disk_server_bytes_written']) / done:5.0f} bytes, "
        f"{counts['conflicts'] / done:.2f} conflicts, {counts['forwarded'] / done:.2f} forwarded; {counts['flushes']} flushes, {counts['retrievals']} retrievals",
        flush=True,
    )


def measure(binary, directory, flags):
    cost.CONCLAVE, (fill, phases) = binary, CASES[flags.case]
    exports = subprocess.check_output(["sh", "-c", f'eval "$({binary} env --dir {directory})"; env -0'], text=True)
    environment = dict(line.split("=", 1) for line in exports.split("\0") if line)
    servers = re.findall(r'^sql = "(.*)"$', (directory / "cluster.toml").read_text(), re.MULTILINE)

    def sql(*statements):
        text = "".join(f"{it};\n" for it in statements)
        return subprocess.check_output(["psql", "-qAt", "-vON_ERROR_STOP=1"], input=text, env=environment, text=True)

    sql(*fill)
    script, total = directory / "script", 0
    for number, phase in enumerate(phases, 1):
        script.write_text(phase)
        before = cost.totals(directory)
        done = pgbench(script, servers, environment, flags)
        seconds, counts = (after - it for after, it in zip(cost.totals(directory), before))
        report(f"{Path(binary).name} {flags.case} {number}", done, seconds, counts, flags)
        total += done
    if fill[0] == ROWS:
        assert sql("SELECT sum(count), count(*) FROM rows").strip() == f"{total}|{ROW_COUNT}", "updates were lost"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("binaries", nargs="+")
    for name, default in dict(cache="32MiB", seconds=10, clients=8, port=5433, scratch=tempfile.gettempdir()).items():
        parser.add_argument(f"--{name}", default=default, type=type(default))
    flags = parser.parse_args()
    for binary in flags.binaries:
        directory = Path(tempfile.mkdtemp(dir=flags.scratch))
        shape = ["--cache", flags.cache, "--port", str(flags.port), "--redo", "256MiB"]
        subprocess.run([binary, "up", "--detach", "--dir", directory, *shape], check=True, capture_output=True)
        try:
            measure(binary, directory, flags)
        finally:
            subprocess.run([binary, "down", "--dir", directory], capture_output=True)
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
