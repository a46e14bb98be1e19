# Leasing quiet leaves to the hub

**Problem.** With data larger than the caches, a transfer that touches one busy account runs on the hub, which
then reads, caches, evicts and twice writes that transfer's quiet pages as well. Its link and its processor were the limit.

**Design (d)** has the origin keep the quiet pages and send *rows*. But then one commit changes pages on two
instances, from one log, and the origin must apply rows to a tree that only the hub has validated: a second way to
write, to split and to recover. A **lease** moves the same work with none of that. The origin fetches the quiet leaves, closes
them to its own latches, and sends copies with the request. The hub uses them like any page, logs one record, and
when that is durable returns the few bytes of change. The origin applies them, and later writes the page.

## Why it is safe

- **One holder.** The origin keeps the lock, and serves no latch and no recall until the lease ends. To everybody
  else it is just a slow owner. Only the hub ends a lease, or its eviction does; no clock is trusted.
- **Redo first.** Changes return only once they are durable, so the origin cannot write a page ahead of its redo.
- **The hub dies.** The origin takes the changes from the hub's sealed log.
- **The origin dies.** The page is lost like any that it owned. The hub gives up all leases at a change of
  membership, and answers no census until what it logged for them is durable. So recovery finds every change.
- **Redo is kept.** The page is dirty in the origin's present round before it leaves, and the hub refuses it unless
  it has begun that round too. No round can cut the hub's record before the origin has written the page.

The whole-stack simulator draws leasing for each seed. Two planted bugs, `ForgetTenantsChanges` and `LeasePastCensus`,
are caught. A review found one hole, which is mended ([journal 97](97-attacking-the-hub.md)).

## What it gained: room on the hub, and no rate

Real machines, 41 GiB, caches of 512 MiB, closed loop. Leases were switched on and off every 12 s within one run. The
rate is the mean of those periods, and p99 the mean of their median seconds.

| transfers/s, and p99 | with leases | without |
|---|---|---|
| *customers*, seven instances | 32,500; 275 ms | 33,500; 378 ms |
| *banks*, the same | 43,900; 153 ms | 45,000; 190 ms |
| the hub's processor, in cores | 3.4 to 4.3 | 4.2 to 4.9 |
| its link, in and out, MB/s | 160 to 250, and 140 to 205 | 140 to 185, and 320 to 370 |
| *customers*, eight, on a hub whose host starved it | 17,100; 824 ms | 17,600; 1,079 ms |
| *banks*, the same | **21,800**; 442 ms | 26,700; 536 ms |

I expected a higher rate, and there is none: the hub still takes in every quiet page, and the tunnels of these machines
are limited by packets more than by bytes. Leases stay on for the shorter tail and the room on the hub, on thin
evidence. `[tuning] leasing = false` turns them off, as does having all instances on one machine. True rows
would also spare the hub's incoming link. That is not built.
