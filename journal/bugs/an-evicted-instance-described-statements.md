# An evicted instance described statements

**Found by** an independent test of the protocol. In an open block, a request of only `Parse` or `Describe` was answered with no proof of membership.

**Cause.** A rollback needs none, and the test for that was true of any framing. A transaction that was away on a hub had a second such path.

**Fix.** Only `Close`, and the steps of a `ROLLBACK`, go without. Preparing within a block costs a trip to the vote disks.

**Test.** `losses::an_instance_that_is_cut_off_prepares_and_describes_nothing`.
