# Pipelines that mix homes

A call may commit only once the one before it is durable or in the same log. So each change of home costs a round trip and a write of a log, and a connection that mixes homes makes a few hundred calls a second.
Overlapping them would let a later call outlive an earlier one, and was not built. 412 therefore gathered all that any pipeline mixed, which is wrong for thousands of them.

Going by each connection's rate would swing: it is slow on one overloaded home, and fast once spread. Their number is the same either way. So from 256 for each of the hub's threads, on five members or more, pipelines tie nothing.
Both limits are estimates. Single runs, as in 491, with 3% crossing:

| | thousands a second |
|---|---|
| 3,000 mixed pipelines of 8, on 8 instances: gathered; spread | 78; 159 |
| 1,024 pipelines of 12, each for one tenant at a time: on 2; on 8 | 84 (third round); 264 (first round) |

The last stayed near 165 until its twelfth second, which was not traced. Whether 16 machines settle three times as much as 4, and 500,000 a second, only they can show: `scripts/scale-out.py` is for that.
