# A pipelined COPY committed without its first rows

**Found by** an independent test of what Conclave assumes of others.

**How it showed.** A client sent its rows right after `Execute`. 88,482 of 100,000 were committed, with no error.

**Cause.** While a batch was read, all messages of a copy were dropped as the rest of one that had failed, although the batch had yet to run.

**Fix.** Such a message ends a batch that has begun, and stays in the input. It is dropped only when all before it has been run.

**Cost.** None.

**Tests.** `a_copy_takes_all_the_rows_that_follow_its_execute` (compatibility).
