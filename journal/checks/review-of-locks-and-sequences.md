# A review of masters, locks and sequences

An independent review, of the code as of "Give READ COMMITTED to chosen roles".

## Read

The crates `masters`, `locks` and `sequences`; notes and the commit's check; SQL's locks, sequences and `READ COMMITTED`; forwarding and batches.
Nothing was found in the roll call, the ceilings or the handing over of locks. Grants carry the clock. Draws do not, and need not: a value
is in no snapshot. A new tree waits for the old one's lockers, though not for `ACCESS SHARE` alone.

## Run, with real processes

| what | result |
|---|---|
| About 60 interleavings of three sessions beside PostgreSQL 15: on one instance, on three, and beside a hot table | [nine bugs](../bugs/locks-that-were-not-taken-or-not-blamed.md), with those found by reading |
| 18 cases of applications | 17 give PostgreSQL's output, on each of three instances. `REPEATABLE READ` was not built yet |
| 31 reproductions of earlier bugs: locks, sequences, reruns, roles | none shows |
| 150 random sessions, 100 random interleavings, 40 seeds of migrations | none differs. 11 of 166 migrations got 40001 beside another client; 20d960c lost 14 of 199 |
| 14 clients in `READ COMMITTED`, through three pauses, two kills and a drain of one instance | 7,863 tenures, none overlapping; 15,560 entries and 2,657 draws in order; no orphan; no lock left |
| 16 sequences stored by 20d960c: unused, set, restarted, cycling, exhausted, cached | each goes on where it should |
| A role asks for `READ COMMITTED` in five ways, for a larger budget, and for locks without rights | it gets none |

The reproductions ran before the fixes; the random checks both before and after those of locks.

## Differences that stay

- A key that a later transaction deletes orders no draws (a known issue).
- `ALTER TABLE` without a rewrite, and `CREATE INDEX`, neither wait for open writers nor stop new ones. The outcome is serializable, or the writer gets 40001.
- `LOCK` does not wait for plain readers.
- One who waits for a lock may have drawn first, which leaves a gap.
- If `BEGIN; …; COMMIT` in one message times out on a lock, its block has ended. PostgreSQL leaves it failed.
- `READ COMMITTED` still gives 40001 where a whole replay is needed, as for a duplicate in an insert of many rows. Once it did so beside other sessions' changes of schema, which was not traced.
- By reading: a wait on the hub lacks the hour's limit that a wait at the origin has. PostgreSQL has none.
- By reading: a bulk `DELETE … RETURNING` locks its rows but not their keys, so inserters of those do not wait.

## Changed tests

The differences of the three commits that changed them were read. Most follow from waiting where a party used to be overtaken.

- Restored: `a_savepoint_survives_a_cancel_that_meets_a_replay` no longer showed that work before the savepoint is kept.
- Restored: the audit's holders accepted any error. They now accept 25P03 or a closed connection.
- Weaker, and accepted: a role holds the rows that a routine has changed for it; a handover of a sequence that locks nothing races, as in PostgreSQL;
  the ledger's clients may get 40P01, while those that lock in order still may not.
- Without a test: that a commit keeps no room in the log while it waits for a holder. `propose` withdraws on every return.
