# A cancelled COPY shifted all later answers

**Found by** an independent test of drivers and the protocol.

**How it showed.** A cancel came as a `COPY` in the extended protocol began. `ReadyForQuery` came twice, and libpq reported a refused payment as booked.

**Cause.** The flag that has a copy pass over its first `Sync` was set after the wait for `CopyInResponse` to leave, and that wait can fail.

**Fix.** The flag is gone. The session looks at what it has in fact sent (`Told`). The connection also [checks every message](../decisions/620-answers-in-turn.md) as it leaves.

**Cost.** One more indirect call for each answer outside a chain.

**Tests.** `a_copy_that_is_cancelled_as_it_begins_passes_over_its_first_sync` (session).
