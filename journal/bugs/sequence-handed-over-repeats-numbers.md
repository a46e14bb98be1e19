# Handing a sequence over repeated numbers

**How it showed.** A migration made a serial column an identity with `setval(new, nextval(old))`. The ids that writers drew
before its commit were given again.

**Cause.** In PostgreSQL the `ALTER TABLE` keeps writers out. Here nothing made the old sequence's place hold at the commit,
and `nextval` could come from an old stock.

**Fix.** A run notes what it sees of sequences after a change of schema or under a hold, apart from values that go into rows.
When it then places a sequence, those looks become guards: a drawn value must be the last that any instance has taken, for
which the rest of the stock is given back, and the transaction that commits reads the old sequence's row again. If that has
moved, it runs again and looks anew.

**Test.** `sql/tests/simulation/sequences.rs`: `a_sequence_hands_over_its_latest_place`, small and as a draft.

**Cost.** Such a migration runs again if others draw meanwhile, and gets 40001 if it has been shown the old place.
