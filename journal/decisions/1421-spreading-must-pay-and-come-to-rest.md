# 1421. Spreading must pay, and come to rest

## The problem

The hub decided by counts of transactions and of pages, and never looked at what came of it. So it kept homes that were [slower than itself](../checks/many-tenants.md),
gave more to a starved home because that settled little, and followed every wavering: 108 moves in 150 s [on sixteen machines](../checks/sixteen-against-four.md).

From level 7 on, each member reports where its requests' time went, from the profiler's sample, and how long the last one waited in its queue.

## Whether it pays

| option | against |
|---|---|
| Spread only when the hub has a queue | A move then always comes when it hurts most, and a hub that is full may still be the faster. |
| Foretell a jam from the samples | The payments that cross at the busiest leaf are three among 2,300. |
| Work out the hub's limit from processor time | A request's time was four times as much on homes that fetched pages, and more on a starved machine. |
| Gather whenever waits are longer | At a low rate homes are a little slower, and are the room for a higher one. |
| **Compare with what the hub did alone** | Built. [The manual](../../docs/homes.md#when-spreading-does-not-pay) has the three rules. |

Any slowness counts only in the first 15 s, since a slow disk must not gather sixteen homes. Later only moving pages do.
A load that grows slowly is spread long before the hub's limit is known. So a jam has the hub tried once, and undone within seconds if that is worse.

In one run the homes had 10,271 a second where the hub had had 16,662. They were gathered 7 s after the start, and 2 s later the hub settled 21,000, at a p99 of 183 ms and then 78.

**What stays:** a trial that fails still costs those seconds. The rules compare whole clusters, so one group that is slower apart goes unnoticed beside others that gain more.
A new hub knows nothing of the last one's rate, and has only the rule for jams.

## Coming to rest

- The pause between two moves among members that have work doubles, from half a second to 64 s. It begins anew when a member gets its first work, when a rest ends, and after two quiet minutes.
- A home with 1.75 times the mean load waits for 2 s at most. Without that, and the new beginning after a rest, the test of fights failed: the hub kept a fifth of all work.
- A home *lags* if its queue is over 25 ms and four times the median. It takes no work. After 2.5 s its load counts as 1.6 times the mean, so it gives a third away. Half of that handicap is gone after 90 s.

On 16 instances of one machine, 0.6.0 made 48 moves in 40 s, and this 21 in 30 s, in each of three runs. Fifteen of them give the members their first work.
On [separate machines](../checks/many-tenants.md#on-separate-machines) it was 57 and 69 against 29 and 30.
