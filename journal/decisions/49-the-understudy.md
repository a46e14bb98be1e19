# The hub's understudy

**Problem.** On real machines at 40,000 a second, with 800 MB of redo, the hub's death stalled payments for 2.8 s,
and the backlog took 11 s to clear. Evicting took 0.1 s, the census and sealing 0.2 s, reading the logs 1.3 s and
rebuilding 240,000 pages 1.2 s; then the pages had to be gathered again. Its drain also stalled for 2.8 s. Both
move about 1 GB through slow links: one to a disk machine was measured at 60 MB/s. No tuning helps that: the data must move beforehand.

| option (reasoned) | why not |
|---|---|
| Checkpoint more often | Each round writes all those pages, through the same link. |
| Read the log ahead, or once the hub is suspected | Spares a third of the bytes, and no drain. |
| Spread the work slowly before a drain | Spread work is near these links' limit, and it does nothing for a death. |
| **The successor follows the log, and keeps the pages** | Chosen (0484e6f). |

[Entry 47](47-recovery.md) rejected this because every commit would pay. It need not: the understudy reads the log
from the disks, and nothing waits for it. Its *shadows* hold no lock, and are used only by their versions.

**Two traps,** both found by reasoning. A shadow may be older than the disk's copy, if the page was changed elsewhere
and that redo has been cut; `understudy/mod.rs` gives the rule, and `Bug::TrustOldShadows` shows a stale page without
it. 400 random seeds did not catch that bug, so it has a directed test. And a page that had an owner in the census is
never taken for lost, even if it has been dropped since.

**Measured** on 8 instances of 8 cores and 18 disk machines, 3,000 connections, 40,000 a second, 650 MB of redo, at
917749e (*even*: 600a637). One run each, in the order on, off, on, off. The books verified, but for the second row's,
whose check the schedule cut short.

| the hub is | understudy | all pages open after | longest wait | backlog gone after |
|---|---|---|---|---|
| killed, *customers* | on | 0.42 s | **0.51 s** | 1 s |
| | off | 1.48 s | 2.41 s | 7 s |
| paused, *customers* | on | 2.28 s | **2.57 s** | 6 s |
| | off | 3.45 s | 4.75 s | 12 s |
| killed, *even* | on | 0.39 s | **0.54 s** | 1 s |

The first version opened as soon, but three kills had waits of 1.3 to 1.5 s. It locked each page shared, to be
asked for again, and rebuilt all at once on every core. It also had up to three times the pages to take, so how much of the gain is
from changing those two (917749e) is not known.

**What it costs.** The successor's memory, which its cache was not using; one more read of the log; and one copy of each
page through the hub's link, taken at half pace. The median latency before the fault was 13 and 22 ms with it, and 18
and 20 ms without: the machines' noise hides any cost. Its effect on the highest rate was not measured.

**What it does not cover.** It was ready 10 to 15 s after the traffic began, but took 35 to 105 s after a failure, with
150,000 to 450,000 pages. Until then, and whenever the data is not cached or the successor's cache was once
full, a death costs what the rows marked "off" show, which for a pause is over the bound of 4 s.
