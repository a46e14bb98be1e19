# A hub that is never cold, on separate machines

## The questions

They were written before any machine was borrowed. On one machine a round trip costs nothing, and a gigabyte crosses it in a moment.

| | question | the least that can answer it |
|---|---|---|
| 1 | At 40,000 payments a second with TLS, how long does a survivor's client wait when the hub falls silent three times in a minute, with warm spares and without? How soon is a spare ready? | 8 instances of 8 cores, 8 hosts of disks and one of clients: 88 cores |
| 2 | How soon is the full rate back after everything has stopped? | the same |
| 3 | How much may a move of many pages have in flight before it holds payments up? | the same |

## In short

| target | result |
|---|---|
| a spare is ready within 10 s | **Met** with cuts 20 s apart: 4.4 to 6.3 s after each of nine, where 0.6.0 took 13.9 to over 20. **Missed** beside 1.2 GB of logs or more: 7.6 to 13.9 s. |
| no wait over 1 s with a ready spare | **Missed narrowly:** five cuts of nine were within it, and the worst took 1.77 s. 0.6.0 had two of nine. |
| none over 2.5 s without | Met on eight cores up to 300,000 changed pages, at 1.6 to 2.0 s, as by 0.6.0. **Missed** from 450,000: 3.5 to 6.1 s. |
| the full rate within 5 s of a restart | 3.0, 4.25 and **5.5 s.** 0.6.0 took 3.25, 3.5 and 4.0. **Nothing was gained here.** |

The gain is that a spare is there. With cuts 10 s apart, the waits were 1.1 to 1.4 s, against 2.4 to 3.3.

## How it was run

Eight instances of 8 cores with caches of 4 GiB and logs of 768 MiB, eight disks of which five vote, TLS, and *customers* at 40,000 a second from 3,000 connections, on 20 million past transfers.
The machines are virtual, 1 to 2 ms apart, and their network uses their own cores. In each set, one or two lost 15 to 35% of their time to their hosts. All this took 80 core-hours.

**The new program has neither link-time optimisation nor a profile, and 0.6.0 has both.** The disk servers and the bench were 0.6.0's, and the level was 6.
**No machine lost power.** A *cut* stops the hub's process, so that it falls silent with its sockets open, and kills and starts it 3 s later. For a cut of everything, all processes are killed, and started after a second.
Each round begins with a restart of the instances. Those keep putting off the flushes, so the changed pages grow from round to round. The books verified after every series: 49.1, 15.7, 28.4, 28.4 and 33.6 million transfers.
Only the rounds beside a replaced ledger were not verified.

## 0.6.0 and 03c7da38 in turn

Each letter is a fresh ledger, and D goes on from C. The cuts are 20 s apart, and in D 10 s. A star marks a cut at which no spare stood in.

| | program | changed pages, thousands | a survivor's longest wait, s | the next spare is ready after, s | after a restart of everything: full rate; backlog gone, s |
|---|---|---|---|---|---|
| A | 0.6.0 | young | 1.50, 1.15, 1.25 | 13.9, 15.3, 19.7 | 3.25; 9.0 |
| | new | 200 to 243 | 1.77, 0.85, 1.01 | 5.4, 5.1, 5.6 | 4.25; 12.75 |
| B | new | 121 to 164 | 0.89, 0.86, 1.01 | 4.8, 4.4, 4.5 | 3.0; 9.75 |
| | 0.6.0 | 200 to 242 | 1.18, 1.19, 1.84 | 17.5, 19.5, never | 4.0; 12.0 |
| C | 0.6.0 | 121 to 163 | 0.82, 0.90, 1.12 | 14.6, 15.6, 19.5 | 3.5; 10.75 |
| | new | 200 to 243 | 0.96, 1.25, 0.97 | 6.1, 6.3, 5.8 | 5.5; 13.5 |
| D | new | 317 to 332 | 1.10, 1.16, 1.44 | 13.9, not by the next cut, 7.6 | |
| | 0.6.0 | more | 2.64\*, 2.40\*, 3.30\* | never | |

In B's last cut on 0.6.0, the spare had been ready for half a second, and stood in. Its pages opened only after 0.7 s, probably since it had never read the earlier hub's log.

## Where the time goes

| | took | the limit | what the machines did | why the last were last |
|---|---|---|---|---|
| a cut with a ready spare | 0.85 to 1.77 s | 0.7 s: the silence, a ballot, a fence and a seal | They waited 0.55 to 0.73 s for the eviction. Pages opened 0.06 to 0.17 s later, and adopting the copies took 0.09 to 0.17 s. | The heir at once writes 11,000 pages a second, and settles only 60,000 to 70,000, so the backlog lasts to 2.5 s. In the worst run it settled 40,000 for 1.5 s, with its cores under half busy, while it read new pages in batches of 500. **That was not traced.** |
| filling a spare with 210,000 pages | 3.6 s, from 1.6 s after the cut; 0.6.0: 16 to 18 | 3.5 s: 0.3 GB of logs and 0.85 GB of pages at 330 MB/s | The hub does nothing for it. | |
| a cut without a spare, with 200,000 to 300,000 pages | 1.6 to 2.0 s; the full rate after 2.25 to 3.25 | 3 s for all pages through the heir's link | Pages opened after 0.9 to 1.1 s. The heir then took 55,000 to 90,000 pages a second at 200 to 440 MB/s, with its cores 80 to 88% busy. | The heir's link and cores. |
| a restart of everything, with 280,000 pages | 4.25 s to the full rate | 1.5 s until pages open, and 3 s for the link | The clients log in and the filters load until 3.3 s. The hub takes 60,000 to 80,000 pages a second until 6 s. | The hub's link and cores. |

**Memory.** The largest process took 2.0 GB with 300,000 pages, and on 0.6.0 1.3 GB with about 190,000.

## The trials before those

They ran an earlier build with switches, on other machines, once each. The decisions [1400](../decisions/1400-spares-are-filled-from-the-disks.md) and [1401](../decisions/1401-lost-pages-are-passed-on.md) draw on them.

| | changed pages, thousands | longest waits, s | full rate after a restart of everything, s |
|---|---|---|---|
| with spares, ready after 8.7, 4.0 and 5.8 s | 128 to 170 | 1.09, 0.90, 1.03 | 3.5 |
| no spares | 200 to 230 | 1.95, 1.73 | 3.25 |
| no spares, a wider sweep, and filters loaded unasked | 265 to 290 | 1.96, 1.56 | 4.0 |
| 0.6.0, whose spares never got ready | about 350 | 1.70, 2.01, 1.83 | 4.0 |
| a spare that was slowed, and so half filled | 450 to 510 | 3.16, 2.88, 2.74 | |
| both programs mixed, with cuts 15 s apart, 1.4 GB of logs and no ready spare | 520 | 6.0; then, behind that, 7.6 and 8.1 | 5.0 |
| no spares: without offers; with; with wider ones; without; with | 450 to 680 | 9.2 (behind), 3.7, 5.4, 3.5, 6.1 | |
| an unready second spare stood in, which is mended | 680 | **12.4;** then, behind that, **19.4** | |
| no spares, three cores, 30,000 a second, beside a replaced ledger and 1.4 to 2.4 GB of logs: without offers; with; with; without; with | 240 to 970 | 4.6, 6.0, 7.4, 6.7, 8.8 | |
| the same on a fresh ledger: without; with; without; with | 114 to 215 | 1.94, 2.34, 2.46, 2.89 | |

**Not run:** real power cuts, machines of four cores, sites, several homes, other ledgers, and a terabyte.
