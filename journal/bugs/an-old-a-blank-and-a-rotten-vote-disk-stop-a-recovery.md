# An old, a blank and a rotten vote disk of five stop a recovery

**Found by** the simulator, once a rollback was drawn beside two other faults again.

**How it showed.** In 2 of 41 seeds an instance asked for `--give-up-damaged-log-ends`. It was an error, and no wrong answer.

**Cause.** A disk that returns old is refilled like a blank one, so only two are left to deny the block after the dead log's end. The sealer assumes that one of those may lie, although the one liar of the budget has been seen.

**Open.** The guarantees allow this stop. To end it, the epoch would have to tell an old disk from a blank one, and the rule for a log's end would have to rely on that. It was not tried, since a mistake there loses commits in silence.

**Test.** `known_issue_five_seats_outlast_one_that_has_gone_back_beside_a_blank_and_a_rotten_one` (redo).
