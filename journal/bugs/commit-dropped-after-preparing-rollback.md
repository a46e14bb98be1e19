# An acknowledged update was dropped after ROLLBACK was prepared

**How it showed.** An independent review ran an UPDATE of a hot table, flushed, prepared `ROLLBACK` without running it, and
sent Sync. It was told that all was well, and the row was unchanged.

**Cause.** `advance_on_hub` took any step that mentions `ROLLBACK` for a rollback. The origin then committed its own, empty
transaction, and told the hub to drop the real one.

**Fix.** The shortcut needs a last step that runs the rollback. `Script::conclude` now asserts that a transaction whose
statements ran on a hub can end at its origin only by a rollback.

**Test.** `sql/tests/simulation/sessions.rs`: `a_rollback_that_is_only_prepared_drops_no_commit`.

**Cost.** None.
