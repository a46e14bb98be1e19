# A machine whose clocks had all stood still dated its commits too early

**Who found it.** An independent test of what 0.6.0 assumes about its surroundings. Release 0.5.0 has it too.

**How it showed.** An instance was paused for 0.4 s as a hypervisor may do it, so that no clock counted the pause. A restore to a moment within the pause had a commit that began later, in 4 runs of 4.
The feed swapped 15 pairs of 15, and `now()` was early by the length of the pause.

**Cause.** A suspend was noticed only by the time of day running on while the monotonic clock stood still.

**The rule.** A machine cannot learn from its own clocks that it was stopped. Only another's word tells.

**Fix, for restores.** A member notes when a reading from another puts its steady time forwards by over 10 ms, and tells each tick. The stream treats that as a step of the clocks: the moments since the last closed tick belong to no period, and a restore refuses them.
That takes level 7.

**Test.** `wrong_clocks::a_restore_to_a_moment_at_which_a_machine_stood_still_is_right_or_refused`. The simulator has the fault as `Process::freeze_for`.

**Still open.** The feed's order and `now()`, for the transactions between the pause's end and the first reading. A restore is also wrong if that member dies before the next tick, as an independent test of the fix showed in 4 runs of 8.
Refusing the moments before every death would mend that, but those are the moments that operators want most.
`known_issue_unrelated_commits_keep_their_order_after_all_of_a_machines_clocks_stood_still` shows the first. No fix has been built. The one in sight has the vote disks put their time into the answer to each write of a log and each check of membership:

- A reader whose check shows it to be behind would run again, with a new `now()`.
- A commit is durable by then. Its member would have to log a record that dates it anew before acknowledging it, and the stream would have to look for such records within each tick. Its `now()` cannot be mended.
- Asking the disks before each transaction mends both, and costs every payment a round trip.

A later attempt, and what no fix can do, are in [1461](../decisions/1461-what-is-left-of-a-paused-guest.md).
