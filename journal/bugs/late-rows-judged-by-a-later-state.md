# A late row was judged by what its draft had done later

**How it showed.** An independent review read the drafts again after their fixes, and showed three cases in the simulator.
In each, another client commits a row while a large transaction is open, and nobody gets an error.

- `ADD COLUMN number serial`, then `ALTER SEQUENCE ... INCREMENT -1`: the late row got 99, which an old row had too.
  A `setval`, a `nextval` or a look at `last_value` after the new column is the same kind.
- A large `DELETE` of parents that is rolled back to a savepoint: a late child came first, so the `DELETE` should have failed, yet it had succeeded.
- The same `DELETE`, then a new column that writes the table anew, and a parent put back: the late child passed.

**Cause.** A late row comes before the whole draft, but a watch judges it at the commit, by the draft's state then. Settings had been
taken care of, and so had new parents, but those were recognized by the tree of their rows. Own sequences and rollbacks had not.

**Fix.** `Work::give_up_watches` counts every late row of a watched table against the draft, once the draft has done something that
would mislead the watch: written a parent (known by its table's oid), rolled a check of parents back, or used a sequence of its own that the watch may draw from.

**Cost.** Such a transaction runs again, with its tables held, if others have changed the watched table meanwhile.

**Tests.** The three of `large_work/late_rows.rs`, each seen to fail without the fix.
