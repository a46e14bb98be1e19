# A restart ended the error for a dropped write, and the commit was gone

**How it showed.** One disk had dropped the last write of a log, and its mirror returned blank. That is [an error](a-copy-of-the-lone-copy-ended-the-wait.md) until the operator gives the commit up.
A new test that deals out faults in random order found that recovery went on without the commit, in silence, in 10 of 700 histories:

1. The mirror restarted, before the error or after it.
2. A hedge log had the last block that the ring's server had taken, and not the acknowledged one before it.

Reading the code gave a third: both servers restarted after the error, as an operator may well try. The storage metadata lost a file in that way too.

**Cause.** (1) The blank disk counted only if it had come after the *latest* time with a single copy, and each restart makes a later one. (2) The block of the receipt was looked for in every
track. (3) Only the receipt knew of the loss, and that is in memory.

**Fix.** A blank or old disk counts if it came online after the writer's last note. The block of a receipt must be in the track that took it. And whoever finds it missing notes that on every disk,
so that the log, or the metadata, is from then on shorter than its note.

**Tests.** In redo's `lone_copies`, `it_stays_an_error_when_disks_restart` and `a_later_block_in_a_hedge_log_does_not_hide_it`; in storage's `metadata`, `if_the_other_returns_blank…`.
Each lost its commit or file before the fix.

Redo's `liar` has the random orders, on six shapes of cluster. One disk drops some or all of its writes, at once or later, or returns blank or old. Meanwhile writers, the control node and
the other copies die, pause and return, a disk is replaced, and everything loses power. No commit or file may vanish in silence, and the cluster must come back unless the documents excuse it.
With the code of before these two fixes it loses a commit in 7 seeds of 1,500.

**Cost.** None but a note in that error.
