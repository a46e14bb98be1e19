#!/usr/bin/env python3
"""What a device bears: scripts/device.py DIRECTORY [SECONDS].

Beside each kind of bulk work, five logs write 16 KiB durably into the same files, as a cluster's do.
Each line gives the bulk rate, the logs' writes a second, and their median, p99 and longest wait.
The next has each second's MB and longest wait.
"""

import ctypes
import mmap
import os
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable

MIB = 1 << 20
FILES, FILE_BYTES, LOG_BYTES = 24, 1024 * MIB, 16 * MIB
PUNCH_HOLE = 3
LIBC = ctypes.CDLL(None)
Step = Callable[[int, int], int]


def buffer(size: int) -> mmap.mmap:
    memory = mmap.mmap(-1, size)
    memory.write(os.urandom(size))
    return memory


def measure(
    name: str, files: list[int], step: Step | None, workers: int, seconds: float
) -> None:
    """`step` takes a worker's number and a count, and returns the bytes that it has dealt with."""
    start, waits, done, block = (
        time.monotonic(),
        list[float](),
        [0] * workers,
        buffer(16 << 10),
    )

    longest, moved = Counter[int](), Counter[int]()

    def log(file: int) -> None:
        count = 0
        while (began := time.monotonic()) < start + seconds:
            os.pwritev(file, [block], count * len(block) % LOG_BYTES, os.RWF_DSYNC)
            waits.append(wait := time.monotonic() - began)
            longest[int(began - start)] = max(
                longest[int(began - start)], round(wait * 1e3)
            )
            count += 1

    def work(worker: int) -> None:
        count = 0
        while step and time.monotonic() < start + seconds:
            done[worker] += (size := step(worker, count))
            moved[int(time.monotonic() - start)] += size
            count += 1

    threads = [threading.Thread(target=log, args=(file,)) for file in files[:5]]
    threads += [threading.Thread(target=work, args=(it,)) for it in range(workers)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    took = time.monotonic() - start
    waits.sort()
    p50, p99, most = (waits[int((len(waits) - 1) * it)] * 1e3 for it in (0.5, 0.99, 1))
    print(
        f"{name}: {sum(done) / took / 1e6:.0f} MB/s; {len(waits) / took:.0f}/s {p50:.2f} {p99:.1f} {most:.0f} ms"
    )
    print(" ", *(f"{moved[it] / 1e6:.0f}/{longest[it]}" for it in range(int(seconds))))


def main() -> None:
    seconds = float(sys.argv[2]) if len(sys.argv) > 2 else 4
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as home:
        files = [
            os.open(f"{home}/{it}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
            for it in range(FILES)
        ]
        large, small = buffer(MIB), buffer(8 << 10)
        for file in files:
            os.ftruncate(file, 1 << 36)
            for offset in range(0, LOG_BYTES, MIB):
                os.pwritev(file, [large], offset, os.RWF_DSYNC)
        ends = [0] * FILES

        def fresh(flags: int, pause: float = 0) -> Step:
            def step(worker: int, _: int) -> int:
                time.sleep(pause)
                if ends[worker] == FILE_BYTES:
                    time.sleep(0.01)
                    return 0
                ends[worker] += MIB
                return os.pwritev(
                    files[worker], [large], LOG_BYTES + ends[worker] - MIB, flags
                )

            return step

        def again(memory: mmap.mmap, flags: int, pause: float = 0) -> Step:
            def step(worker: int, _: int) -> int:
                time.sleep(pause)
                offset = random.randrange(ends[worker] // len(memory)) * len(memory)
                return os.pwritev(files[worker], [memory], LOG_BYTES + offset, flags)

            return step

        def punch(worker: int, _: int) -> int:
            length = min(ends[worker], 32 * MIB)
            ends[worker] -= length
            offset = ctypes.c_long(LOG_BYTES + ends[worker])
            if length:
                LIBC.fallocate(files[worker], PUNCH_HOLE, offset, ctypes.c_long(length))
                os.fdatasync(files[worker])
            else:
                time.sleep(0.01)
            return length

        measure("logs alone", files, None, 0, seconds / 2)
        measure("1 MiB fresh, paced", files, fresh(os.RWF_DSYNC, 0.03), FILES, seconds)
        measure("1 MiB fresh", files, fresh(os.RWF_DSYNC), FILES, seconds * 2)
        measure("1 MiB again", files, again(large, os.RWF_DSYNC), FILES, seconds * 2)
        measure("1 MiB again, 2 at once", files, again(large, os.RWF_DSYNC), 2, seconds)
        measure(
            "1 MiB again, paced",
            files,
            again(large, os.RWF_DSYNC, 0.03),
            FILES,
            seconds,
        )
        measure("8 KiB again, volatile", files, again(small, 0), FILES, seconds)
        measure("holes of 32 MiB", files, punch, FILES, seconds)
        measure("logs alone", files, None, 0, seconds / 2)
        for file in files:
            os.close(file)


if __name__ == "__main__":
    main()
