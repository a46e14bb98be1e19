# Scenario 1 on real machines

One shared machine could never keep up the scenario's 40,000 I/Os a second. With `--dir` it now drives a cluster
on other machines, with the same load, time and limits, and asks for its kill and its pause to be made from
outside. It ran once for its 30 minutes, at 187f6fa: eight instances of 8 cores, 24 disk machines of 2, and one
machine of 8 for all the clients. **It failed,** and was not run again.

| | |
|---|---|
| evictions in 1,800 s | none; the slowest heartbeat sampled took 38 ms |
| I/Os a second | 52,029 on average, but **22,272** in the quietest 10 s |
| payments settled | about 12,000 to 22,000 a second, of 40,000 offered |
| an instance killed | detected in 152 ms, recovered in 783 ms; payments stalled for **3.56 s** (bound 2 s) |
| the hub paused | evicted after 2.06 s, recovered in 832 ms; **not judged** |
| the other claims | twelve held over 1,681,767 commits, and `check` found the database sound |

Three things went wrong.

- **The driving machine was the limit.** The saturating I/O and the payments all pass through its one network
  tunnel, which was full. So the disks were not kept as busy as the scenario demands, and requests waited up
  to 10 s even before any fault. The next run needs the load spread over several machines.
- **A disk machine was lost** during the kill, and another during `check`. The cluster carried on, but the
  scenario waits for all to serve again, gave up, and so did not judge the pause. The bench's own figures and its
  check of the books were lost with it.
- **The new code that watches outside faults was wrong.** It noted the repair only after it had seen the survivors at
  work, 2.4 s after the killed instance had rejoined, and so took 148 of the new incarnation's answers for an evicted
  instance's. It now counts the repair from the last moment at which the disks showed the victim out (f4e5795).
  No run has exercised that yet.
