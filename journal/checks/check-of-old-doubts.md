# Where the old doubts about progress stand

An independent review listed what the journal had left open at 4faee0d (its K22 to K30), and what had been seen once and never explained.

| doubt | where it stands |
|---|---|
| K22: 08007 for forwarded work that keeps losing ([243](../decisions/243-unknown-without-a-fault.md)) | [Mended](../bugs/a-slow-hub-leaves-an-outcome-unknown.md): the hub gives up in time, and says so. Saturated machines remain a known issue. |
| K22: 08007 after a checkpoint had cut a dead hub's log | [Mended](../bugs/hub-dies-after-a-checkpoint.md). |
| K22: 08007 for a change with all links slow ([210](../decisions/210-the-third-audit.md)) | No bug: that is a fault, and the answer came within its bound. |
| K23: seeds 607105 and 907301 | [Mended](../bugs/a-manifest-larger-than-the-cache.md). |
| K23: seed 617563 | [No bug](../bugs/seed-617563.md). |
| K24: 40001 for ever for a value that has lost a piece | [Mended](../bugs/lost-pieces-conflict-for-ever.md). |
| K25: false and late deadlocks | [Mended](../bugs/needless-deadlocks.md), [with the waits](../bugs/lock-waits-never-end.md). The lingering hold has no test of its own. |
| K26: checkpoints while members come and go | [Mended](../bugs/deaths-in-turn-put-off-every-recovery.md). |
| K27: a small cache collapses | [A limit of speed](attack-on-large-work-and-reruns.md#old-doubts). The knee at 120,000 a second is not profiled. |
| K28: nothing enforces the bound on memory | Mended for [the budgets](../bugs/the-budgets-exceed-the-machine.md), [small requests](../bugs/small-requests-exhaust-memory.md) and [wide loads](../bugs/wide-load-fills-the-memory.md). What lies outside the budgets is still an estimate. |
| K29: full disks | See [the earlier review](attack-on-large-work-and-reruns.md#old-doubts) and the known issues. |
| K30: a foreign key and a report did not end | [One cause mended](../bugs/rounds-that-only-grow.md). Both end beside 10,900 payments a second; not repeated at 40,000. |

None of the following left a log or a seed that replays, so none can be traced. None was a lost row or a wrong answer. Each is listed with the test that would show it today.

| seen once | what judges it now |
|---|---|
| 57P03 with a sleep in all checkpoints ([91](../decisions/91-changed-fault-tests.md)) | `pages_outlast_a_write_that_is_held_up`. A write that is held up is a fault, which may earn 57P03. |
| Two requests hung at a paused instance ([90](../decisions/90-the-audit.md)) | The audit's bound on every answer, under pauses. |
| A `COPY` hung after an eviction ([26](../decisions/26-answering-in-time.md)) | `a_load_ends_whenever_its_instance_is_evicted` and `a_load_ends_with_its_incarnation_at_whatever_point`. |
| A recovery had not opened after 2 s, at a load of 96 ([47](../decisions/47-recovery.md)) | The audit's bound on a kill. Two others on that saturated machine took 2.6 and 3 s. |
| 40001 for a report after a rejoin ([250](../decisions/250-large-work-beside-payments.md)) | `a_report_goes_on_whenever_it_began_during_a_restart`, for the cause that was found. |
| Four seeds of `lasting::whatever_else…` ([202](../decisions/202-rare-seeds.md)) | That test. The commit on which they failed was not recorded, so they stay unexplained. |
| A slow mode beside back-office work, a wait of 510 ms, and the ladder ([117](../decisions/117-one-rule-for-placement.md), [193](../decisions/193-eight-hundred-million.md), [131](../decisions/131-stalls-with-no-fault.md)) | Matters of speed, still unexplained. No request failed, and none waited for near 10 s. |

## The randomized checks once more

Those of [large work](check-of-large-work.md) ran for 15 minutes on 49c9f45 (seeds from 93001), and for 15 after the fixes for `setval` (from 94001), with the thresholds divided by 64 or 256
and no error excused, at a load of over 100 on 32 cores. All passed.

766 random transactions mixed sequences with large work, changes of schema and savepoints, beside a second client, and were compared with PostgreSQL step by step. No value differed.
Restores of data with large `COPY`s and `setval`s between them committed, too.
Before [the guards were mended](../bugs/a-setval-was-private.md), a lone client could get 40001. About one in thirty still did, where a migration looked at one sequence and set another while
others drew from the first. That [broke a promise](../bugs/a-migration-beside-a-busy-sequence.md).
