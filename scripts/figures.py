#!/usr/bin/env python3
"""Loads one fresh cluster, makes several runs on it, prints a line for each, and verifies the books.

    scripts/figures.py '--case banks' 'flat: --duration 10s' 'fault KILL: --rate 40000 --duration 9s'

A run is a name, a colon, and flags of `conclave bench`. If its name ends in KILL or STOP, the hub is
killed, or paused for 3 s, 5 s after the bench starts. A line gives the transfers settled a second,
then p50/p99/longest wait in ms, and the depth of runs afterwards. After a fault it also gives the longest wait of a
survivor's client. The hub's own clients give a paused hub up only after the bench's `--patience`.

With EXPLAIN=1 a second line follows. It has the µs that a commit costs the busiest instance, the others, the disk
servers and the bench (user+kernel), and from a run of over 4 s, the lost runs for 100 commits and where a request's ms go.

CONCLAVE serves and BENCH sends (default target/release/conclave). UP_FLAGS is as for compare.sh.
"""

import contextlib
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

SERVER = os.environ.get("CONCLAVE", "target/release/conclave")
BENCH = os.environ.get("BENCH", "target/release/conclave")


def ask(arguments: str) -> str:
    command = [SERVER, *arguments.split()]
    return subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stdout


def status() -> Any:
    return json.loads(ask("status --json"))


def bench(flags: str) -> str:
    command = [BENCH, "bench", "--quiet", *flags.split()]
    done = subprocess.run(command, capture_output=True, text=True, check=False, timeout=900)
    if done.returncode:
        print("FAILED", (done.stdout + done.stderr).strip()[-110:], flush=True)
    return done.stdout


def disturb_hub(how: str, victims: list[int]) -> None:
    roles = json.loads(ask("top --once --json --interval 100ms"))["instances"]
    hub = next(it["id"] for it in roles if it["is_hub"])
    pid = next(it["pid"] for it in status()["instances"] if it["id"] == hub)
    os.kill(pid, signal.Signals[f"SIG{how}"])
    victims.append(hub)
    print(f"({how} {hub})", end=" ")
    if how == "STOP":
        time.sleep(3)
        os.kill(pid, signal.SIGCONT)


def totals() -> tuple[int, list[complex]]:
    """The commits, and the seconds of each instance, the disk servers and the bench. The kernel's are imaginary."""

    def of(process: Any) -> complex:
        with contextlib.suppress(OSError):
            user, kernel = Path(f"/proc/{process.get('pid')}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
            return complex(int(user), int(kernel)) / os.sysconf("SC_CLK_TCK")
        return 0

    cluster, sender = status(), resource.getrusage(resource.RUSAGE_CHILDREN)
    layers = [it for instance in cluster["instances"] for it in (instance.get("activity") or {}).values()]
    commits = sum(it.get("commits", 0) for it in layers if isinstance(it, dict))
    servers = [*map(of, cluster["instances"]), sum(map(of, cluster["disks"]))]
    return commits, [*servers, complex(sender.ru_utime, sender.ru_stime)]


def costs(earlier: int, before: list[complex]) -> str:
    commits, after = totals()
    *instances, disks, sender = ((b - a) * 1e6 / max(commits - earlier, 1) for a, b in zip(before, after, strict=True))
    *others, busiest = sorted(instances, key=abs)
    return " ".join(f"{it.real:.0f}+{it.imag:.0f}" for it in (busiest, sum(others), disks, sender))


def note_waits(notes: list[str]) -> None:
    top = json.loads(ask("top --once --json --interval 1s"))
    notes.append(f"lost={100 * top['total']['conflicts'] / max(top['total']['commits'], 1):.0f}")
    for it in top["waits"]:
        if it["ms_per_request"] >= 0.1:
            notes.append("_".join(word[:4] for word in it["wait"].split("_")) + f"={it['ms_per_request']:.1f}")


def measure(name: str, flags: str, results: Path) -> None:
    victims: list[int] = []
    fault = threading.Timer(5, disturb_hub, [name[-4:], victims])
    if name.endswith(("KILL", "STOP")):
        fault.start()
    notes: list[str] = []
    look = threading.Timer(3, note_waits, [notes])
    if before := totals() if os.environ.get("EXPLAIN") else None:
        look.start()
    bench(f"{flags} --steps run --json {results}")
    look.cancel()
    if fault.is_alive():
        fault.join()
    run = json.loads(results.read_text())["run"]
    waits = "{p50_ms:.1f}/{p99_ms:.1f}/{max_ms:.0f}".format(**run["latency"])
    lost = [f"{it}={run['counts'][it]}" for it in ("unsent", "unanswered") if run["counts"][it]]
    by_instance = (it for point in run["timeline"] for it in enumerate(point["max_ms_by_instance"], 1))
    if victims:
        waits += f" survivors={max(longest for instance, longest in by_instance if instance not in victims):.0f}"
    depth = (status().get("runs") or {}).get("depth")
    print(name, round(run["settled_per_second"]), waits, *lost, f"depth={depth}", flush=True)
    if before:
        print(" ", costs(*before), *notes, flush=True)


def main(workload: str, runs: list[str], scratch: Path) -> None:
    began = time.monotonic()
    if "loaded" not in bench(f"{workload} --steps load"):
        sys.exit(1)
    files = [scratch / f"{number}.json" for number in range(len(runs))]
    for run, results in zip(runs, files, strict=True):
        name, flags = run.split(":", 1)
        measure(name, f"{workload} {flags}", results)
    books = bench(f"{workload} --steps verify --acknowledged {' '.join(map(str, files))}")
    is_right = "verified:" in books
    print("verified" if is_right else "NOT VERIFIED", f"{time.monotonic() - began:.0f}s", flush=True)
    sys.exit(not is_right)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("cut off"))
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as directory:
        os.environ["CONCLAVE_DIR"] = f"{directory}/data"
        try:
            ask(f"up --detach --port 21000 {os.environ.get('UP_FLAGS', '--instances 8 --disks 24')}")
            main(sys.argv[1], sys.argv[2:], Path(directory))
        except (OSError, subprocess.SubprocessError) as error:
            sys.exit(f"FAILED {str(error)[-100:]}")
        finally:
            # A clean stop would first write out the caches, to disks that are about to be deleted.
            with contextlib.suppress(OSError, subprocess.SubprocessError):
                for instance in status()["instances"]:
                    if instance.get("pid"):
                        os.kill(instance["pid"], signal.SIGKILL)
            ask("down")
