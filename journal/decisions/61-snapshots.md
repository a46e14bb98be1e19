# Snapshots keep old rows in memory, on the instance that replaced them

**Problem.** A report sums ten million balances while 40,000 payments a second change them. It must
not take pages from writers, make commits wait for all instances, or cost anything when none runs.

**Options** (reasoned).

| | cost |
|---|---|
| Stamp each row, and keep old versions in the leaf | Bytes in every row for ever; old versions travel in redo and with each page transfer; and someone must come back to sweep them out, which is another write to every leaf. |
| Copy a leaf before its first change | 4 KiB for a 40-byte row. One report on *even* would copy the whole table, 400 MB. |
| **Keep the replaced row in the writer's memory** | Chosen. Nothing changes on disk or in redo. The reader asks every member for the old rows of each batch of 256 leaves. |

The price: a snapshot dies with any change of membership, or when one instance has kept 128 MiB for
it (about 1,500,000 distinct rows). A report that has sent nothing yet is run again; one that has gets
40001. Naming the trees that a report reads keeps the others out of that budget. A report that takes
minutes over tables that are written at full rate does not fit; the old rows would have to spill.
([Now they do](51-spilling-old-rows.md).)

**What the first sketch got wrong.** A cut through a Lamport clock is consistent, but not strictly
serializable. Payment A is acknowledged on an instance that has passed the cut; its client then makes
payment B on one that has not; the report shows B without A. Hence the third round: answers from
beyond the cut are held until all members are beyond it. That is about one and a half round trips,
once for each snapshot, and mostly hidden behind the log write. If a member stalls just then, the others
give the snapshot up after 50 ms rather than hold their answers. The simulator's ledger test checks
this order on every report.

**What the simulator found.** Seven of the first 600 seeds gave a wrong sum. The reader took the
earliest old value that any member reported, on the argument that a change made after the copy has
the copy's value as its old value. That is true only of the *first* such change. One member answered
just before it changed a row, another just after it changed the same row again, and the reader used
the second's old value. Now the reader asks twice: the first round says which rows to take back, and
the second, which cannot miss anything that preceded the first, says to what.
