# A loop of updates in a draft kept all its variables

**How it showed.** Ninety turns of a loop took 1.3 GiB, which nobody was charged for. Forty thousand small updates took
minutes to catch up.

**Cause.** Each UPDATE or DELETE with a plain WHERE left a watch, with a copy of all its routine's variables. Each watch
also costs every round its own messages.

**Fix.** A watch keeps only the values that its condition reads, and a role is charged for it. Beyond 64 watches or 1
MiB, a statement's reads go into the footprint, which is bounded.

**Test.** In `crates/sql/tests/simulation/large_work`: `a_loop_of_updates_is_watched_only_so_far`.

**Cost.** Beyond those limits, a change to any row that a statement has scanned makes the draft run again.
