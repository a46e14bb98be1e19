# 942. A shorter failover, and a standby without room for its pages

**The problem.** With a ready standby, a kill cost 39 round trips in a row. With 10 million accounts, 8,000 payments a second and round trips of 2 ms, the stages ended at these milliseconds after the kill:

| | noticed | fenced | sealed | pages open | longest wait |
|---|---|---|---|---|---|
| the hub, which is the control node | 54 | 73 | 159 | 194 | 285 |
| its heir | 52 | 68 | 95 | 152 | 213 |

And a standby whose memory could not hold every changed page gave up for a minute, so that the survivors read the whole log.

**What was done.**

| change | it saves |
|---|---|
| A second process shares the instance's memory, so the kernel closes the sockets first. | the time to free the cache, which grows with it |
| Every member keeps all rings open. A new control node seals through those if no life has begun since, and takes over the disk group meanwhile. | the takeover, and the look-ups of files |
| The directory that a new control node has read is written once, with the seal. | three round trips |
| The heir reads the log's end itself, before it offers its copies. | the others' search for that place |
| The heir reads marks while the log is sealed. It begins once every member has said what it holds; from the fence on would be too early, since a survivor may still write a page and drop it. | a round trip for each first miss |
| A standby that is short of memory keeps a cold page's entries, about 200 bytes, in place of its 4 KiB, and is ready all the same. | reading the log |

**Results.** The longest wait in ms, in that setting, old and new in turn, with the books verified. The full rate saturated the 8 cores that were to be had.

| | before | after |
|---|---|---|
| the hub, which is the control node | 344; 378; 332 | 267; 198; 311 |
| its heir, 10 s later | 349; 254; 236 | 161; 172; 190 |

So 250 ms is met for the second, and not for the first. The changes were not timed one by one, but the stages show that a kill is noticed after 18 ms instead of 52, and that the others open their pages 10 ms after the seal instead of 25 to 45.
A new control node's seal still ends 60 to 80 ms after the fence: it shares its link with the takeover, which reads 2.5 MB. The standby without room was tried only in the simulator.

**What was left out.**

- Suspecting whole partitions, so that no list of pages is sent. It saves about 10 ms beside the seal, which is longer. Without a standby it would rebuild every page that the log mentions, even if that was written long ago.
- The heir still indexes each page: 25 ms for 100,000, and more on busy cores. To end that, the directory needs a default owner for a partition, and the heir must share its frozen copies with the backlog, since a further generation may need them again.

**The limit** is about 50 ms. What stands in the way: four durable round trips for the ballot and the fence, eight for the seal, the indexing, and the backlog of resent calls.
