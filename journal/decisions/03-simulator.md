# The simulator

**Problem.** The failures that matter here are a pause, a one-way cut and a power loss at the wrong
instant. Real processes meet the wrong instant too rarely, and never twice.

**Options** (read, not tried). turmoil cannot pause a host, and a pause is our central failure. madsim can,
but does not lose unsynced writes, and needs patched crates. Writing protocols as pure state machines
suits voting, but not SQL or tree descents. So we wrote our own (c688af3): an executor, a network and a device
behind the `Runtime` handle, in about 2,500 lines.

## Choices

- **An explicit handle, and no thread-local.** A layer cannot reach a clock that it was not given, and a
  test can hold any node's objects directly. Lints forbid the ambient clocks, and hash tables with a
  random order.
- **Any ready task may run next,** and one poll in a hundred is first held up for as long as 2 ms. Without
  that, local work would always beat a packet or a disk, which a loaded machine does not promise.
- **Streams, not packets.** We run on TCP, so loss shows as delay, and a cut as silence followed by late
  delivery. A kill closes sockets; a power cut does not. A one-way cut leaves the other direction of an
  open connection working, which real TCP does only for a while, and which is the harder case.
- **After a power cut each unflushed block takes any of its versions,** independently of the others. A
  write in flight lands any subset of its blocks.
- **No two clocks agree,** so comparing instants across processes fails at once.
- **Checkers subscribe to a type of event,** which each layer defines for itself. The simulator knows
  nothing of fences or pages, and a checker can kill a process at the very moment it is shown.
- **Determinism is checked in every test:** its first seed, and one in 64 after, runs twice, and a hash
  of every poll and of every byte sent or stored must match.

## Speed

Measured in the ordinary test build, on a busy 32-core machine:

| test | each seed | CPU a seed |
|---|---|---|
| mesh | 3 nodes, 20 s of faults | 6 ms |
| redo | 3 nodes and 4 disks, the stack up to redo, 15 s of faults and recovery | 270 ms |

A profile of the second was flat: copying memory took 15%, and no function of the simulator more than
about 3%. We left it there.

## What it cannot find

Tasks change places only at an `await`. Races inside synchronous code need real threads, so the runtime,
the mesh and the redo log each have such a test too. Nor does it model CPU time, so it says nothing of speed.

**A wrong guess.** We expected random faults to tear a log's tail often. A hole with blocks beyond it
appeared in 13 of 1,500 seeds, presumably because a disk server finishes the writes that it has received
even if their sender dies. The probe counts showed this, and that case now has a test of its own.
