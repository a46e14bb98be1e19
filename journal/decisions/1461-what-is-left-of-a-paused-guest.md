# 1461. What is left of a paused guest

A machine is paused, and none of its clocks counts that. [Three things](../bugs/a-paused-guest-backdated-commits.md) can then be wrong. All are still open.

## `now()` cannot be mended without a round trip for each transaction

Take two histories. In one a request arrives at once. In the other the machine stands still for 0.3 s, and the same request arrives meanwhile. Its clocks, its memory and its input are the same in both, so it computes the same `now()`,
and in one of them that is 0.3 s early. Only a message that answers one sent *after* the request can tell the two apart. The write of the log is such an exchange, but by its end the value is durable, and other transactions have read it from the pages.
So the exchange must come before the transaction runs. That is a second round trip to the disks for each payment, or for each group of them.

A disk could refuse a log block whose time is old. But it cannot tell a pause from a slow link, and a refused block can only be given up by evicting its writer. Every delay of a few milliseconds would then be an eviction.

## The feed's order is the same problem

A commit's rank is in its record, so it too is fixed before the first such exchange. Unlike `now()` it could be changed afterwards, by a second record before the acknowledgement. That needs the disks' time in each answer,
and a stream that looks ahead for such records in each tick. It is possible, and was not built.

## The restore: an attempt, and why it was taken back

If the member dies before it has told a tick of its lag, its log is all that is left. That log is the same whether it lost power just after its last commit, or was paused, committed and then died.
With only the logs, a restore that refuses the second must refuse the first.

That was built, in three lines of `Dating::date`: a commit of an evicted member that is later than the last closed tick begins a new period, up to 2 s after it.

| | without | with |
|---|---|---|
| `a_restore_is_right_or_refused_if_a_machine_stood_still_and_died` | wrong rows | passes |
| the other 64 simulations of archives and clocks | | 63 pass |
| `the_drift_of_the_raw_clocks_costs_no_moment_of_an_archive`: one commit, and a plain kill of all instances | | refused, in 2 seeds of 2, and so were the 200 idle seconds before the kill |

So every crash of a busy instance would cost the moments around it, which are those that an operator asks for, to mend a double fault that needs a hypervisor which hides its pauses. It was taken back.

**What would tell the two apart** is when the dead member's last block arrived. The vote disks could report that with the fence. A restore would then refuse only if the block came well after the time of its commits.
That changes the disks' protocol, and is lost if they restart too. It is the attempt to make next.
