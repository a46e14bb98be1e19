# An independent review of the last changes of 0.6.0

No lost or wrong row was found, and no code of the product was changed. One statement of the manual was wrong. The real clusters ran test builds on one busy machine, so no time here is a benchmark.

## Several moves at once (9143f035)

**The failed test was diagnosed rightly.** With pipelines forced on for live disks, `a_move_frees_no_copy_that_a_resync_is_asking_about` fails again. The move of the file `earlier` ends first, and the test then zeroes the live copies of `file`.
A scratch variant waited for the end of that file's own move:

| pipelines for live disks | the resync holds the map | result |
|---|---|---|
| yes | yes | 40 of 40 seeds pass. In about 33 the move had not ended within the second. |
| yes | no (planted) | 4 of 4 fail |
| no | yes | 40 of 40 pass |

Two things that the first reading missed:

- The limit to offline disks is for a whole agenda. While one disk is offline, moves from live disks overlap too.
- On sound code the test does not reach the race that it describes. The hold on `earlier` blocks that file's move until the question times out after 3 s, and the resync gets ahead. It still fails on all four seeds if the hold is taken out, so it was left alone.

**A new simulation,** `pipeline_faults.rs`. The only test that asserted overlap in a pipeline did nothing but restart the control node. The new one writes, truncates, deletes and remakes 240 short files while a dead disk is replaced.
Just after some moves have overlapped, the dead disk returns and dies again, or the control node, another node, a second disk or all power fails. It caught `MoveIgnoresRaces`, but on one seed of eight.
It did not notice when `Mover::is_undisturbed` was made to say yes always, so it says nothing about that guard.

Its first version timed out on nine or more of 48 fresh seeds. That was the test's mistake: a disk that was given up and has been back is waited for again, as `moves.rs` demands, and the test never brought it back.
Two such seeds were replayed, and both stood at the obstacle "disk … is not online". The test now revives the disk at exactly that obstacle, with the same limit and checks. No second reader has seen that change.
Its own 8 seeds pass, and so do the first 40 of those 48. Other fresh seeds passed too: 60 each of `moves_in_one_pipeline_…`, `moves_at_once_…` and the resync's test, and 16 of `…_whoever_fails_at_whichever_step`.

On real processes the audit's `replace-dead-vote-disk`, `lose-disks-in-turn` and `storm-in-move` held every promise that they tried, over 253,801 commits. They ran leniently, so waits were not judged, and it was not checked that moves overlapped there.

## `LOCK` (78879f4d, dfc2cd6c)

56 interleavings of `LOCK … IN ACCESS SHARE MODE` with DDL, writes, savepoints and stronger locks ran beside PostgreSQL 15. Six differ, and none is a deadlock:

- Three times DDL did not wait for a plain reader, as the manual says.
- An open `ALTER TABLE` lets the `LOCK` pass, and its commit waits instead.
- Twice a `LOCK` on another instance waited for a `DROP`, and then succeeded where PostgreSQL says 42P01. The next use of the table gets 40001. That was so before.

246 migrations beside looping lockers and payments met no error. With a hub of 0.5.0, 19 of the interleavings went the same way once the holder's instance had the new program. A holder on 0.5.0 still holds up no `ALTER TABLE`.
A holder that begins as `pg_dump` does delayed no payment by more than 0.07 s. The privileges and casts were only read.

**The manual was wrong** that `ALTER TABLE` blocks no writer. While it waited 6 s for a role that had only `SELECT`, interactive transactions that read the table and drew a serial key waited 6 s too. Behind a change of type all interactive writers did.
Whole payments went on. PostgreSQL stops all of them, and a reader of `clock_timestamp()` could do the same before this change. The manual now says so. With `lock_timeout = 1s` the longest wait was 1.04 s.

## `SECURITY DEFINER` on the fast path (22ae07fa)

Six roles on three instances made 16,000 calls of one routine, about 99% on the fast path, beside twelve revocations and the killing of an instance. Each answer and stored row had its own caller's `session_user` and setting, and the owner's `current_user`.
No call succeeded while revoked, none read a table that the owner may not, and `statement_timeout` ended each endless one. The checker noticed a row that was taken from its record.
`take_table_locks` still asks for the session, so the fast path cannot pass the limits on table locks. That was read, not run.

## Fights over a home (c4f03826)

Two ledgers of 20,000 rows had two homes, and `REPEATABLE READ` blocks then ran on all three instances. The programs from before and after the change both gathered the ledger as `fought_over` within 8 s.
They counted 731 and 523 pages an interval, in one run each. If every transfer were counted as before, the new test would find `(2, 2, 2)` where it demands `(2, 2, 0)`. That was read.
No test takes a real fight from the caches through to the planner. `follow_moves` uses the same count, so a home whose old pages are leaving now counts as fetching for longer, within its old bounds.

## Only read

- **The cycle of the oldest waits** (151f7fb5) visits the same waiters in another order, so it finds a cycle whenever the old search did.
- **The second scrub** (a86aaaf3) cannot repeat for ever on online disks, since an unreadable block counts as damage and not as a missed copy. A disk that keeps leaving and returning can repeat it, at the scrub's rate.
- **The import's seal** (124aafd3) is set before the user is told, and again by any later attempt.
- **Identifiers in aggregates** (c54e9c6d) only keep more outcomes.
- **Wider loading of filters** (ed6f0083) is bounded by 128 runs of 8 reads. A run that is being loaded has its filter in memory twice, so for a moment up to 128 filters are uncounted, where 4 were.
- **e946c78d, 28ad767f and 72b747af leave their tests at least as strict.** A round of the audit that panics still fails the run. The exporter's two old cases are judged on every line, and only the new third one excuses `bgwriter`. Every other change adds a case or an assertion.
