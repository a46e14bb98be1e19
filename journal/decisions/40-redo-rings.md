# Redo: rings, and finding the end of a dead log

**Problem.** After a death, survivors must agree exactly on where the dead log ends, within a small part
of a 2 s stall, although the log may be gigabytes long, its last writes torn and its mirrors different.
And a restart must need no new space. The choices here were reasoned; the figures at the end are measured.

## Space: one ring for each node

A file for each life would need space at the worst moment, when the disks are full and everything has
crashed. Two files used in turn fail at the second crash before a checkpoint. So each life continues its
node's ring where the last ended, and may have to wait for that log's retirement. Recovery writes no redo,
so it can always free the ring. A node that restarts for ever cannot overflow the ring's directory either:
beyond 64 unretired logs a new one takes no records, and so can be forgotten.

## A block is written once

Rewriting the last, partly filled block would keep the log dense. But an older version of that block, on a
mirror that had gone back in time, would pass every check and silently hide records. Written once, and
stamped with its life and its number, a block that checks is right wherever it is found. Readers then need
only one copy, and two writes in flight never overlap. The price is padding; see `41-group-commit.md`.

## Sealing

- **Who.** Any survivor could work out the end, but two could differ: one sees both mirrors, and the other
  only the shorter, after a disk fails. We have no conditional write on files. So the control node alone
  seals, since it keeps its role until it is fenced, and it records the end before it answers.
- **How.** A scan from the last cut would read the whole log. A header updated as the log grows would cost
  writes. Instead each block says how far the log was durable when it was written, so *any* sound block is
  a safe place to start. A 32-way search, which need not be exact, finds a late one; a short scan over all
  copies does the rest. The same field tells a torn tail from rot: a hole that a later block calls durable
  is an error.
- **What remains.** If *every* copy of a block of the last few writes rots before the log is sealed, no
  later block speaks for it, and it looks like a torn write.

## Figures

`cargo run --release -p conclave-redo --example commit` at 15e34c7; real files, a busy 32-core machine.
Sealing took 10 to 20 ms, with no visible difference between logs of 23 and 192 MiB. One node read and
parsed the longer logs at 1.1 to 1.4 GiB a second. The fault test ran 1,500 seeds clean, and catches a planted
acknowledgement before the write at its first seed.
