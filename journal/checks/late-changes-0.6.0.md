# An independent reading of three changed tests and four commits of 0.6.0

## Changed tests

**`a_check_catches_up_with_a_table_that_outgrows_the_caches` (0c4be31e) is looser, and the old test was not wrong.** Its seeds were lucky, but its failure showed a real, open bug, and its limit was changed after it had failed.
A seed now has 20 s for 5, and 7 of 16 may miss the 5 s, where 4 do now, 3 on 0.5.0 and 2 on e53dcac4. So the late seeds could almost double unseen. The 12.8 s is compared with no earlier worst case.
The new known issue passes while any one seed is late, so it guards nothing. Only 5 s for every seed, 0 and 1 included, is as strict, and that needs the check mended.
Short of that, `late <= 4` and 13 s would hold today's state, and should still be reported as looser. Seed 0 is replayed, so it counts twice if it is late.
`a_slow_report_ends_before_last_leaves…` is stricter as an ordinary test, but passes by its seeds' luck: nothing was mended.

**`--number=2` in the upgrades is as strict.** The old calls became wrong when a plain restore came to apply the archive. The recorded answers are the same, the plain form is now tested against the archive's end,
and the level is asserted too. `--to-time=latest` alone is left only for 0.5.0, which covers that spelling.

**`results.sql` (7b736e17) is looser in two cases, and the old ones were right.** `RETURN QUERY SELECT 1, row(1, 1.005)` for a row type, and `RETURN QUERY SELECT 1.005` for a domain, matched PostgreSQL's 42804.
They now demand exactly 0A000 and ask PostgreSQL nothing, so a handler for `datatype_mismatch` no longer works there. No wrong value can pass, and the manual lists it.
To be as strict, give 42804 where no type can have been lost, as for a literal or a `ROW`, and restore both lines. The other refusals there are new cases.
The changelog has the item on `RETURN QUERY` twice, and the first copy still promises 42804 alone.

## Commits

None showed a wrong row, a leak between roles, unbounded memory or a panic.

- **Locking cursors (0d09c56e): read, and run on bffbc77c.** Of 43 scenarios, 35 gave 40001 or the right rows: moved and reused keys, the cursor's own writes, a wait for a lock, savepoints, and changes of 150,000 rows.
  Eight showed nothing: in six the other session's statement was invalid, and two with `TRUNCATE` ran out of their 15 s, presumably as that waited for the cursor. The bounds on memory were only read.
- **Slews (bffbc77c): only read.** `docs/backup.md` says that only the start of a slew of 5% or more may count as a step. But `goes_on_as` refuses any tick of over 1 s in which the lead changes by 10 ms,
  so a delayed tick at 1% does too. That is a refusal, not a wrong restore.
  `was_slewed_rightly` does not show that most disks are slewed alike: a machine that is slewed alone, and is right at one comparison, is gone by for up to 20 ms of error. If the next comparison is slow, `Day::now` then jumps by 20 ms, backwards if the machine gains.
- **Statement statistics (474d37eb): only read.** The tables are bounded, literals are removed, and other roles' texts are hidden. As in PostgreSQL, one role's flood of shapes can evict another's rows.
- **`lag` (aabb6c53): only read.** Nothing found. A column that is marked wrongly would only cause a refusal.

## What was done about it

The changelog and the manual were corrected, and the jump of 20 ms is a known issue. The two looser tests stay as they are, and are owed a fix of the system:
the check's pace beside unposted splits, and 42804 for a literal or a `ROW`. Limits of four seeds and 13 s were not taken, since any change of schedule would break them by chance.
