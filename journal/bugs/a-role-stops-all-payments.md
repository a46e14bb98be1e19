# A role could hold the ledger for as long as it liked

**How it showed.** A bank that may only call `settle`, or a role that may only read, made its transaction a draft, lost
a run, and slept in the next. No payment passed until it was cancelled.

**Cause.** A draft holds whatever a `SECURITY DEFINER` routine writes, and only a silent client was limited. A change of
the role's own password made it hold what it had only read, and a stale run kept those holds.

**Fix.** A password needs no hold, since no statement can see it. Tables that a role only reads are released before it
waits or runs again. Any hold beyond the role's own grants is overseen by a task of its own, which ends the session if
somebody waits after 2 s. The role then rests for four times as long. A plain time limit was rejected: it would fail an
honest long routine for which nobody waits.

**Test.** In `crates/sql/tests/simulation/large_work`: the module `holds`. Of its two tests of a reader, only
`a_run_that_is_spoilt_in_its_last_round_...` fails without the fix.

**Cost.** A role's long routine on rows that others keep changing cannot commit; it must be split, or the role be
granted the table. There is one more question between members. A role that may change a table's rows can still hold it, as with
`LOCK` in PostgreSQL.
