# Review of the commit path, and of homes for ranges

An independent review of decisions 470 to 473, 480 to 483, and 491 to 493. It found no way to lose a commit, read stale data or run a call twice.

## Found

- [Shedding freed a session's advisory locks](../bugs/shedding-freed-a-sessions-locks.md). Mended.
- A silent instance holds up all homes whose logs fill before its eviction. A new test had shown that, and had been given logs of twice the size. It is now a known issue, with a test at the first size.

## Run

| attack | result |
|---|---|
| Numbered calls in pipelines that mix five homes, some with their keys sent along, while the hub or another home is killed, paused or drained. An auditor looks for gaps. | In 6 seeds none was lost, repeated or seen before an earlier one. |
| A row lock that is taken within 6 ms of its domain being vacated, beside payments at five homes, and held for up to 1.7 s | In 3 seeds of 8 locks, no rival got it and no locked row changed. |
| `resize` against a removal and an insertion; `cut_off` against filling a zeroed page; the bound on a change's size with old values | Equal, and within the bound. These are property tests of leaves against that way of doing it, not against the binary of 0.3.0. |

## Only read

- The standby's sort is stable, and a page has one partition.
- `try_get` passes a long value on to the general path, which reads its header again. It asks for room for two entries first.
- A silent reader of a range costs one timeout, and its keys are then read locally. Findings still name their generation.
- The log's pockets lose no wake-up. A stuck seat keeps the turn with its fillers, and the others then fill together at half of their lead.
- A hub trusts a predicted chain only at its origin's version of the catalog, at which the origin has checked the rights.
- Messages that are handed over together stop at a full link, and keep their order. Other tasks get one turn in 17 beside urgent ones.
- A split at a border may meet the destruction of its tree, which allows for splits. The survey's indexes stay in bounds. Nothing new is sent below level 4.

## Changed tests

| test | verdict |
|---|---|
| `a_home_of_ranges_that_fails_holds_up_only_its_own_tenants` | **It had been loosened.** For the logs see above. It also only counted the tenants that waited, with an allowance, and missed a payment that never ended. It now works out whose accounts the victim has, lets no other tenant wait, and demands that all pay again through every survivor. It passes with the same seeds. |
| `busy_logs_share_the_writes_of_a_device` | Stricter: more seeds, and the same limits. |
| The model of flushes | The same property and sizes, with three more mistakes. The old flushes of both keys are among its starts. |
| `a_repair_mends_a_run_that_is_not_listed_yet`, `a_leaf_that_is_ahead_of_its_manifest_is_reported`, the twins, the office, the audit's payments | As strict. |
| `a_reader_that_the_last_leaf_outruns_takes_a_snapshot` | As strict. It may ask ten times, but checks every answer, and each seed must still be outrun. |
| `known_issue_saturated_machines_give_space_back_in_ten_seconds` | As strict about the space. It no longer demands that the `TRUNCATE` be answered at 800 ms a step. That had been luck: 0.3.0 answers 08007 in 5 of 12 seeds, against 8 reported now. It is the known issue of 08007 on saturated machines. |
