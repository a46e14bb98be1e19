# The missed targets of failovers, in the simulator

Real machines had missed [several](stalls-of-0.4.1.md) [targets](separate-machines-0.4.md). To tell round trips and timers from processor time, the simulator's failovers were run with
machines 2 to 4 ms apart and writes of up to 2 ms. It counts no processor time. Two seeds each:

| | target | real | simulated |
|---|---|---|---|
| a busy hub falls silent, with half the disks | 1 s | 1.5 s | 0.75 s |
| a busy hub drains | 0.1 s | 0.2 s | 0.02 s |
| a hub without a standby is killed, after 4,000 long rows, on devices of 500 operations a second | 0.5 s | 1.5 to 4 s, with 170,000 pages | 0.43 s |

So no timer or needless wait was found. All three are missed once tasks wait some milliseconds for a processor, and are kept so as `failovers::known_issue_…`.
A drain's stall is then 24 times the longest such wait, from 14 to 19 ms. Shortening these is work on speed, and none was tried.

A machine's power cut among tenants flat out, a site's loss beside a starved host, and the hub that was evicted under 6,144 pipelines were not repeated.

## Do merges within little room end?

A review could not prove that `Compaction::within` gets on. `merges_that_are_cut_down_to_little_room_still_pay_off_the_debt` now tries it. One seed of 24 exceeded the test's first
limit of 200 steps, and looked like a circle. Its trace showed every step cutting a run or merging a piece, so the limit was wrong.
