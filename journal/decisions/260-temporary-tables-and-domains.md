# 260. Temporary tables, domains and generated columns

**Problem.** All three were refused. Without temporary tables, a large part of PostgreSQL's regression SQL could not even be tried.

**Temporary objects are ordinary ones,** in a schema that one session has in its search path (feb3d08). Plans, forwarding, savepoints, bulk loads, `check` and backups needed no
change, and a payment only tests that it has no search path. The schema names its instance. Any instance drops it once that has been evicted, and its own does when the session ends. A session that
outlives its incarnation is closed, as for an advisory lock.

*Not built: a catalog private to the session.* It would spare everybody a new schema version for each temporary table. But compaction, holds, drafts and `check` all find a tree through
the one catalog, and each would need a second way. The price of our choice is that a temporary table costs what any table does, and so only administrators make one. That also keeps a bank's role from putting
its own `accounts` in front of the one that a `SECURITY DEFINER` routine means.

`CREATE TABLE AS` used to bind its query after making the table. A temporary `t` made from `t` would have read itself, and no routine's variables were in sight. The query is now bound with the statement.

**A domain is a modifier,** like the length of a `varchar`. Values keep their base type, so no operator, key or row knows of it, and every conversion to the declaration checks it. As a type of its own it would have needed
a cast at every use. Where a value can arrive without a conversion, inside the text of an array or a composite, domains are refused.

**Generated columns** are computed after the `BEFORE` triggers. An update also lists those that it makes stale among its assignments, so that whatever asks "does this change a key?" is right.

**The catalog's format** rose to 6, but 5 is read as it is: each new field is the last of its object, and zero means what was. Reloading a large ledger was not worth three fields.

**Backups** now use STREAM from `aead-stream`, in place of the framing of journal 158. It allows the same reads of single chunks. Only the derivation of a file's key is ours, and it follows Tink's.

**Found on the way.** With one more task in the simulator, loads that queued for one table got 40P01 (1 seed in 60). One of them had a hold on a tree that its table had since left, which nobody can wait for. Such holds no longer count.

The cost to a payment, a few tests of empty lists, was not measured by itself.
