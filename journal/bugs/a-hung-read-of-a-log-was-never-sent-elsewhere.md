# A read of a log that hung was never sent elsewhere

**Found** by reading, in two reviews of 0.4.1. It was not seen in a run.

**Cause.** Any other answer of the same vote disk renewed a read's patience, so a recovery could wait without a bound for one read.

**Fix.** Answers to later reads do so for half a second only. Those to earlier ones still do, which is what a full link needs.

**Cost.** A read that is overtaken for that long is made on all seats.

**Test.** `source::tests::a_read_that_hangs_is_given_up_although_its_seat_answers_all_others`.
