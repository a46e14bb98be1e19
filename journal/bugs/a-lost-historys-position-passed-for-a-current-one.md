# A lost history's position passed for a current one

**Found by** a review of 0.4.1.

**How it showed.** After all disks had been put back, a client started from the position that it had kept, and missed the new commits up to there. A client could also confirm any position, and the slot then passed over all below it.

**Cause.** The stream counted on from where the disks had been, and confirmations were believed.

**Fix.** Positions [leap at each cold start](../decisions/650-numbers-of-two-histories.md). One within a leap, or beyond the end, gets 22023, whether it is a start, a target or, beyond the end, a confirmation. A new stream begins above the last whatever its rate was. A copy makes no slot if its control node is of 0.4.0, and so cannot leap.

**Test.** `feed/histories.rs`.

**Cost.** A lag in bytes jumps at a cold start, until the client has confirmed.
