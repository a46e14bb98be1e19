# Migrations of serial columns starved, or got 40P01

**How it showed.** The audits of 0.2.0 and 0.3.0 saw a migration take 94 s, one run 45 times in 34 s, and a few that arrived whole get 40P01. All were blamed on saturated machines, since
the same statements passed beside writers alone. In the simulator they fail at once if a run lasts half a second, so that a writer comes to wait in each.

**Cause.** Dropping or narrowing a serial column locks its sequence, and takes the table only at the commit. A writer locks the table, and then waits for the sequence.
The migration gave way, and its next run did the same again. With a hold it may give way only once, and the second time got 40P01. PostgreSQL locks the table first.

**Fix.** After it has given way, a migration takes a pass for the sequence's table before it locks the sequence. Doing so from the first run would save that run,
but would hold up open transactions that only update, for as long as the table is rewritten.

**A second cause.** With that mended, at least 11 of 120 seeds still got no answer in 25 s. The seven that I looked at had a table of 20 rows, and another session changing the schema. Such a migration is no draft,
so it loses to any change of schema, and one that sleeps in each run was never taken for starving. It now becomes a draft after four lost runs and 4 s on the clock.

**Wrong guess.** I expected a writer that never draws to bring on the 40P01, by having the next run hold the table. Forty seeds passed.

**Not shown.** The 94 s were seen once and their record is gone. The same statements starve here without the fix; [a third cause](rival-drafts-used-up-identifiers.md) was mended earlier.

**Test.** `large_work/serial_columns.rs`, with the planted bug `MigrationRepeatsItsDeadlock`.
