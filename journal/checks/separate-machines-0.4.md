# Release 0.4 on separate machines

Nothing since 20d960c had run on more than one machine. In short, for 0.4.1:

- **No acknowledged payment was lost** in three series of power cuts, nor in four on 0.4.0. A further one was not verified.
- **The bounds on waiting are missed.** A hub's cut costs 1.5 s at best and 25 s at worst. Beside a starved host of disks, a log twice filled up and stopped all payments for half a minute or more.
- Sixteen instances settle **a million a second** for 32 ledgers, for 20 s: **2.5 times** as much as four. Tenants settle 300,000: **1.6 times.** No rate kept 25 ms there.
- The largest ledger was **286 GiB,** with a program that is no release.

All this took 430 core-hours.

## The questions

They were written before any machine was borrowed.

| | question | why 32 cores cannot answer it | the least that can |
|---|---|---|---|
| 1 | Is every acknowledged payment there after a power cut at peak: of a home, of a host of disks, of a machine with both, and of everything? How long do clients wait then, when a machine falls silent, and when a site is lost or cut off? | A kill keeps the page cache and closes the sockets. | 4 instances, 6 hosts of disks, a far vote and 3 of clients: about 80 cores |
| 2 | Do 16 instances settle three times as much as 4, and 500,000 a second, for many ledgers and for tenants with 3% crossing? Which offered rate keeps p99 within 25 ms? | Clients, disks and eight instances of two cores fill the machine at 260,000. | 16 instances of 8 cores, with disks and clients: about 230 cores |
| 3 | What does a payment of one ledger wait over a real network, at 2,000 and 40,000 a second, against 20d960c? | [Delayed links on a busy machine](../decisions/473-round-trips.md) did not settle it. | the machines of 1 |
| 4 | Does the largest ledger that can be loaded hold 40,000 a second in the full mix, through a rise of the horizon and the loss of the hub and of a host of disks, with every row right? | Its device has 70 GB. | set by the loader's rate |

## The machines

They are virtual, on hosts with other tenants. Their processors differ by up to 2.8 times, and some lose a tenth to a third of their time to their host. A round trip takes 1 to 3 ms.
The network runs through tunnels on the machines' own cores, which takes about a third of the processor time below, and one machine sends 200 to 600 MB/s at most. A durable write takes 0.1 to 2 ms.
TLS is off. All else is the default unless it is named. Waits are given as p50/p99/longest, in ms. Every run is here.

## 1. Power cuts

4 instances of 8 cores with caches of 8 GiB and logs of 672 MiB, 6 hosts of one disk, 3 machines of clients, and ten million accounts.
A cut ends the processes without closing their sockets, and drops what the machine had not flushed. The machine is back at once, and the processes are started 1 to 8 s later.

### Would a loss be noticed?

A probe wrote a block in four ways, just before a cut:

| | over old data | into a hole |
|---|---|---|
| flushed, directly or through the cache | kept | kept |
| direct, not flushed | **kept** | lost |
| through the cache, not flushed | lost | lost |

Disk servers write directly, **so these cuts alone would hide a missing flush.** Runs marked *cached* therefore use a disk server that opens its file without `O_DIRECT`, and is otherwise the same.
The machine's cache then stands for a device's. Two controls:

- With one payment added to a client's record, the check said `1 acknowledged transfers are not there once`, among 18 million.
- A cached disk server that also ignores the order to write durably lost 45,053 of 219,406 acknowledged payments in one cut of everything. The check said so, although the books balanced.

### Release 0.4.0 (1b5e04a4)

**No payment was lost** in four series, after each of which the books were verified against every acknowledgement: 18.4, 25.0, 8.7 and 6.4 million. **Nearly every bound on waiting was missed.**
The faults of a series follow one another on one cluster, 15 to 35 s apart, so one that is marked *behind* met the backlog of the last.

| 110,000 a second; flat out is 157,000 | longest wait of a survivor's client | p99 back under 25 ms |
|---|---|---|
| the hub, with a standby | 1.07 s | after 7 s |
| the next hub, with a standby | 6 s and rising; then **21 s with hardly a commit,** and waits of 27 s | never |
| two more instances, in that stall | behind | |
| a host of disks, twice | behind; one second without a commit | |
| everything | first commits 4 s after the start, and the full rate after about 8 | |

| 40,000 a second, on the same cluster | | p99 back under 40 ms |
|---|---|---|
| the hub, whose standby was not ready | 3.7 s | not within 18 s |
| the next hub, likewise | 2.5 s; then a stall of 8.5 s | |
| the hub, silent | behind, 16 s | |
| a host of disks, silent | behind; commits went on | |
| everything | served after 4 s; the bench came back after 12 | after 22 s |
| everything | first commits within 3 s of the start; longest wait 6.2 s | after 12.5 s |

| 40,000 a second on sites: 2+2+1 votes, 2 and 30 ms | | |
|---|---|---|
| all up | the seconds' p99s are 17 to 47 ms | |
| the hub's site falls silent and loses power | 3.4 s | 50 to 60 ms on the far vote; under 25 only 60 s after the site's return, 145 s in all |
| the other, now the hub's, is cut off | 4.3 s; 7.2 s for its own clients | not within 40 s |

The fourth series was *cached*, with a disk on each instance's machine: tenants flat out in pipelines on four homes, through three cuts of one machine and three of everything. `check` found all sound afterwards.
Its rate fell from 190,000 to 30,000 before any fault, and one payment waited 48 s: see [570](../decisions/570-homes-on-a-real-network.md).

What made the waits long:

- **Healthy instances were evicted as slow,** five times. Their links were full of checkpoints or of logs being read, so heartbeats took 20 to 50 ms. One was a hub without a standby, and three were recovering.
- **Each join began a recovery again,** and that read up to 1 GB of logs.
- **No standby got ready** once the hub had 400,000 pages.
- A cut sends no reset, so even the best case begins with 0.6 s of silence.
- The bench's own fault: requests that a stalled instance had already received waited for TCP's keepalive, since the machine was back before it was missed. It now gives them up when a connection is refused.

### Release 0.4.1 (c606aecd)

These were other machines, and slower: one ledger settled 113,000 flat out, and waited 7.4/26.0/46 at 2,000 and 10.8/29.1/50 at 40,000. From the third series on, one host of disks got only a third of the time that it wanted.

**110,000 a second, by the same timetable.** That overloaded them, so every wait includes a backlog, which grew to 63 s. All 11,973,322 acknowledged payments verified. No instance was evicted as slow.

| | whole seconds with hardly a commit |
|---|---|
| the hub, twice, with a standby | 1; 1 |
| the hub, twice, without | 3; 7 |
| a host of disks, twice | 0; 0 |
| everything | served 2.2 s after the start, with commits from the fourth second; half the rate after about 12 s |

**Tenants flat out, *cached*,** with the disk servers of section 4, through the same six cuts. All 9,564,211 verified, and an invented one was reported as missing. `check` was ended after 25 s, unfinished.
Before the first fault the rate stayed between 94,000 and 162,000, and the longest wait was 1.1 s.

| | longest wait, s |
|---|---|
| a machine with a home and a disk | 6.9; 8.9; 1.7 |
| everything, for 3 s | 17.3; 7.9; 15.5. It served 4.3, 1.9 and 2.7 s after the start, and commits began after about 5, 3 and 4 |

**40,000 a second on a fresh cluster,** with faults 25 to 30 s apart:

| | longest wait of a survivor's client | p99 back under 40 ms |
|---|---|---|
| the hub | 1.7 s | after 3.4 s |
| the next hub, silent | 1.5 s | after 3.7 s |
| the third hub | **25 s.** Its standby was ready, but 1.3 GB of logs had to be read | after 40 s |
| a host of disks | behind | |
| a host of disks, silent | **no commit for 28 s,** until the next fault. All waited for `space` | |
| everything | served 17 s after the start; **hardly a commit for 60 s** | |

**No checkpoint ended in those three minutes,** so no log was cut, and the hub's filled up. Whether the starved host, the faults or their pace is to blame was not traced.
**The books of this series were not verified:** my script replaced the cluster before it had recovered.

**40,000 a second on sites,** with the starved host still among them, and the machines' own 2 to 3 ms between the first two. All 5,996,223 verified.

| | longest wait of a survivor's client | |
|---|---|---|
| all up | 88 ms | **The seconds' p99s were 53 to 80 ms.** A commit waited 37 ms for its log, as for the far vote. |
| the hub's site falls silent and loses power | 4.5 s | On the far vote 3,000 connections carried under 40,000, so p99 never came back. The votes had not moved by the return, after 55 s. |
| its return | **57 s** | A checkpoint took 52 s. The log filled up, and **nothing was committed for over 40 s.** |
| the other site is cut off | behind; about 5 s more | |

0.4.0's checkpoints took 14 to 17 s in this layout, but on sound machines. **So these runs cannot tell whether 0.4.1 is worse there, or only the machines were.**

## 2. Sixteen instances against four

Instances of 8 cores with caches of 16 GiB and logs of 1,280 MiB; five more machines have only a vote each. Ten million accounts. Each connection keeps to one ledger or tenant, and those of each are spread over the instances.
The bench had only eight ledgers, which cannot use 16 homes, so it gained `--case many-ledgers`, with 32. These are the commands of `scripts/scale-out.py`, but that script itself has run only on one machine.

```sh
conclave bench --case many-ledgers --apart --pipeline 80 --steps run --connections ... --start-at $T --url ...
conclave bench --case tenants --crossing 3 --apart --pipeline 12 --steps run ...
```

### Release 0.4.1 (c606aecd)

Twelve hosts of data. The two sizes ran at the same time on different machines, and not in turn. Each run is 20 s flat out on a fresh cluster. **The books verified after all twelve.**

| | connections | first | second | third |
|---|---|---|---|---|
| 32 ledgers on 4 | 256 | 396,156 39/183/3277 | 509,524 34/119/2474 | 382,259 23/272/6717 |
| on 16 | 768 | 1,020,672 45/183/8159 | 893,256 46/502/8520 | 1,004,616 46/259/6881 |
| tenants on 4 | 1,536 | 186,224 70/442/2310 | 194,021 71/397/1196 | 168,785 77/469/1409 |
| on 16 | 6,144; then 3,072 | 220,292 293/1827/2589 | 327,882 85/492/2507 | 299,996 90/573/2392 |
| the next 10 s of ledgers on 4 | 512 | 204,496 | 650,718 | 182,207 |
| of tenants on 4 | 3,072 | 182,684 | 211,120 | 164,496 |

The warm-up was 20 s. In the second and third rounds on 16 it was 9, after the offered rates below; in the first those came last. Each of them lasted 5 s.

| offered to 16 | first | second | third |
|---|---|---|---|
| ledgers, 100,000 | 28/192/1319 | 21/48/80 | 21/50/108 |
| 250,000 | 36/2023/3015 | 26/54/95 | 30/153/334 |
| 500,000 | settled 396,000 | 41/146/255 | 43/151/243 |
| tenants, 25,000, on 1,536 connections | 13/32/63 | 13/31/70 | 12/30/75 |
| 100,000 | 21/46/99 | 27/71/200 | 27/78/210 |

- **Ledgers reach a million a second, but only 2.5 times the rate of four.** With more calls in flight four once settled 650,000, so that ratio is generous.
- **Tenants miss both targets:** 300,000, and 1.6 times. They wait for pages. With 6,144 connections a new home passed for one that is fought over, twice, and all went back to the hub, which was once evicted as slow.
- **No rate that was tried kept 25 ms.** Even at low rates a chain takes 12 ms, and a call that just misses one waits for two.
- **The million does not last.** Once flushes begin, after about 30 s, the map keeps changing and homes are gathered. Four fell to two in the first round, which halved their rate, and the third round's rate fell alike. [570](../decisions/570-homes-on-a-real-network.md) has the suspect.
- Instances used about 4 of their 8 cores. In the run of 970,000 below, each vote disk wrote 390 MB/s, and a chain waited 15 to 19 ms for its log. Every vote disk takes all the redo, however many instances there are.

### On the way there

Sixteen instances, once each. Only the fourth's books were verified. In the first three, one instance's machine was starved by its host, and kept being evicted.

| | after a warm-up of | |
|---|---|---|
| 1b5e04a4, ledgers, 512 connections | 20 s | 744,526 40/249/2359, on ten homes |
| the same without link-time optimisation, tenants, 3,072 | 20 | 262,387 96/713/2130 |
| with the first change of 570 | 20 | 279,640 88/737/4948 |
| 1b5e04a4, ledgers, for 35 s | 40 | 740,565 33/253/18481. Then, offered 400,000, it settled 114,873 on eight homes |
| the program of section 4, ledgers, 768 | 25 | 970,132 42/432/8389 |

On the four instances of section 1, 1b5e04a4 settled 288,419 for tenants with none crossing and 195,019 with 3%. Its 394,989 for ledgers do not count, since each ledger's connections went to one instance.

## 3. One ledger's latency

The same machines, with 2 million accounts and 3,000 connections, on fresh clusters in turn. The hub has 8 cores, which is the most that a machine among several can have. The books verified each time.

| | first | second | third |
|---|---|---|---|
| 2,000 a second for 6 s, 20d960c | 6.8/13.5/23 | 6.8/13.4/19 | 6.7/16.5/29 |
| 1b5e04a4 | 6.9/13.7/23 | 6.4/12.2/18 | 6.7/17.0/25 |
| 40,000 for 11 s, 20d960c | 9.2/17.3/28 | 9.5/19.7/29 | 10.5/24.7/44 |
| 1b5e04a4 | 8.6/19.2/31 | 8.4/19.8/34 | 8.4/17.8/28 |

Three round trips of 1.7 ms, a write and the bench's own tick come to about 6.5 ms, so little else is left at 2,000. **The 16 ms that 20d960c once took did not return with that same program.** They were those machines'.
The runs are short and the ledger is young. With ten million accounts, once: 8.6/25.3/49 at 40,000; 157,000 flat out; and 218,000 in pipelines.

## 4. A large ledger: 286 GiB, and not a terabyte

16 instances of 8 cores with caches of 20 GiB, 112 hosts of one disk and one core, five of only a vote, and four of clients. `slow_instance_ms` was 0.
**The program is no release.** It has the changes of 570 and the linear loader, but not the later ones to recovery. It was built without link-time optimisation, and altered so that each `COPY` writes one file, of about 400 MB.

| loader | rows a second | what took turns |
|---|---|---|
| with files that grow in steps, on 12 instances; ended after two minutes | about 1 million | changes of files, each of which waits for a stamp on all 117 disks |
| with one file each, 7.8 billion transfers; ended after two minutes | 12 million | the commits of `COPY`, under two a second |
| the same, **2.4 billion** dated transfers, in 665 s | 11 million | |

So a terabyte would take about 35 minutes: 3.6 million transfers a second, against a target of 10. The ledger was **286 GiB** in 1,564 runs, with two copies.

Then `--rate 40000 --full-mix --retired 4` ran for 400 s, once:

| second | | |
|---|---|---|
| 30 to 120 | | It held the rate. In most seconds p99 was **40 to 100 ms,** and the longest wait 524. A transfer cost 0.5 disk operations. |
| 122 | the horizon rose by 4 of 40 days | That took 35 and 17 ms for the two tables. Within 3 s payments waited 280 ms, and after 35 s **they were 5 s behind.** |
| 160 to 237 | the hub's host began to withhold up to 2 of its cores | The rate fell to 20,000, and **the backlog grew to 38 s.** |
| 237 | the hub lost power | It was out in 0.6 s and recovered in 0.5, which added 2 s. Its heir settled 47,000 to 58,000. |
| 342 | a host of disks was destroyed | The backlog kept shrinking, and was gone by the end. |

The backlog began with the horizon, before the host withheld much, so the hub had no room to spare for it. The disks were not on the file system that a cut rolls back.

**Every row verified** afterwards, without the lost disk: 2,176,005,139 transfers, each known to be acknowledged, and 4,352,010,278 entries. That took 21 minutes. By then the runs had shrunk to 276 GiB.
