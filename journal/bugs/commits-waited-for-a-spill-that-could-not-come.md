# An idle report stalled a purge on full disks

**Who found it.** An independent test of 0.6.0 with a long history.

**How it showed.** On nearly full disks, beside an idle report, each batch of a purge took 4.3 s in place of 0.015 s.

**Cause.** Large commits make way for a spill while half of the memory for before-images is taken. That flag heeded the quota of spills, but not whether the last spill had failed. An heir's wait for room heeded neither.

**The rule.** Wait only for what can come.

**Fix.** `ImageBudget::spill_can_help` is the one test, for large commits, for heirs, and for giving snapshots up.

**Test.** `full_disks::an_idle_report_holds_up_no_purge_while_spills_fail`.
