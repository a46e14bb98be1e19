# Why open transactions were slow: sleeping threads and one mutex

## The problem

Payments that are sent statement by statement settled at 0.3 to 0.7 of PostgreSQL with a synchronous standby. The plan was to run each statement as a link of a chain: lowered, in groups, in a worker's memory.
Profiles of the hub showed that this would miss the cause.

| of the hub's time, *even* | |
|---|---|
| running the statement, which is all that lowering would shorten | about 12% |
| sockets: its own clients, the vote disks, the log and the mesh | about 28% |
| the lock table, inside its mutex | about 11% |
| waiting for that mutex, at 256 connections | 13%, much of it in parking and waking |

With one thread a payment cost the hub 223 µs, with two 297, and with all of them 600. And with one connection a statement took 0.3 to 0.6 ms, of which about 0.05 was work. The rest was waking threads, in up to four processes in turn.

## What was done

- **Who waits for the lock table spins** for some tens of microseconds (`BusyMutex`). It used to park after about one holder's time, and each holder then had to wake the next. A statement also takes that mutex less often.
- **Threads poll before they sleep,** while clients converse and the process's processors have room. A process's last thread polls for 0.5 ms. Any other polls for no longer than it has worked, so that a thread stays only while it is half busy.
  Those who poll look at one flag, and not at the pool's mutex. The vote disks' control threads poll in the same way after a question.
- **An open transaction's commit is written once no write is in flight,** and does not wait for the log's millisecond.
- Most rounds ask only three vote disks: [1041](1041-a-round-asks-the-quickest-majority.md).

No answer rests on any of these, and the rules of [930](930-the-proof-runs-beside-the-work.md) are untouched.

## Figures

An idle 32-core machine, 3 instances, 6 disks, pgbench spread evenly, 200,000 accounts, books verified; no link-time optimisation and no profile. Transactions a second, in runs of 1 to 1.3 s.
The first three rows ran in turn, three times; the host disturbed the first of those. Each other row is one run between them, by a switch in the third row's program.

| | *even*, 1, not at the hub | *even*, 64 | *even*, 256 | *customers*, 64 | select-only, 64 |
|---|---|---|---|---|---|
| PostgreSQL with a standby | 500; 594; 646 | 12,092; 11,853; 13,189 | 12,707; 12,292; 13,310 | 3,196; 3,062; 3,571 | 75,921; 101,524; 116,341 |
| before | 187; 220; 239 | 4,792; 5,034; 5,306 | 3,166; 3,624; 4,192 | 1,925; 2,178; 2,557 | 59,565; 63,662; 69,770 |
| all of it, but nobody polls for a while after one has lost its processor | 255; 280; 255 | 5,074; 5,104; 5,260 | 10,128; 9,436; 9,677 | 1,767; 1,659; 2,023 | 67,326; 59,714; 77,005 |
| that, with a mutex that parks | 248 | 4,769 | 3,965 | 1,601 | 54,373 |
| that, with commits that wait for the pace | 205 | 4,886 | 9,365 | 1,635 | 58,058 |
| that, asking all vote disks | 213 | 5,726 | 9,682 | 1,772 | 78,491 |
| that, without the new polling | 282 | 5,216 | 9,791 | 1,920 | 60,828 |
| that, calling each further thread later | 300 | 7,420 | 11,375 | 2,070 | 134,838 |
| **without that rest (chosen)** | **474** | **11,648** | **10,633** | **3,681** | **191,626** |
| the same, polling for 1.5 ms, with an unpaced mesh and groups of two | 501 | 11,177 | 10,070 | 3,809 | 201,032 |

So the mutex gains 2.4 times by itself at 256 connections, and polling about twice in all other columns. The commit's write and the smaller rounds gain perhaps a fifth each for one connection, and nothing that shows under load.
**The chosen row was run only once, and once with switches that made no difference.** *Banks*, `FOR UPDATE` and 1,000 connections were not run with it.

Whole payments, *customers* over 256 connections, settled 52,943, 57,926 and 61,315 before, and 61,964, 54,566 and 58,999 in the third row.

**The price is processors that would have been idle.** At *even*, 64 the servers used 23 cores, where they had used 11 and PostgreSQL uses 12. With one connection they used 4. On eight busy cores nobody polls, and only the mutex gains:
7,721 to 9,258 against 4,663 to 7,263 at 256 connections. *Customers* there settled 1,783 to 2,134 against 1,850 to 2,253.

## Wrong guesses

- That a poller should rest once it has been kept from its processor for 40 µs. That happens all the time even on an idle machine, so it nearly never polled, and hot rows got slower than before. Idle time alone now decides.
- Smaller groups, a mesh without pacing, a shorter patience, more credit, and polling on the disks' data threads each gained less than the runs vary. All but the first two were tried only beside that rest.

## The limit, and what stands in the way

A hot row is held for three statements and a commit, as in PostgreSQL, so one over that time is the limit for both. With polling a statement takes 0.11 ms at the hub and 0.15 to 0.17 elsewhere, against PostgreSQL's 0.10 to 0.13.

*Even* stops at 10,000 to 12,000, and more threads only spin. The likely cause is the lock table: a payment has it for about 50 µs on eight cores, nearly all in cache misses, spread evenly over ledgers, queues, holdings and slots.
Uncontended locks would have to be granted without that one mutex. Until then the hub should call fewer threads: see the row that does.

## An outbox

Whole payments on the `outbox` ledger, and relays that take 100 rows with `SKIP LOCKED` in open transactions; eight busy cores, one run of 4 or 5 s each. One or four relays kept up with 11,400 to 12,700 payments a second, as PostgreSQL's did with as many.
At 33,000 to 38,000, four relays drained 28,000 a second, and fell behind: each batch took 14 ms of round trips. Nothing was changed for this.
