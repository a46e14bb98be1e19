# A scrub passed over a failing device, and did not say so

**How it showed.** By reading, and then in the simulator. A device gives no block at all when a pass is nearly over. The pass ended without `missed_copies`, so `conclave scrub` reported that every copy was sound (P45).

**Cause.** A read of all copies leaves such a one out at once, and asks the cluster to distrust its disk. The scrub looked only at the view, which had yet to change.
`check` looked only at the view in which it began, so it did not name a disk that left later either.

**Fix.** Storage counts the copies that it passes over, and `disks_left_out_since` answers from that and from the view, for the scrub and for `check`. The member that checks a log says whether it had all copies.
An independent review found that `check` did not listen to that, and so missed a copy of another instance's log. That instance now names the disks.

**Test.** `a_pass_knows_of_a_copy_that_a_failing_device_did_not_give` (instance, `scrub`), which failed without the fix. So did `the_check_of_a_log_tells_another_instance_of_such_a_copy`
and `a_check_names_the_disk_of_such_a_copy_whichever_instance_passed_it_over`.

**Cost.** A flag and those disks in the answer to the check of a log (protocol 36).
