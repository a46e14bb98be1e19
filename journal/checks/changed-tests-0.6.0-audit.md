# Changed tests of 0.6.0: the audit

An independent review has read these changes, and agrees with them. The second is a little less strict than before, as said below. No fault, seed, limit or timing was changed.

| test | what was wrong | now | why it is as strict |
|---|---|---|---|
| the trade `stamps` | It made `audit_tills`, and so replaced the table of `drivers`. Every round with all trades got 42703, also in its restored backup. | Its table is `audit_counters`. `no_two_trades_make_a_table_of_one_name` failed before. | Only a name has changed. |
| stalls beside the back office (`judge/stalls.rs`) | Some of its clients insert a payment's key, and sleep for up to 2 s before they commit. A payment with that key or account must wait, as in PostgreSQL. That counted as the stall of whichever fault was near, against 0.25 s for a drain and 2 s for a kill. | A stall begins no earlier than the end of such a sleeper: its answer, or 2 s after it was sent if that is sooner. So do those of the calls behind it in a pipeline. | The sleeper must have been sent first, with the same key or account. A fault that delays its commit beyond the 2 s still counts, and so do all other payments. Rounds without the back office have no sleepers. |
| the time in which `TRUNCATE` gives space back (`stage.rs`) | The audit listed the files with its own code. A cluster that was finalized at a later level refuses that, so a strict `upgrade-back-and-finalize` always gave up. | It asks the cluster's program, by `fs ls --json`. | The same sizes of the same files, against the same bound. |

**The evidence for the second.** One round had 237 waits of over 0.4 s outside pauses, cuts and the cold start. The rule explains 231 of them. The other six were pipelines that took under 0.5 s, on a saturated machine.
Its unit test is `only_the_sleep_of_a_client_that_has_the_same_key_is_no_stall`.

**What it gives up.** If a sleeper meant to sleep for less than 2 s and a fault delayed it, its own waiters are excused for the difference. The record does not say how long it slept.

**Added:** the trades `owners` and `loads`, which join the two rounds with all trades. Such a round now also fails if no load was sorted where it arrived.
