# A table that was written anew followed other writers wrongly

**How it showed.** Rows that others changed during `ALTER .. TYPE timestamptz` were converted in the zone of the commit,
and left stale index entries. Under a new primary key, rows that were deleted and inserted again lost their index
entries. Late rows were also checked in the wrong zone, converted with later settings, and numbered from a sequence that
had since been restarted.

**Cause.** A round evaluated the statement's expressions in the session as it was at the commit. And entries of an index
that is not unique were put without a look, so one that came early in a round was deleted when its twin went later.

**Fix.** Every watch keeps its statement's settings, role and drawn values, and is evaluated in them. An expression that
needs more than that is not followed: the table is held. If a sequence has been changed since, a late row makes the
transaction run again. Every entry is read before it is put, and waits if its key is taken.

**Test.** In `crates/sql/tests/simulation/large_work`: the module `rebuilds`.

**Cost.** Catching up reads each new index entry. A `USING` or a default with a subquery, `currval` or a catalog
function holds its table throughout.
