# 1060. An heir takes its copies at once

**The problem.** On separate machines the hub's power cut cost 3.1 s, although all pages were open after 0.9. The logs and meters of that run tell why.
The heir had a ready standby, read almost nothing, and its link was idle. But its cores were full, a third of them withheld by its host, while it settled 6,000, 12,000 and 19,000 a second.
It took 5.4 s to rebuild 196,000 pages from copies that it had in memory.

Each went through a queue and two tasks, was copied twice, and took a fresh frame while its old memory was freed. The sweep did 32 at a time, and waited for each sheet of marks in turn.
Meanwhile nearly every payment missed a page, and went the same way with a claim. A profile on one machine showed no single culprit, which is why the way had to go and not be tuned.

**What was done.** A copy whose mark is at hand becomes its frame's body, under the holder's lock: no task, no copy and no fresh memory. The standby lets go of its copies once no recovery can be offered them,
and the sweep hands them all over, 32 sheets at a time. The marks that have been read now belong to the locks, and are forgotten at each reconfiguration.

**Results.** Three instances of two workers, 10 million accounts, 30,000 a second from 2,000 connections, 2.5 ms apart at 400 MB/s. The hub, which was the control node, fell silent with about 112,000 changed pages.
Old and new ran in turn on 8 cores of a machine at a load of 60 to 85, and the books held each time.

| | before | after |
|---|---|---|
| all pages are rebuilt in | 1,793; 1,232; 2,018 ms | 102; 67; 81 ms |
| a survivor's client waits at most | 1,354; 803; 1,192 ms | 943; 841; 877 ms |
| under 1% take over 25 ms again after | 5.8; 2.8; 6.8 s | not in 10; 2.0; 4.2 s |

The last row is mostly the machine: p99 was 16 to 35 ms before the fault. **It has not been run on separate machines.**

**The limit** is 0.7 s. What stands in the way is 0.58 to 0.68 s of silence, about 90 ms until the log is sealed, and 50 to 80 ms of indexing on two workers.

**Left out.**

- Inheriting whole partitions. Indexing took 60 ms of those 3.1 s. It still grows with the changed pages, by 0.3 ms for a thousand on eight cores.
- Both ways for redo to reach an heir still gain something, so none was deleted. Reading ahead serves a hub without a standby.
- The round after a failover writes 12,000 pages a second. On separate machines the log then took 16 to 34 ms, and p99 stayed at 45 to 60. With a second standby the dead log is covered, so that round could take its usual time.
