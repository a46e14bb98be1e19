# An independent review of off-loading, the shorter failover and longer logs

It covers decisions 920 and 940 to 942, at 4584fc91. **No commit was lost, and no old page was served.** Payments stall in more cases than was said.

## What held

Real processes, each with a network of its own, on a busy machine: 3 instances, 6 or 12 disks, and 1,500 payments a second. Each case ran once.
A pair was held to 0.3 MB/s until it had off-load files, and to 1 or 4 where all of it had to be read. The books were then verified against the acknowledged payments, and the files had to go.

- Everything killed; hubs killed, paused and drained. The same kill of everything with both disks of the pair voting.
- `check` and `scrub` under load. A backup, restored to blank disks. `fs rm` refuses such a file.
- A disk under the file misses writes or returns blank, and then its mirror and all instances die.
- `disks remove` of a disk under the file, and of a slow one. Disks that fill meanwhile.
- Level 5 makes no such file, and stands still as before. `upgrade finalize` beside the slow pair ends that.
- Rings of 16 MiB with up to 32 MiB of redo that packs, does not, or does in turn: 17 kills, and 45,000 recorded writes, all read back. Ten of the kills were at level 5, where each process came back as the old or the new program at random.
  That was at 9b5dd508. A planted lost write was seen.
- Four hubs killed in turn, with caches of 96 MiB for 100 MiB of pages. The keepers of their memory ended, and those of the living had one descriptor. That now has a test.
- With both copies of a file zeroed, reads fail with XX001, and `check` names the pages. The older copies are not served.
- In the simulator, 120 more seeds of `pairs_crawl_in_turn`, and 30 of `strike_pairs`.

Only read: the seal by heads, the known rings, the refill's pace and the throttle by merges. The keeper was not run under systemd.

## What was found

| | seen | now |
|---|---|---|
| A pair that barely moves stalls commits. | Simulated, the longest wait is under 0.5 s at 170 KB/s, 1.5 to 3.3 s at 100, and 7.6 to 9.4 s at 30. In the audit, with 1.5 s for each request, the stall was 22 s in one run and 2 s in another. In the first, the hub had its file 16 s after the pair was found slow. | a known issue, with a test |
| With two votes in the pair, commits crawl. | Half the offered rate, and waits of 10 s that still grew. The bound on one commit's wait does not show it. | the same |
| A move beside a slow pair stopped payments for 4 s. | Once. Probably an extent that is moving is not off-loaded unless all its disks are slow. | a known issue, without a test |

The audit's faults had answers beyond their bound in both runs, of 16.6 and 13.8 s. So **the strict `make audit` is likely to fail on them.** They were left in it, as they are.

**A lead.** That zeroed file was then deleted: the write-back takes zeros for "not here", and does not ask the witness. So a misread on one disk, with a dropped write on the other, could cost a page its last copy. It would be refused, and not served old.

## The tests that had been corrected

| test | verdict |
|---|---|
| `slow_pair.rs`, from 30 to 300 KB/s | **Milder.** The wait's bound fails at 30, which is the first known issue. The tests of a power cut and of a bad copy pass at 30, and now run at both speeds. The bound's test now also counts the commits. |
| `strike_pairs`, whose crawl ended by itself | **Milder:** the crawl often ended before the other fault began. It now lasts until that has ended, or for 16 s if it waits for the cluster to be well. The same seeds pass. |
| The refill's test, which times a recovery's read | Sound: its planted bug fails it. Its first form was never committed. |
| The standby without room, whose checkpoint is asked of the primary | As strict: only the set-up differs. The same commit doubled the memory for entries, so an eighth may be too little. |

**The audit's `slow-pair` failed at its first run, and was changed here.** It waited for a write to straggle, which happens only if one is in flight as the pair is found slow. None was, although pages were off-loaded.
It now waits for a new off-load file. Its delay, load and seed are the same, and the simulator still demands a straggler. Its short form judges no wait, so it was renamed `no_payment_is_lost_beside_a_slow_pair`.
