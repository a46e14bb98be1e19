# Small faults of a promotion

| found by | what happened | mended |
|---|---|---|
| the simulator | A write got 25006 just after `promote` had returned. | It waits until each member has seen the epoch. |
| an independent test of the standby | If the command's output was lost, nothing told the time from which to send again. | The bookmark is stored first, and a repeated order is answered from it. |
| the same | A demoted cluster whose promotion was cut short claimed "every commit up to 1970". | The command and `status` know that empty bookmark. |

**Cost.** One round of calls, or the eviction of a member that is silent.

**Test.** `every_member_takes_writes_once_a_promotion_has_returned_and_a_second_tells_the_same_time`, for the first two.
