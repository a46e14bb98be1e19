# What finding and changing a leaf waits for

**Problem.** In 0.3.0, `transaction`, `tree` and `pages` took 31,800 of a transfer's 87,800 instructions, or 33,900 without LTO. The aim was 15,000; the prototype has 9,000.

**Instructions were the wrong guide.** A profile of a real hub (5 million accounts, pipelines, 6 threads) had `glimpse_all` on top, at 7% of the time for 1% of the instructions.
A binary search of a dense node read seven cache lines in turn. Once that was mended, the samples lay on the first *prefetch* of each node and leaf. That looks like a walk of the page tables,
which the latch after it kept from overlapping with the next. There are no hardware counters to confirm it.

Each column is one profile on a saturated machine, and they ran at 300,000, 126,000 and 24,000 a second. Untouched code such as zstd fell from 710 to 505 and 307, so **compare only with that row.**

| ns a transfer | 0.3.0 | three tiers of one line; edits planned once; the last like key first | hints at children; walks without latches between |
|---|---|---|---|
| the way through the inner nodes | 2,054 | 1,036 | 233 |
| prefetching leaves | 857 | 798 | 463 |
| `Node::search` | 1,013 | 483 | 363 |
| standbys: parsing, locking and looking up | 2,220 | 835 | |
| zstd's search, unchanged | 710 | 505 | 307 |

So the inner nodes and the standbys gained, and the overlap of the leaves' walks shows no gain. No change was timed in turn on a quiet machine.

| instructions | 0.3.0, with LTO | now, without | by |
|---|---|---|---|
| commit, with splits | 14,200 | 10,900 | edits are planned, and then made and logged in one pass; vectors for small vectors; a split copies each cell in one piece |
| gets | 6,100 | 4,700 | one search of the heads; a filter before the write set; one fence, not two |
| finding leaves | 2,850 | 3,300 | a **loss**: more steps, for fewer waits |
| a lone member's routing | 1,500 | about 0 | it no longer asks whether leaves are here. A cluster gains nothing by this. |
| all | 31,800 | 26,600 | |

A standby's four tasks each parsed the whole chunk, and locked and looked up each change four times. The chunk is now sorted by partition once.

**The aim is missed.** By lines, what is left is flat: no line of the commit has over 150 instructions. Reasoned and not built, at about 500 each: a write set that is sorted only when scanned,
one entry in the latches' sort for a read and its write, and slots kept from the prefetch. Only a path that knows the statement's rows by number, in place of a read set and a write set, could halve it.
Pages all begin at multiples of 4,096, so their headers share few sets of the caches; staggering them needs an allocator of our own.

**Stress.** `transaction/tests/threads.rs` pays on real threads while two instances change the row under the biased latch. It found nothing in 0.3.0, and fails if writers do not revoke the bias.
