# A recovery that gets on is left alone

**Problem.** [581](581-recovery-fills-the-links.md) allowed a recovery five times the usual lateness, and kept newcomers out for 10 s. Both were fixed numbers, and a real recovery
[exceeded each](../bugs/recovering-instances-evicted-each-other.md).

**Decision.**

1. A recovery has no more in flight than it finished in the last 0.3 s and one round trip (`pages/src/recovery/window.rs`). That holds for logs, findings and pages.
   Up to 32 MiB of logs were asked for at once, which is 13 s of a link of 20 Mbit/s.
2. With 4 MiB or more in dead logs, each member holds newcomers for 10 s from its last progress. While any member does, nobody is evicted as slow. The heartbeat's old flag carries that.
3. Reading ahead rests for 1.5 s after a chunk that took 0.15 s.

| option (reasoned) | why not |
|---|---|
| Pause whenever the member's own heartbeats are late | TCP fills a queue with a single chunk, and a link counts as quick only after 0.9 s. The recovery would run a third of the time. |
| Excuse lateness only after one eviction | That one has already cost the whole recovery. |
| A window of the last 0.3 s alone | Disks that are 0.3 s away would get one read at a time. |

**Cost.** An instance that is truly slow stays until such a recovery has ended, and 1.5 s longer. The window takes about four round trips to open.
