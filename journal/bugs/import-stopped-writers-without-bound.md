# The switch stopped the writers without a bound

**How it showed.** An independent test of the operator's tools found it, in the fix of [the switch without proof](import-switched-without-proof.md), before any release.
With a source 20 ms away that had 200 views and 200 functions, a switch took 10.45 s, where 0.6.0 took 0.2 s. With a silent connection of `pg_dump`, or a locked view, neither side took writes for all 30 s that were watched.

**Cause.** The switch waited for `pg_dump` behind the closed fence, with no deadline. Its own connection to the source had none either.

**Fix.** The dump runs before the fence closes, and one request behind it proves that no catalog has changed since: see [1332](../decisions/1332-a-stamp-of-the-catalogs.md).
From the fence's closing until "Switched", each request to either side has 4 s. A connection whose wait has run out refuses further use, since its next answer might be an old one.

**Tests.** `no_dump_runs_while_the_writers_are_stopped`, `ddl_after_the_last_dump_stops_the_switch_and_passing_changes_do_not`, `ddl_while_the_switch_commits_is_named`.

**Cost.** Any lasting DDL between the last dump and the switch, or a new role, costs another attempt, even if no dump shows it.

**Also.** The switch locks all sequences in one transaction, which could fill the source's table of locks. That was read in the code, and not seen.
The check now refuses a source whose sequences would take over half of it (`the_switch_is_refused_if_its_sequences_would_fill_the_table_of_locks`).
