# The next hub, and instances that join together

**Problem.** The hub's death must cost at most 0.5 s, and so must the next hub's 10 s later. On four instances of a busy machine at
25,000 a second, the first cost 0.28 s and the second 1.47 s. The new hub waited 3 s to name a standby, which needed over 7 s for
100,000 pages; and even a ready one would have had to read the first dead log, which stays until a checkpoint has ended.

| option (reasoned) | why not |
|---|---|
| Hurry that checkpoint, and the copying | Both go through the new hub's link just as it works off its backlog. On separate machines the copying alone took 35 to 105 s. |
| Open the pages with standby copies first, and the rest later | It helps p99, and not the longest wait. |
| **A second standby, which keeps its copies for the next hub** | Chosen. Nothing has to move after a death. |

It absorbs the end of the dead log, and follows the new hub with the copies that it has. They stand for both logs, and none is
trusted in place of the disk's until the new hub has changed it. One trap was found by reasoning: an image used to clear a copy's
pending entries, which is right within one log, but the new hub's log may begin with images older than entries of the dead one.

**What it costs.** A standby takes about 7 µs of processor time for each transfer, where the hub takes 46, and reads the log once
more. So on one machine, where that comes out of the payments, no second is named above 70,000 a second.

**Joining.** One instance's return stalled nobody for 50 ms, but two together took 189 ms: the second cancelled the generation in
which the first was told that its lock partitions were sound, and every log was read to find that out. A newcomer now waits, for
at most 2 s, while any member is still opening. The same keeps a straggler from restarting the recovery of a cold start.

**A pause** still costs the 2 s of its detection. A pause of 1.7 s must evict nobody, and nothing tells the two apart sooner.

## Measured

`scripts/stalls.py target/release/conclave`: 8 instances, 24 disks, 3,000 connections and 40,000 a second, on a quiet 32-core machine.

The longest wait of any payment, in milliseconds, in three runs at debe51f and in one before the change to joining:

| | bound | before | run 1 | run 2 | run 3 |
|---|---|---|---|---|---|
| no fault | | 28 | 33 | 14 | 20 |
| the hub is killed | 500 | 181 | 230 | 187 | 209 |
| the next one, 10 s later | 500 | 221 | 225 | 211 | 184 |
| both rejoin together | 100 | **189** | 31 | 57 | 65 |
| all eight are restarted in turn | 250 | 48 | 98 | 63 | 75 |
| every process is killed, and started 0.5 s later | 5,000 | 2,736 | 3,506 | 4,112 | 2,818 |

After each failure but the last, p99 was over 25 ms for at most 1 s. Of a kill's 0.2 s, 60 to 110 ms pass before the dying process's
sockets have closed, 6 go to the ballot and the fence, and about 60 to sealing its log and opening its pages.

**Not measured:** separate machines; the old code on this quiet machine, so the gain of the second standby rests on the one run
at the top; and its cost at the highest rate. The script does not verify the books. Killing processes is not a loss of power.
