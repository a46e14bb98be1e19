# Runs under other tables, and on one machine

All counts but those of the last section are from three instances with 32 MiB caches, on a machine that was busy with other work. Each is of one run.

## Rows that are updated at random

`scripts/tables.py CASE OLD NEW`: 2 million rows of 120 bytes. For each update, in the last phase:

| case | | reads | writes | bytes | µs |
|---|---|---|---|---|---|
| `inserted`: grown, and so flushed | bd4fd95 | 0.67 | 2.32 | 15,400 | 176 |
| | runs | 0.96 | 0.41 | 7,500 | 179 |
| `warmed`: then only 30,000 neighbours | bd4fd95 | 0 | 0.89 | 5,900 | 129 |
| | runs | 0 | 0.22 | 1,800 | 82 |
| `scattered`: then only every 64th row | runs | 0.63 | 0.40 | 4,500 | 155 |
| | with warm trees | 0.003 | 0.23 | 960 | 62 |
| `loaded`: a B-tree that never grew | bd4fd95 | 0.66 | 2.06 | 13,200 | 168 |

Rates were inside the machine's spread. With runs the busiest instance does more (92 against 59 µs in `inserted`), since all the work goes to the hub.

**Warm trees.** In `scattered` the hub had every busy row, and the origins went on reading a block for each. Taking the tree back would not do, as it is far larger
than the cache. The hub now tells them of trees whose leaves decide 15 of 16 look-ups, and reads the rest itself. That needs the rows to have come back first: the figure before it is after 12 s, and this one after 30.

**Oversized trees are flushed.** `inserted` costs half the I/Os of `loaded`, so a tree that takes half the cache is flushed, and its leaves merged, once its misses have cost about
what that will, and if the disks have ample room: the freed pages stay in their file. While it lasted, an update cost 5 I/Os and 57 KB. It had not ended after 20 s, so the state after it is inferred from `inserted`, and not measured.

**Spreading stays.** With 96 MiB caches, which together hold the table, spread work read nothing, and no flush was called for. It now ends when an oversized tree has been flushed.

## Other ledgers

`scripts/cost.py DIR --ledger FILE --accounts 100000 --case even --rate 10000`, after about a million transfers, with history several times the cache:

| ledger | reads | writes | bytes |
|---|---|---|---|
| `uuid.sql` | 0.05 | 0.20 | 4,500 |
| `keys.sql`, two random unique keys | 0.05 | 0.21 | 5,900 |
| `serial.sql` | 0.02 | 0.19 | 2,900 |
| `text.sql` (0.6 million) | 0.04 | 0.29 | 7,600 |
| `wide.sql` (0.3 million) | 3.9 | 2.5 | 36,000 |

- In `keys.sql` no page was read, and each instance read runs 0.01 times a transfer, nearly all false positives. Filters fit here; they will not in a history of billions.
- **`wide.sql` is a miss.** Its accounts take most of that cache, beside five growing trees. Before oversized trees were flushed it cost 1.4 reads and 2.9 writes, so the flush made it worse: each
  account was read twice, as a parent and as a row, and the updated rows filled the cache again. Both have been changed since, and not measured again.
- The pipeline, the message and the interactive form cost what the procedure does: 0.05 to 0.12 reads, and no page read.
- An account's last ten entries cost 1.3 reads on an origin and 2.0 on the hub, whose block cache is small, with three or four layers.
- Merging flushed runs into a small bottom level is the largest amplification: in `keys.sql`, 993 bytes compacted for 165 flushed. It stops rising when the bottom is large enough to have a level above it, and was left.

## One quiet 32-core machine

Eight instances, 24 disks, 3,000 connections, with `scripts/cost.py`. One run each, and the books were not verified.

| | settled | p99 | p99.9 | I/Os | written |
|---|---|---|---|---|---|
| `--case even --accounts 1000000 --history 65000000 --rate 40000`, 256 MiB caches, 60 s | 40,017 | 23.4 ms | 35 ms | 0.18 | 4,600 B |
| `--case customers --rate 120000`, from empty, 100 s | 119,978 | **47 ms** | 153 ms | 0.04 | 1,650 B |

The history took 88 bytes a transfer, loaded at a million rows a second, and still had 150 MB of debt at the end. The second run has no knee in 12 million transfers. Its p99 is 13 to 21 ms in a typical
interval, and is spoilt by a few waits of 90 to 180 ms, whose cause was not looked for.
