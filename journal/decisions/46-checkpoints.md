# Checkpoints: rounds that close, and neighbours gathered from their owners

**Problem.** Redo may be cut only when its pages are on disk, but a dirty page can change owners
thousands of times during a round. And under *even* traffic nearly every cached page is dirty by the next
round, so the round's cost is the size of the caches.

**Finding the moving pages** (reasoned). Keeping a past image with each former owner costs cache. Scanning
until a pass finds nothing may never end. Instead a dirty page carries its round; most are written at
leisure; and then the round *closes*: for a few milliseconds, a page that is still behind is written
before it is passed on.

**Writing them.** The first version wrote each instance's pages in order and joined neighbours. With
eight owners there are almost no neighbours: 200,000 pages took 200,000 writes. fio on 24 files of one
device showed what was at stake:

| writes | each second |
|---|---|
| 4 KiB, durable, into holes | 21,000 |
| 4 KiB, durable | 28,000 to 40,000 |
| 4 KiB, one flush for 16 to 64 | 68,000 to 77,000 |
| 64 KiB, durable | 12,000, which is 194,000 pages |

So both remedies were built. The figure is the first checkpoint of `traffic`: 200,000 new pages, dealt out
in turn to eight owners, mirrored. Single runs on a 32-core machine busy with other work (load 37 to 72);
the first row also had a deeper queue at each disk, which should have favoured it.

| | commit | writes | time |
|---|---|---|---|
| Each write durable | c8c813c | 200,000 | 17.4 s |
| One flush for each disk and batch | 5f3b487 | 200,000 | 8.1 s |
| And one member gathers each dense 1 MiB section from its owners | 9559085 | 6,500 | 3.6 s |
| For comparison, one owner of all pages | 9559085 | 6,250 | 2.1 s |

At 40,000 transactions a second, rounds of 200,000 pages took 7.2 s and raised the median to 11 to 52 ms
without gathering. With it they kept to their schedule of 5 s, and in most seconds the median was no
worse than between rounds.

Moving the *locks* to one writer would have needed no new protocol, but takes pages away from those who
use them. Gathering copies has one danger: a write for a dead owner could land after recovery's. So a
gatherer answers no census until its writes have ended. Leaving that out is a planted bug, and is caught.

**Not solved.** Eviction writes single pages, so with data far larger than the caches the device's random
writes are the limit: 5,000 five-page transactions a second on that machine.
