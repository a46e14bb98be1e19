# An independent review of speculative reads

It tested [calls that read each other's writes](../decisions/1000-speculative-reads.md), by reading and with three real instances of 8 or 16 threads.

**The record.** Ten to sixteen pipelines paid between three rows whose balances were near zero, in eight ways: plain updates, `FOR UPDATE`, a read and then a write, through a unique index, upserts,
a delete and an insert, changes of the key, and batches of three. Other calls added 10¹² to a balance and then failed (`RAISE`, constraints, deferred keys and triggers, division by zero), caught that, or took it off again.
Readers would overflow, divide by zero, loop, sleep, notify, lock, draw or log if they saw such a balance. Each answer, notice and error was checked against the committed versions, and the whole for cycles and for real time.
Two entries that were swapped on purpose were found.

## Found

An uncommitted value had effects that no commit checks. None of them shows in the program from before the change.

| in 8 s and 53,000 transactions | |
|---|---|
| `RAISE LOG` wrote a balance that never was. | 5 times |
| `nextval` was called on a branch that only such a balance reaches. | 11 times |
| On such a branch, `pg_try_advisory_xact_lock` took a lock, which another session was then refused. | once |
| An error that loses the transaction, such as a role's lack of memory, leaves without a check of the reads. | only read |

Each now first waits for the commits before it, and compares what it was given with the leaves. The same record then showed none of them. `nothing_shows_of_a_write_that_is_refused` in the sessions' simulation has the draw.
That simulation is new: a simulated call hardly ever waits after a write, and no test above the transactions' own required that one had read another's. Calls now dawdle after a step at random.

## What held

In 700,000 transactions no answer, notice, error, notification, `setval` or lock of a session rested on an uncommitted value, and the history was strictly serializable.
That includes open transactions with row locks and savepoints, reports, added and dropped columns, a flood of failing writers, and the hub's kill, pause, eviction and drain. No request took over 1 s without a fault.
No race was found in the queues: the commit trusts none of their orders. The one test that the change altered, `threads.rs`, runs as before and once more with speculation.

Not tried: full disks, cancels and timeouts, a reader of the feed, several homes, and hot rows that are flushed.

## Few cores

Two instances, six disks and the client shared the cores, on a machine that was busy otherwise. *Banks*, 8 pipelines of 32, 2 s, old and new in turn; the books verified.
The new program also packs its log. Runs of one program differ by up to two times, so only a large loss would show.

| cores, ledger | before: thousands a second (p99 in ms) | after, without the fix above |
|---|---|---|
| 2, aliases | 42.4 (12); 24.4 (20) | 24.5 (21); 34.5 (16) |
| 2, append-only | 61.7 (8); 54.3 (10) | 28.3 (18); 48.1 (10) |
| 2, audited | 15.5 (35); 16.1 (42) | 13.2 (40); 16.4 (31) |
| 2, cards | 29.2 (24); 38.0 (20) | 28.1 (19); 34.4 (19) |
| 2, exchange | 22.2 (21); 32.1 (14) | 27.3 (17); 29.4 (15) |
| 2, journal | 15.6 (30); 20.8 (22) | 14.8 (33); 19.1 (29) |
| 2, limits | 33.9 (14); 15.6 (30) | 23.3 (18); 18.7 (27) |
| 2, outbox | 35.5 (17); 31.6 (21) | 33.5 (21); 30.1 (20) |
| 2, statement | 34.2 (15); 18.2 (24) | 33.7 (15); 21.5 (21) |
| 2, tariffs | 49.0 (14); 32.7 (18) | 45.3 (12); 33.8 (15) |
| 4, aliases | 51.7 (11) | 41.8 (13) |
| 4, append-only | 47.3 (11) | 44.3 (11) |
| 4, audited | 20.9 (44) | 24.6 (27) |
| 4, cards | 53.7 (11) | 52.4 (11) |
| 4, exchange | 46.2 (15) | 46.8 (12) |
| 4, journal | 31.9 (15) | 30.6 (17) |
| 4, limits | 44.1 (12) | 42.0 (14) |
| 4, outbox | 44.3 (12) | 39.7 (15) |
| 4, statement | 35.8 (16) | 38.4 (14) |
| 4, tariffs | 44.2 (12) | 53.1 (10) |

With the fix, and with all other changes up to it:

| cores, ledger | before | after |
|---|---|---|
| 2, audited | 16.2 (30); 15.0 (30); 17.2 (44); 23.2 (24) | 17.7 (42); 15.7 (35); 17.0 (41); 17.7 (38) |
| 2, journal | 10.9 (39); 15.0 (26); 22.3 (20); 26.7 (17) | 13.9 (37); 14.3 (28); 19.4 (23); 22.6 (19) |
| 2, limits | 18.3 (22); 25.4 (18); 29.9 (16); 30.4 (16) | 15.6 (35); 18.2 (24); 24.4 (21); 27.5 (16) |
| 2, outbox | 28.4 (22); 27.7 (21); 31.8 (26); 35.7 (17) | 29.0 (25); 27.0 (21); 34.5 (17); 30.3 (20) |
| 4, audited | 21.7 (33); 25.9 (24) | 23.2 (26); 27.5 (25) |
| 4, journal | 22.6 (21); 37.6 (14) | 25.1 (17); 33.7 (15) |
| 4, limits | 41.6 (13); 46.8 (12) | 46.0 (12); 48.7 (10) |
| 4, outbox | 35.2 (19); 49.2 (12) | 34.5 (19); 49.4 (12) |

On two cores `limits` was 10 to 28% slower in all four pairs. Which change costs that was not traced.
