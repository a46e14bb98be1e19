# A second run kept the older nextval and clock

**How it showed.** A ledger that takes its balance from the latest entry, under a lock on the account, lost one payment in a
hundred. A row also came in below the last id that the holder of a `LOCK` had seen.

**Cause.** Every later run took its values from the tape, and so committed an old id or time after reading rows with newer
ones.

**Fix.** See `execute/order.rs`. Values that the client has not seen are drawn anew, unless nobody has drawn since. Those of
answered steps are repeated, but only if the transaction has written the same rows up to there and nobody has locked their
tables meanwhile; otherwise they are drawn anew, which is a 40001 if they were shown. Always drawing anew was rejected: a
lone migration that becomes a draft would no longer number its rows from 1. A step that times out within a savepoint now
takes its draws off the tape.

**Test.** `sql/tests/simulation/sequences.rs`, the first five.
`a_replay_draws_the_same_time_random_numbers_and_sequence_values` asked for the wrong order to commit; its conflict now comes
after its draws.

**Cost.** Gaps after conflicts. An interactive transaction hashes the rows that it writes, and queues for those that it has
changed before it draws. If it is overtaken on one and has been shown a later id, it gets 40001. `LOCK` commits one more
small transaction. The messages to the hub have changed.
