# Triggers went on from replaced rows, and did not count a cascade

**How it showed.** Random routines, triggers and foreign keys were compared with PostgreSQL:

- A `BEFORE DELETE` trigger that closes an account instead, and moves its balance to the others, was given the next account's balance from before that move.
  The statement committed, and money was lost. PostgreSQL gives 27000.
- `pg_trigger_depth()` left a cascade out, so a trigger that is meant for direct changes alone also fired for cascaded ones.
  It also ran as the caller, and not as its table's owner, so it recorded another `current_user` or was denied.
- An upsert went on with a row that its own function or trigger had written. PostgreSQL gives 21000.

**Cause.** A row was checked for changes only after its triggers, and not at all if they called the change off. Our foreign keys are no triggers.
An upsert knew only the rows that it had written itself.

**Fix.** The row is checked before its triggers too, also in a cascade, which gives 0A000. A cascade counts, and has the owner's rights. An upsert asks the transaction.

**Test.** `written::changed_meanwhile`. Each of its parts differed before.

**Cost.** A row that has a `BEFORE` trigger is read once more.
