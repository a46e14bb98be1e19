# Release 0.4 on separate machines

Nothing since 20d960c has run on more than one machine.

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
