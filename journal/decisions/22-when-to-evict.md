# When to evict, and whom

**Problem.** Rows must be writable again within 2 s of a kill and 4 s of a pause, recovery included, yet a
saturated machine or heartbeats that are 5 s late must evict nobody. A wrong verdict costs only time, so
all of this is about speed and calm, not safety.

**Decision** (e42c1cf). Each node calls every peer and every vote disk ten times a second, from a thread of
its own, and reports how long each link has been silent. Every node judges by the same pure function; the
lowest survivor proposes at once, and the others after 250 ms and more if it has not.

| evidence | verdict after |
|---|---|
| refuses connections, and a majority of vote disks lost theirs | no wait |
| silent to another node | 2 s |
| heard on the network, but cut from the vote disks, or alone in missing a disk | 7 s |
| its ordinary tasks have not run (it resigns) | 10 s |
| a disk refuses connections, and its mirrors are well | 0.3 s |
| a disk is silent to most members | 2 s |

## Choices (reasoned)

- **Heartbeats do not use the mesh.** That runs on the busy threads and carries only members, whereas a
  node that asks to join must first show that it reaches everyone.
- **Two thresholds instead of a settling delay.** The links of a split time out at slightly different
  moments, and judging at the first would cut off the wrong side. Waiting for the picture to be stable adds
  to every stall. Instead, once any link has been silent for 2 s, all that have been silent for 1 s count as
  cut. The price: a node that hiccups for 1 s at that very moment goes too.
- **A judge believes no silence longer than its own steadiness,** the time for which it has been running and
  hearing a majority of the vote disks. That one rule covers a paused judge, stalled vote disks and late
  heartbeats. It also means that while *every* heartbeat is late, nobody is evicted or admitted.
- **A node that loses the vote disks refuses work after 3 s, but stays.** It resigns only if it has also lost
  some peer. Otherwise a stall of the vote disks would end in a cold start.
- **Newcomers judge only when no member is left.** A cold start is the same code as an eviction.

## Measured

`cargo run --release -p conclave --example eviction`, 8 instances and 24 disks on one 32-core machine that
was busy with other work throughout. Milliseconds from the fault until a survivor has the fenced view:
median (worst). The first two columns are of 7377a2f; the last, with `--cuts`, is a little later.

| fault | load 35–40; 7 rounds | `--depth 16 --spinners 64`, load 120; 5 rounds | through relays; 3 rounds |
|---|---|---|---|
| instance killed | 32 (36) | 99 (135) | 34 (36) |
| instance paused | 1,962 (1,998) | 1,990 (2,083) | 1,992 (2,005) |
| instance cut from its peers | | | 1,995 (2,011) |
| instance cut from the vote disks | | | 7,025 (7,080) |
| vote disk killed | 273 (388) | 418 (523) | 346 (374) |
| vote disk paused | 1,965 (1,974) | 2,047 (2,164) | 1,977 (2,001) |
| a restarted instance is a member again | 54 (80) | 137 (171) | 78 (86) |

Saturated, with 39,000 data I/Os a second, 40 s passed without a new epoch, and the worst of 381 heartbeats
took 9.7 ms. Idle, 31 of the processes used 0.22 cores. The instances had 64 MiB caches; a killed process
with a large one may take longer to close its sockets, which we have not measured.

## What failed

A node with late heartbeats was evicted in the first test with real processes. The relay that made them late
was at fault: it added its delays up when two requests followed each other. Looking for the cause showed that
the service could do the same. On hearing of a new epoch a node fetched the record *between* two beats, which
turns 5 s into 10. It now fetches it beside them (7377a2f).

Two of 1,500 simulated power cuts of all disks left a node waiting up to 10 s on a half-open connection: the
disk's machine had taken the request before it died, so nothing was ever sent again to draw a reset. A
control client that is kept waiting now sends a small request every 200 ms.
