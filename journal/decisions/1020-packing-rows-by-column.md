# Packing the rows of a log by column

## The problem

At 200,000 payments a second on a history the device is the limit ([920](920-the-standstills-were-a-full-log.md)). It was not known whether by its bytes or by its requests.
So one program with switches ran on an idle 32-core machine: 8 instances, 24 disks on its one device, 3,000 connections, 40 million of history, 105 s, without link-time optimisation or a profile.
Each row is one run, and the books were not verified. The host kept the processors waiting for 91 s in the first, and for at most 12 in the others.

| | thousands a second | p99, ms | bytes a payment | the device's requests a second |
|---|---|---|---|---|
| as it was | 178 | 11,665 | 2,376 | 21,000 |
| a log write every 3 ms, and each disk's inode in a block of its own | 188 | 6,849 | 2,332 | 18,000 |
| rarer merges; disk servers pause after a slow background write | 199 | 725 | 2,181 | 22,000 |
| rarer merges; three copies of the log, as a stand-in for smaller records | 200 | **135** | 1,593 | 18,000 |
| that, the pauses, and a log write every 2.5 ms | 200 | 154 | 1,611 | 15,000 |
| as it was, with disks in memory, 63 s | 201 | 26 to 32 in the last 21 s | 2,484 | |

**Bytes count, and requests hardly do.** A slow spell still cost a quarter of the rate with a third of the log's writes. The five logs are the largest part, and the hub also sends each of their bytes.

A payment's redo on a history is 261 bytes: 181 of five rows, 29 of pages and versions, 20 of the commit's header, 12 of notes, 12 of splits, and 7 others.

## Options

Bytes for a payment, in frames of 52 KB, and processor microseconds on a busy machine. They are of 575,000 real payments, packed afterwards.

| | bytes | packing | unpacking |
|---|---|---|---|
| zstd at level 1, as before | 155 | 0.83 | 0.32 |
| at level 3; at level 9 | 146; 141 | not timed | |
| Shorter records: no unchanged columns, no second key | not built: the feed and a standby read whole rows from the log | | |
| Mixing contexts, bit by bit | not built: about 5 µs, by estimate | | |
| **By column** | **96** | 0.98 | 0.61 |

zstd pays about three bytes for a match, and most of what repeats here is an integer of two to five. The new codec takes a frame apart into entries, rows and integers.
An integer is the low bytes in which it differs from its column's last, or a reference to an equal one of the same commit, even between a key and a value.
Which of these it is costs one bit if it is as last time. Texts, identifiers, images and notes go to zstd. Of the 96 bytes, 61 are such low bytes, 12 the choices, and 23 the rest.

It was designed on the benchmark's ledger alone. Afterwards, what it leaves of zstd's bytes on ten others, young and for 4 s each:

| serial | journal | exchange | wide | outbox | audited | wallets | text | cards | uuid |
|---|---|---|---|---|---|---|---|---|---|
| 59% | 67% | 70% | 77% | 79% | 79% | 79% | 81% | 82% | 85% |

None is worse. One frame in 49 is still packed both ways, and the better way is kept.

## Why it cannot lose a commit

- It lies below the records, so no reader changes. The layouts are guesses: a piece is taken apart only if its bytes are the one way to write it, and is otherwise carried whole.
- A frame has the checksum of its unpacked bytes, so a fault of the codec would be an error, never other rows.
- In builds for tests every frame is unpacked and compared before it is written, so every simulation checks it. Release builds do not, as it would cost the hub 0.6 µs a payment.

**The price:** a recovery and a warm spare spend 0.3 µs more on each payment, and read 38% fewer bytes.
What all changes of the day gain together is in [1021](1021-thrifty-merges.md).

## By itself

In turn, on 8 cores of a busy machine: 3 instances, disks in memory, logs of 160 MiB, *customers* at 50,000 a second for 30 s, at which merges are not thrifty. The books verified in all.
The new program also spreads its checkpoints, which changes no bytes.

| | 5c222ef7 | after |
|---|---|---|
| bytes a payment, without runs | 2,563; 2,566; 2,569 | 1,930; 1,947; 1,949 |
| of those, pages, since so small a log now holds more | 801; 801; 808 | 552; 556; 559 |
| p99, ms | 15; 14; 13 | 12; 17; 25 |
