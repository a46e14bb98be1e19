# After a refused BEGIN, half a transfer was committed

**How it showed.** While an instance rejoined, `BEGIN` got 57P03. psql went on, and once the instance served again the
remaining statements were committed one by one.

**Cause.** `Session::refuse` looked only at whether a block had been open before, so the session stayed idle.

**Fix.** `Session::run` asks whether the client means to be in a block after its batch, also if the `BEGIN` was only prepared
or came after the step that failed. If the batch was refused (57P03, 08007, or a role's memory), the session is in a failed
block until `ROLLBACK` or `COMMIT`.

**Test.** `sql/tests/simulation/sessions.rs`: `a_begin_that_is_refused_fails_its_block`.

**Cost.** A client whose `BEGIN` is refused must end the block before it tries again, as after any error in one.
