# The missed targets of failovers, in the simulator

Real machines had missed [several](stalls-of-0.4.1.md) [targets](separate-machines-0.4.md). To tell round trips and timers from processor time, the simulator's failovers were run with
machines 2 to 4 ms apart and writes of up to 2 ms. It counts no processor time. Two seeds each:

| | target | real | simulated |
|---|---|---|---|
| a busy hub falls silent, with half the disks | 1 s | 1.5 s | 0.75 s |
| a busy hub drains | 0.1 s | 0.2 s | 0.02 s |
| a hub without a standby is killed, after 4,000 long rows, on devices of 500 operations a second | 0.5 s | 1.5 to 4 s, with 170,000 pages | 0.43 s |

So no timer or needless wait was found. All three are missed once tasks wait some milliseconds for a processor, and are kept so as `failovers::known_issue_…`.
A drain's stall is then 24 times the longest such wait, from 14 to 19 ms.

A machine's power cut among tenants flat out, a site's loss beside a starved host, and the hub that was evicted under 6,144 pipelines were not repeated.

## Attempts to meet them

None was kept. The figures are the longest waits in the known issues' own seeds, in ms.

| | no standby, 500 | a silent hub, 1,000 | a drain, 100 | a drain when saturated, 250 |
|---|---|---|---|---|
| as it is | 815; 844 | 1,568; 1,767 | 151; 161 | 340 to 450 |
| at most 32 pages, or 8, are rebuilt unasked at a time | 760; 775 | | | |
| the simulator lets urgent tasks run at once | 675; 748 | 1,467; 1,612 | 116; 137 | 160 to 257 |
| and all tasks of the pages, the mesh and the roll call are urgent | 497; 513 | 947; 1,187 | 67; 73 | 109 to 148 |

So a request does not wait behind the sweep, as had been guessed. It waits for its turns at the processor.

The last row looked like a fix, but the simulator gives urgent tasks a processor for nothing. So it was run on real processes: two clusters side by side, each of four instances with one thread,
and 1,000 connections flat out at 18,000 a second. The machine was saturated. The longest stalls did not differ, in ms:

| | as it is | urgent |
|---|---|---|
| the hub drains | 111; 105; 42 | 160; 117; 41 |
| the hub is killed | 52; 148; 127 | 39; 152; 157 |

**Refusals on saturated machines.** The limits on a request were raised from 10 s to 60 in `saturated_machines_refuse_nothing_without_a_fault`. Nothing was refused then, but an update took 22.8 s.
An instance that has waited for 10 s can refuse, or can break the promise of an answer by then. Urgent tasks brought the update down to 6.1 s, in the simulator.

## Do merges within little room end?

A review could not prove that `Compaction::within` gets on. `merges_that_are_cut_down_to_little_room_still_pay_off_the_debt` now tries it. One seed of 24 exceeded the test's first
limit of 200 steps, and looked like a circle. Its trace showed every step cutting a run or merging a piece, so the limit was wrong.
