# One blank disk stopped recovery, over a block that nobody had been promised

**How it showed.** An independent review of [the error for a dropped write](a-restart-ended-the-error-for-a-dropped-write.md) dealt out faults in the middle of writes, with no disk that drops any.
In 1 history of 1,200 in which one disk returned blank, recovery said that a block "may have been acknowledged, and is on no copy". It noted that, and stayed down until `--give-up-damaged-log-ends`.

**Cause.** A receipt was taken for proof that its block had been on that server's disk. But a resync or a move hands on all the receipts of all online servers, also those for writes under way. Such a write
may reach one disk only before its writer dies. If that disk returns blank, it is handed its own receipt back, and no copy has the block. A server also keeps receipts for a copy that is still being filled, where the
resync or the move may overwrite what no other copy took.

**Fix.** A receipt is *at first hand* only if the server took the write for a copy that was being read. Those have topics of their own, and only they make the error. All others still make sealing wait for a disk that is away.

**Tests.** Redo's `nor_is_a_receipt_that_was_handed_on_from_it`, which gave the error before the fix, and storage's `a_copy_that_is_not_yet_read_gets_no_receipt_at_first_hand`.
In redo's `liar`, `disks_that_never_lie…` and `nor_does_one_that_returns_blank…` have the random orders.

**Cost.** Two more topics in the protocol of the disks. If a disk is given a log's last block by a resync or a move, and drops it, and every other copy returns blank or old, that is now silent, where it was an error.
It takes two bad disks, and the receipts are then just as in the history above, which has one. [Labels have since closed that](a-dropped-commit-beside-a-bad-mirror.md).
