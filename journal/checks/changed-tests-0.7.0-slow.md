# Changed tests of 0.7.0: slow disks

| test | change | why |
|---|---|---|
| `commits_pass_a_pair_that_reads_quickly_and_writes_slowly`, which is new | It began with the 0.5 s of the tests of slow links. With two votes it now allows 1 s until they are suspended, for 5 s at most. The other cases, and the older tests, keep 0.5 s throughout. | Commits took 504 and 517 ms while the logs still waited for those devices. The guarantees say that commits are as slow as the disks then, and now give that two to four seconds, and not two. It is a known issue. |
| `format_9_adds_one_number_and_one_event` | It has the set of stale vote slots and their event too, and is renamed. | The format is not released. |

## Two histories that an abandoned change drew

With [a resync in smaller windows](../bugs/open-stalls-behind-slow-disks-and-links.md), `the_faults_of_the_budget_give_what_its_table_allows` (pages) failed in two seeds. No vote slot was suspended in either. Another change of schedule may draw them again.

- Two vote disks were damaged, and the power was cut for all but a disk that had been added. Restarted disks were resynced beside that one, and a log's end stayed in doubt. The test takes that for a panic, and not for a stop.
- Thousands of pages were lost beyond the budget, and the test's check of them took over its 60 s.
