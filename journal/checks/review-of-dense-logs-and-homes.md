# An independent review of dense logs, homes and moving locks

It covers the packing of logs by column, the pace of checkpoints, thrifty merges, homes that read their own runs, freed pages that stay at their home,
the new rule on fights, and locks and sequences that follow their user. **No loss, wrong answer, leak or hang was found.** But two of these changes' own tests [fail](#two-tests-that-fail).

Each row below is one run of real processes, on a busy machine, with an optimised build that checks no frame. A *blackout* is `kill -9` of every instance and disk server.
The codecs of frames were counted on a vote disk. A wrong row and a missing one were planted in the clients' records, and both were found.

## Dense logs

| tried | result |
|---|---|
| Reading both directions side by side | Each `take` accepts only the shortest form. No byte makes more codes than the reader allows. |
| Full frames of empty records, of the least rows, of fields of 32,767 bytes, and of the extreme integers | They come back. This is now a test. |
| 80 tables of 13 types, with nulls, 150 columns, values of 1.5 MB and the edges of every width, beside payments; three blackouts and the hub's death | 15,125 of 31,376 blocks were dense. The cluster, its standby and a restore from the archive equal the clients' record, and the feed equals the cluster. |
| The same without payments | All equal, but zstd won every trial, so it shows nothing of the new codec. |
| Each of the ten tuning ledgers, with the hub's death and a blackout | All books hold, with 2.7 million acknowledged payments. Over three quarters of the blocks were dense. |
| A roll from 0.5.0 under load, a blackout back to 0.5.0, and forward again | No block was dense before `upgrade finalize`, and 10,684 were 3 s later. Then 0.5.0's disk servers refuse to start. |

`docs/formats.md` has the format, and `redo/src/dense/tests.rs` its golden bytes.

## Homes and locks

| tried | result |
|---|---|
| Pipelines of up to 300 calls on three or four homes with rows in runs, with timeouts and cancels; stalled disks, a paused home, deaths and a blackout | 2,792,638 confirmed calls are there once, and none of the 1,866 that got 57014. |
| The same with all disks that have no vote stopped for 1.2 s | No session with a timeout waited over 0.12 s for an answer. |
| Four homes flush and merge until the disks are full, with deaths before and after, and a blackout | `check` is sound three times, and the books hold. |
| `REPEATABLE READ` blocks on all instances take the pages of eight ledgers | All are on the hub within 7 s, by the rule on fights. |
| The same on tenants; and tenants of which 40% begin to cross | They are gathered within 10 s and 1 s, but by the divider. |
| Draws under row and advisory locks through one instance after another, with deaths and a pause of that instance | 34,994 draws are distinct, and in the order of their locks. No writer got 40P01. |
| Twenty deadlocks meanwhile | Of two open transactions one gets 40P01 within 1.6 s. Where one is whole, neither fails. |
| The tests of the crates `locks` and `sequences` | They pass. |

## Two tests that fail

A run of the whole simulated suite showed these as the review ended. Neither was replayed or mended here.

| test | failure |
|---|---|
| `neither_writers_nor_other_migrations_starve_a_migration_or_fail_it` | In seed 218, without the planted bug, a writer's `INSERT` gets 40P01. For that symptom the early moves of locks had been taken back once. Since mended ([901](../decisions/901-locks-follow-their-sole-user.md)). |
| `busy_instances_reuse_what_they_free_without_the_space_page_and_leak_nothing_when_they_die` | In seed 1, 2,703 freed pages take 55 visits of the space page, where 42 are allowed. That seed does not come to its check for leaks, and the planted bugs are not tried. Since mended ([1102](../decisions/1102-freed-pages-stay-with-their-home.md)). |

## Leads, and what was not tried

- Both ends of a move are not judged for 16 intervals. So a home that is an end of a move every 4 s is never blamed for a fight. That was only read, and costs only speed.
- A home keeps its freed pages when its demand falls, so on full disks no other instance can use them. They are at most about an eighth of its cache.
- The pace of checkpoints and thrifty merges were read, and ran under these loads. Nothing showed whether thrift had begun, and their gains were not measured.
- No run showed which path a call took. So it is likely, but not shown, that some timeouts fell within a home's read-ahead, and that the warm spare followed dense frames.
- No real process was given a damaged dense frame. The codec's own tests change every bit of one.
