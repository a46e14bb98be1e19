# Homes on a real network

[Separate machines](../checks/separate-machines-0.4.md) showed what one had not. There a page that has just been changed takes about 13 ms to move: a write of its log, and three hops.

## Payments across tenants starved

Tenants on four homes fell from 100,000 a second to 30,000, where one hub had settled 190,000. 720 of 768 pipelines waited for pages, and the longest wait grew by a second each second.
One machine did not show it. The simulator did, with 16 nodes, 2,048 clients, slow links and slow logs.

A busy account's last leaf of entries splits every 30 to 50 ms. Others heard of that 20 ms and a write later, so a payment from another home fetched a leaf that had split. It followed one link in each wave, and
took the account's own leaf again each time. At the second link it fetched the parent, which lacks the last 100 ms of splits, and so went back.

Now news waits 3 ms, a claim goes straight to the leaf that the news names, and it asks the parent only at the eighth link.

| | before | after |
|---|---|---|
| further waves of 40 writes behind a splitting leaf (`tree/tests/homes.rs`) | 58 to 66 | 4 to 15 |
| simulated payments that took over 250 ms, of about 70,000; with 1 ms and 16 links | 600 | 101 |
| 16 machines, once, likewise: payments of four waves or more that took that long | 182 | 66 |
| their rate, with a sick machine in both | 262,000 | 280,000 |

The three parts were not measured apart: those runs timed out on a saturated machine. In two smaller simulations nothing starved, and nothing changed.

**Wrong guesses.** I blamed claims that keep some pages while they wait for others. In the simulator, keeping none until three had been lost changed nothing, and never keeping any *caused* a collapse, from 80,000 to 50,000 in 3 s.
Shorter cohorts changed nothing either.

**What stays.** A payment that crosses takes two leaves for two writes of logs, and all who need them wait. A pipeline of twelve meets that about once, so it takes 35 ms longer.
Only lending rows, and not pages, would end that.

## Homes formed slowly, and fell apart

With 32 ledgers on 16 instances, a move took 2.5 s, and the sixteenth home came after 37 s. A new home fetched one call's leaves in each round trip of each pipeline, about 4,000 pages a second.
Meanwhile its ledger seemed light, since clients that go flat out send less. So that home got more, five times in a row, or the ledger was moved again. Pages then came and went, which passed for a fight:
sixteen homes fell to eight, and 800,000 a second to 115,000.

- A chain that misses the leaves of four calls or more asks for all at once. Most moves now end in the least time, 0.75 s.
- Up to four idle members get their first work side by side, and no more than there are homes. So it still begins with one.
- A home that gains over 0.05 pages for each transaction neither takes nor gives, for up to 30 s.

Together, in one run each on different machines: sixteen homes after 13 s instead of 37, and 900,000 a second after 7 s, where 0.4.0 took 15 s to reach 600,000.
Only the second and third were tried apart, in the planner's tests.

## Spare pages

Each batch of 256 fresh pages needs the space page, so all homes together got about 20,000 a second, and 700,000 payments use about 35,000. Larger batches were taken only once a payment waited.
Now a batch is a third of the pool's target. 0.4.0 waited for `space` in many seconds from 500,000 a second on, and afterwards a run hardly did so for 20 s at over a million.
**That is all the evidence.** A simulation of eight nodes with tiny batches waited a few times both before and after, and was not kept.

## Not mended

- **A flush goes on at a tree's old home** until its two slices are trimmed, and takes their leaves back. At a million a second a flush lasts 20 to 30 s, so later moves were again taken for fights. That is by reading; it was not traced.
- Payments waited for `space` for 2 s when the first flushes began, and for shorter times afterwards. Merged leaves are freed through the same space page, which is the suspect.
- With 6,144 pipelines of tenants, a new home's first second passed for a fight. With 3,072 it did not. Asking for a chain's leaves at once may add to that: 0.4.0 was not tried with so many.
