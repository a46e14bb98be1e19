# 1100. The hub is never blamed for a fight

## The problem

[Entry 900](900-what-has-run-decides-where-work-goes.md) gave a new home four seconds of grace, and let the first fight take only that home's ranges. It was not run on 16 instances.
Run there, with 3,072 pipelines of 12 and 3% crossing, all tenants were back at the hub 3.6 s after the first move, and again 3.6 s after their rest of 30 s.

**The home that lost each fight was the hub.** It has ranges, so it counted as a home, and only the receiving end of a move had grace. Its queue held half a second of calls for ranges that it had given away, and those took their pages back.
Its first defeat sent its ranges to itself, which changed nothing. The second came three intervals later, and gathered all.

## What was built

- The hub is not judged. Its pages move with those of some other home, which is.
- Both ends of a move have the grace, whether or not they seem to be fetching.
- Ranges that were fought over rest at the hub, for 30 s and then ever longer. Before, they were dealt out again at once, so only gathering all could end a real fight.
  Now all are gathered only when half of the homes have lost theirs. The unit test of "a second fight takes all" was replaced by one of this rule.

| 16 instances on 8 cores, one run of 50 s each | before | after |
|---|---|---|
| homes, every 5 s | 4, 6, 1, 1, 1, 1, 1, 7, 1, 1 | 5, and then 16 throughout |
| fights | 4 | none |

The rate cannot be judged there, since sixteen homes share the cores that one would use.

**Not built:** an old home could hand back the calls that the old map had routed. A decline takes a statement off the fast path for three calls, so that needs a new kind of answer.

## What a payment that crosses costs

*Tenants* in pipelines of 12, with 32 connections for each instance, all on 8 cores, through flushes. Each is one run, and two spans of 5 s.

| for each payment | 4 instances, 3% | 16, none crossing | 16, 3% |
|---|---|---|---|
| pages moved | 0.094 | 0.014 to 0.020 | 0.153 |
| the same for each that crosses homes, less those of the middle column on 16 | **4.1** | | **4.8** |
| bytes; packets between instances | 530; 0.13 | 150; 0.34 | 950; 0.86 |
| bytes to each vote disk; writes of logs | 260; 0.032 | 300; 0.045 | 460; 0.095 |
| instances' µs | 51 to 56 | 75 to 84 | 129 to 185 |

Processor time on 16 is mostly that of waking and of heartbeats, at 3,000 payments a second for each instance, and says little of separate machines.

**The least is four:** the payee's account and its last entries go, and come back. So counting pages leaves nothing to gain, and **crossing was not made cheaper.** These were weighed:

| option | against |
|---|---|
| A recall hurries the log | It saves about 1 ms of the 13 that a move takes between machines. Sixteen logs would then write unpaced to the same five disks. |
| Send only what differs from the past image | It saves bytes, of which moves are a sixth of all that a home sends, and no round trip. |
| Run where the busier account is | By arithmetic the leaves that move would be a third as busy. But three would move, the pipeline's chain would end, and origins would need the heat of rows. |
| Lend rows | A payment would lie in two logs. |
