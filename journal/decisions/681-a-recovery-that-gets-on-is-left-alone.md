# A recovery that gets on is left alone

**Problem.** [581](581-recovery-fills-the-links.md) allowed a recovery five times the usual lateness, and kept newcomers out for 10 s. Both were fixed numbers, and a real recovery
[exceeded each](../bugs/recovering-instances-evicted-each-other.md).

**Decision.**

1. A recovery has no more in flight than it finished in the last 0.3 s and one round trip (`pages/src/recovery/window.rs`). That holds for logs, findings and pages.
   Up to 32 MiB of logs were asked for at once, which is 13 s of a link of 20 Mbit/s.
2. With 4 MiB or more in dead logs, each member holds newcomers for 10 s from its last progress. The heartbeat's old flag carries that.
   While any member does, one is evicted as slow only if no other has been half as late in that recovery. So one eviction at most is in vain.
3. Reading ahead goes in pieces, and rests for 1.5 s once a chunk has taken 0.15 s.
4. A read of a log goes to the other seats too only after twice the time that the last such read would suggest.

| option (reasoned) | why not |
|---|---|
| Pause whenever the member's own heartbeats are late | TCP fills a queue with a single chunk, and a link counts as quick only after 0.9 s. The recovery would run a third of the time. |
| Excuse lateness only after one eviction | That one has already cost the whole recovery. |
| A window of the last 0.3 s alone | Disks that are 0.3 s away would get one read at a time. |

**Two wrong versions.** Both passed the test that had shown the bug.

- *Nobody is evicted as slow.* An independent test gave one survivor 8 Mbit/s, and payments stalled for up to 28 s, against 2.3 s before. Hence the comparison in 2.
- *Without 4.* A narrow window left each read alone in flight, so no other answer excused it, and every seat was asked. The protection also began only once the dead log was sealed. That now starts with the generation, if the log was announced as long.

Seconds without a payment after the hub's kill, with 100 MB of log, in a debug build on a busy machine. Each figure is one run.

| link, and its queue | before | without 4 | now |
|---|---|---|---|
| 50 Mbit/s, 150 ms | over 61; 4 evicted | 10.6 | 8.1 |
| 20 Mbit/s, 400 ms | over 70, with `slow_instance_ms = 0` | over 61; 4 evicted | 28.2, 29.3 |
| 20 Mbit/s, 20 ms | the same | 44.5; 1 evicted | 21.6, 27.1 |

**Cost.** Two instances that are truly slow stay until such a recovery has ended, and 1.5 s longer. The window takes about four round trips to open.
