# Slow pairs stopped all payments, and had healthy instances evicted

**Found by** an independent test of the disks of 0.6.0. The times are of real processes on a crowded machine.

| how it showed | cause | fix | afterwards |
|---|---|---|---|
| Both disks of a pair voted, and carried 30 KB/s or took 1.5 s. Nothing was paid for 14 to 40 s. | Marks and metadata went to the vote slots that the logs passed. | [They pass those too](../decisions/1450-marks-pass-suspended-vote-slots.md). | The longest gaps were 0.3, 3.0 and 0.3 s, and 1.0 s with the delay. In the second run four payments got 57P03, and the longest waited 8.3 s. |
| Both devices of a pair wrote 0.3 MB/s, and read quickly. Nothing was paid for 25 s. | No trial wrote, so each disk passed for quick every 5 s. One that left again had its suspended mirror resumed, although three others were online. | Trials write to a free slot of the doublewrite. They come after 5, 10 and then 20 s, and a failed disk that has no proof waits twice as long each time. A suspension ends only if too few vote slots would be left. | Gaps of 0.1 and 0.2 s, and none with one vote. |
| Beside a pair of 30 KB/s, a restarted instance was evicted as cut from one of its disks. | Members probe such a pair with short messages, so as not to fill its link. Those were quick, and counted against a newcomer whose first probe is long. This was read in the code. | A short probe vouches for nothing. | None in two runs of three restarts. |

0.6.0 showed the second and the third again that day. With its disks in memory, the program from before the fix did not show the second.

**Cost.** The first two fixes need level 7. A trial writes up to half a megabyte to the slow disk, and as much to a quick one. While a pair is that slow, and for 30 s after, a member whose data path alone is cut from one of its disks is not evicted for that.

**Tests** (pages). `commits_pass_a_pair_of_vote_disks_that_barely_moves` was a known issue. `commits_pass_a_pair_that_reads_quickly_and_writes_slowly` fails with the planted `TrialsOnlyRead`; the simulator has a new fault for it.
`nobody_is_evicted_for_a_pair_that_is_slow_for_all` passes without its fix too, so the simulator does not yet show that bug. `short_probes_make_nobody_a_witness_against_a_member_that_fares_worse` (cluster) holds the rule.
