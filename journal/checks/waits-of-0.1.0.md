# The waits in the audits of 0.1.0

The manual's [guarantees](../../docs/guarantees.md#how-long-clients-wait) showed these figures until 0.6.0. They are the worst of [three audits](../decisions/210-the-third-audit.md) of release 0.1.0,
on one 32-core machine at a load of 40 to 100.

| after | bound | worst in the audit |
|---|---|---|
| an instance is killed | 2 s | 0.68 s |
| a busy hub pauses or is cut off, up to three times a minute | 2.5 s | 1.4 s |
| any other pause, or a cut between instances | 4 s | 2.4 s |
| an instance is starved, deadlocked, or behind a slow link | 4 s | 2.5 s |
| an instance is drained | 0.25 s | **0.74 s** |
| a cut from the vote disks alone | 10 s | 5.0 s |
| a disk dies or pauses | 3 s | 1.2 s |
| the losing side serves again after the repair | 10 s | 3.5 s |
| a blocked request gets 57P03 or 08007 | 10 s | 9.1 s; once **14 s**, since mended |
