# 270. `sql` becomes `plan`, `execute` and `session`

**Problem.** `sql` had 49,000 lines, and 19 of its 22 modules formed one cycle. No plan could be made without the executor.

**What was done.** Files were moved by a script, which rewrote every import. The upward imports were cut like this:

| from below | cut |
|---|---|
| memory and plans charged an `Engine` | a trait, `Payer` |
| the system's functions read an `Executor` | a trait, `SessionView` |
| the engine started the sweeper and served forwarded work | `session::start`, and a `Server` that its own task owns |

A `Quota` value was planned in place of `Payer`. It would have needed the number of roles, which changes, and an edit of every caller.

**What the plan had missed.** Counting imports does not find inherent `impl`s. Six blocks, on `Modify`, `Response`, `Schema` and `Hold`, lay above
their types. One unit test of sequences drove a whole `Session`, and became a simulation.

The invariants keep their numbers across the three crates, since assertions cite them. All 371 simulations of the crate passed, with their seeds unchanged.
Build times were not compared: the machine was shared.

**Holds.** A hold named a tree, so names, announcements, remarks and a backup's flag posed as trees that did not exist, and a token's parity said whose it was.
They are now `HoldTarget`, `Holder` and `Announcement`. That changes their bytes. Converting the old rows was not needed: a hold dies with its instance, and no
instance survives an upgrade from 0.1 or a restore. New holds have another prefix, and the old rows are passed over.
