# Checking runs, old disks, and two failing seeds

**`check` and the scrub** read every copy of every listed run, and look every row up through its index, prefix ends and filter. A run that is deleted meanwhile is
passed over: its compaction compared what went in with what came out. A run counts as missing only if it was listed both before and after the files were. The scrub verifies one
segment at a time, so that its rate holds for runs of gigabytes; only `check` compares a whole run's hash. A file that no layer owns is now a problem.

The first version demanded that no leaf be marked by a flush more than one ahead of its manifest. Flushes were pipelined in the same hour, and mark
further ahead. Only `trimmed` has a bound, and only that is needed.

**Old disks.** The trees' format is on page 0, which is read after recovery. So a newer program would have replayed an older one's redo, with the newer
meaning, before it refused. The epoch record is read before anything is written, so its version now rises with any format that cannot be read any more.
Disks made by bd4fd95 were refused by `up`, `instance`, `status` and `format`, and bd4fd95 then verified its books on them.

**A test of the scrub** began to fail on half of its seeds at 882b489. It damages both copies of a leaf "in no cache". The first guess was the new shared catalog.
Printing who held the leaf showed one instance in just the failing seeds: to refill its reserve of spare pages it had read the batches in its ledger. The scrub
mended the leaf from there, as it should. Choosing another leaf failed on 14 seeds of 100, in which all were cached. The test now runs without a reserve, and asserts its premise.

**Storage, seed 1013,** read a stale block. One disk had lost power, and before any epoch said so the test put another back by 0.2 s, less than a stamp. With no
mirror that has kept running, that looks like a restart, and only comparing all disks at every cold start could tell. The test means to swap a disk only when its mirrors
can make up for it, and judged that by a stale view. The storage manager never promised this, though its invariants did not say so; they do now. Pages and redo replay onto every copy. A run
is stamped before it is listed, and `simulation/upkeep.rs` puts a disk back to just before one while everything loses power. The storage test is unchanged, and can still meet this.
