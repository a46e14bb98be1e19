# An independent review of lowering

**Read:** `plan::lowered` and all of `execute::lowered`, against the plain way's changes, triggers, scans and interpreter; the evaluator's shortcuts; the quicker text, `numeric` and `uuid` code.

**Run** on real processes, with one or two instances and one client, against PostgreSQL 15 and 0.3.0:
- 300 written statements. They cover handlers in loops and reused slots; triggers that change keys; generated, deferred and reordered foreign keys; `SECURITY DEFINER`, `REVOKE`, search paths and
  temporary tables under a kept form; DDL in a cascade's trigger; bulk changes within a lowered routine; keys on arrays, `jsonb` and infinite numerics; endless loops and recursion.
- 9,200 drawn statements on 140 tables with drawn unique, partial and expression indexes, with lists, lists of rows, `OR`, `IS NULL` and `LIKE`, once the bug below was mended.
- 2,500 drawn pairs of numerics, many near the limit of the small form, through `/`, `div` and `%`.

Three clients on two instances also made 11,700 prepared calls while a fourth replaced a callee, made and dropped a trigger, and revoked and granted, 300 times. No answer was that of a stale form.

**Found:** [a look-up by a unique index on expressions found no row](../bugs/a-key-without-columns.md). Nothing else could be laid to lowering.

**Changed without a bug.** An interpreted instruction gets only the variables that it reads, and any other is null. They were found by a walk over its plan, which the next new field of a node would have
escaped unseen. Now `Variables` notes each slot that it hands to the binder, and nothing walks a plan. So windows, recursions and spools no longer get all variables either.

**A lucky test.** With more shapes of statements, the drawn comparison no longer noticed the planted `LoweredStatementSeesItsChanges`: none of its fixed statements showed it. The first one now does.

**Only read:** when an inlined `SECURITY DEFINER` call is excused; what the feed is given; retention; tables that are split into ranges.
Locks are compared only by `simulation/lowering.rs`.
