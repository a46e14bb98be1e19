# Long calls on one row fought

**Found by** an independent record of clients. 300 calls each updated one row and then worked for a few milliseconds. One after another they took 1 s. Together 160 had no answer after 10 s, and 18 got 40001.

**Cause.** A hub declines a long call, so all ran at once at their origins, and each commit spoilt every other run.

**Fix.** A whole transaction that was too long for a hub enters [a lane](../decisions/373-a-lane-for-wide-transactions.md) at its first conflict, and heeds cancels and timeouts there.
At first that was the lane of wide transactions. An independent test of the fix found batches on other tables waiting 3 s in it, and the next found long calls on other tables doing so. Long ones now have a lane for each tree. In the simulator 60 calls lose 58 runs, where they lost 560.

**Open.** Nobody waits in a lane for over 3 s, so a longer queue fights again. And a call whose work is a long scan becomes a draft. Two attempts had those wait in the lane before their snapshots. With that after each long run, 60 calls lost 1,500 runs; after every lost run, 720 to 920.
The log of the first shows 1,257 waits for a held table, each of which leaves the lane. Both were undone.

**Tests.** `long_calls_on_one_row_run_one_at_a_time`, which failed before, and `known_issue_calls_with_long_scans_on_one_row_run_one_at_a_time`.
