# Loading in parallel

**Problem.** One large `COPY` writes its table anew on one core: about a million rows a second. Ten times
eight caches of 512 MiB is 1.2 billion rows, so the size that the customer asks for had never been loaded.

**Decision.** No new path in the server. Rows that arrive in order of key already fill their pages and touch
each once, so the loader sorts, cuts the key space into slices, and sends each through its own connection in
ordinary transactions of 4,096 rows. All instances work, a crash loses one small transaction, and nobody is
locked out. The cost is redo, and that the client must sort. The large `COPY` itself now sorts and writes on a
second task while the first parses; that gain was not measured.

| | rows | time | |
|---|---|---|---|
| first version, one machine | 30 million | 378 s | once the hints were full, every row paused 1 ms to find its leaf again |
| the same mended, eight machines | stalled at 2 million | | each connection began on the leaf that its neighbour was splitting, and chased it |
| a seed of 512 rows ahead of each slice | 1,000 million, 33.6 GiB | 350 s | 6 connections an instance |
| the same | 1,225 million, 41 GiB | **281 s** | 12 connections an instance |
| the same, *customers* | 1,225 million, 41 GiB | 563 s | the cluster idles while the loader makes up and sorts each range |

No instance's memory passed 975 MiB, with caches of 512 MiB.

**Still weak.** The seeds are the loader's trick. Other loaders that start many sorted streams at once in an
*empty* table will meet the same stall, and see 57P03.

The books of such a ledger are verified in parts, through many connections. Each part has its own snapshot, so
nothing else may write meanwhile.
