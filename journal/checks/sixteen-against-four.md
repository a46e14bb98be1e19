# Sixteen instances against four

## The questions

They were written before any machine was borrowed.

| | question | why 32 cores cannot answer it | the least that can |
|---|---|---|---|
| 1 | Do 16 instances settle three times as much as 4, for minutes and through flushes, for separate ledgers and for tenants with 3% crossing? | Clients, disks and eight instances of two cores fill one machine. | 16 instances of 4 cores, 12 hosts of disks, 5 of votes and 6 of clients: 180 cores |
| 2 | With TLS, what do the hub's power cut and a starved host of disks cost at 40,000 a second? | A kill closes the sockets, and all disks share one device. | the same machines |
| 3 | Does the customer's first scenario pass at its full size: 40,000 payments a second for half an hour, on 24 saturated disks? | Saturating 24 disks on one device starves the logs and the processors with them. | 8 instances, 12 hosts of disks, 4 of load and a judge: about 100 cores |
| 4 | Added once the machines were there: do the second and third scenarios pass at 40,000 a second? | On one machine the second outlasted its load even at 500 a second. | the machines of 2 |

## The machines

They are virtual, 2 to 3 ms apart, with TLS on. Instances have 4 cores, caches of 10 GiB and logs of 512 MiB; 12 hosts have two disks each, and five a vote. The network's tunnels take about two fifths of each instance's processor time.
**Their hosts withheld from 0 to 59% of that time, differently for each machine and run.** So `slow_instance_ms` was 0, and the four instances were taken from another part of the sixteen in each round.

## 1. Scaling

Release builds of 95bbc2c1, with [the fix of false fights](../decisions/1230-only-brief-stays-count-as-a-fight.md) unless a row says "before". Each run has a fresh cluster and 3.2 million accounts, and is measured flat out for 120 s, after 30 s (45 s "before").
Every instance has 2,304 calls in flight: 48 pipelines of 48 for `--case many-ledgers --apart`, and 192 of 12 for `--case tenants --apart`. The runs went through flushes and the logs' first lap.

A cell has thousands of payments a second; and p50, p99 and the longest wait in ms.

| | 4 instances | 16 instances | ratio |
|---|---|---|---|
| 32 ledgers, before | 141; 39, 426, 5,636 | 553; 33, 565, 31,195 | 3.9 |
| 32 ledgers | 136; 47, 377, 5,210 | 466; 37, 569, 38,011 | 3.4 |
| | 167; 30, 369, 6,357 | 432; 31, 950, 32,375 | 2.6 |
| | 210; 26, 218, 4,784 | 505; 30, 506, 49,021 | 2.4 |
| **their medians** | **167** | **466** | **2.8** |
| tenants, 3% crossing | 114; 68, 293, 2,245 | 148; 130, 1,942, 31,457 | 1.3 |
| | 90; 83, 406, 2,654 | 143; 136, 1,942, 48,235 | 1.6 |
| tenants, none crossing | 182; 36, 249, 3,736 | 316; 49, 836, 31,719 | 1.7 |

The books verified, with every acknowledged payment, after all runs but one: the timetable ended the check of the 432,000 when five of its six shares were done.
The row "before" is not comparable: its four instances were the most starved, and one host of disks was replaced after it.

**Both targets are missed:** 3 times for ledgers, and 2.2 for tenants. No run kept 25 ms, and none tried an offered rate.

| | ledgers on 16 | tenants on 16, 3% crossing |
|---|---|---|
| the limit | four times 167,000, or 668,000 | 2.2 times about 100,000, by the largest tenant |
| what the machines did | Instances computed 45 to 65% of the time, and most hosts of disks 20%. | Instances computed 40 to 60%. |
| why the last were last | One host of disks had lost up to 58% of its time. Flushes waited up to 23 s for its copies. Homes were also changed about 90 times a run. | Ranges were moved 108 times in 150 s. Requests waited over 3 s for pages, mostly on the starved machines. |

- **Placement never settles flat out.** The hub evens out transactions, not queues. A starved home settles few, so it looks idle and is given more. That was seen in the logs, and not proved to cause the waits.
- **In every run on 16, a few payments waited 31 to 49 s.** Up to 9,000 of them were refused and tried again, and up to 100,000 were resent. No instance was evicted in the runs whose status was read. The cause is not traced.
- A tenant's connections move on to the next tenant, so the slowest home sets the pace for all. Crossing halves the rate on 16, and costs over a third on 4.

### False fights

The very first run had 9.6 million accounts and 20 million of history, on the four most starved instances. It settled 74,560 a second at a p99 of 987 ms, since the hub [kept taking ledgers back](../decisions/1230-only-brief-stays-count-as-a-fight.md).
With the fix, the same run on the same four settled 152,756, at 313 ms, and no ledger was taken back. Each ran once, an hour apart, and the hosts' share of the difference is not known.

## 2. Power cuts and a starved host, with TLS

The release build of 9b5f2c7e, on 8 instances of 4 cores and 5 hosts of two disks, with default tuning. *Customers* had 5 million accounts and 10 million of history, and 3,000 connections offered 40,000 a second for 330 s.
All 24,002,140 transfers verified. **Commits never stopped for more than 0.78 s.** But these small machines had little to spare: p99 was above 25 ms even before the first fault, and the backlog of a cut took long to clear.

| | detected; recovered in, ms | longest wait of a survivor's client |
|---|---|---|
| no fault | | 0.16 s |
| the hub, which is also the control node, loses power | 602; 573 | **8.6 s** |
| 49 s later, its heir does | 607; 344 | **8.9 s** |
| 48 s later, the third is cut off and loses power | 610; 208 | 2.0 s |
| a host of disks, with a vote, is held to 100 requests and 2 MiB a second for a minute | | 4.1 s; and 1.3 s after that |

Each hub was started again 5 to 10 s after its cut. Why the first two backlogs grew to 9 s was not traced. In 0.4.1 a starved host stopped all payments for 28 s and more.

## 3 and 4. The scenarios

The release build of 9b5f2c7e, with the scenarios' own settings, 8 instances of 4 cores and 40,000 payments a second offered. **None passed.** These machines could not give a verdict, since the default rule evicts an instance that is far slower than the others, and some were starved by their hosts.
Each ran once. No record showed a lost commit or a wrong answer.

| scenario | what happened | the books |
|---|---|---|
| 1, for 31 minutes | Two instances were evicted as slow, at least eight times in all, beginning before the load. The judge therefore gave up its watch, and its own timetable ended in a panic. It also saw runs that were not deleted in time. Commits never stopped for over 1.2 s, but a backlog reached 105 s. | All 75,721,849 transfers verified. |
| 2 | One instance stopped serving as the load began, so a bench could not connect, and the load was too light. None of 13,659 writes went astray. | not verified |
| 3 | Two instances were evicted as slow, and the instance that paused was no longer the one with the long log. The disks refused its 10 late writes. | All 2,582,714 verified. |

All this took 321 core-hours.
