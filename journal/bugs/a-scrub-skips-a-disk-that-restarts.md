# A scrub left rot on a disk that had been away for a moment

**How it showed.** In the audit's `storm-in-scrub`, a rotten disk restarted during a pass and was away for under a second. `conclave scrub` then ended with 0 and "0 beyond repair",
all disks were online, and `check` found damaged copies. P45 promises that a scrub reads every copy, and goes on after any restart.

**Cause.** A pass does not wait for a disk, since one may be gone for good. It noted `missed_copies`, and the command only printed that. It also looked at the disks only after each step.

**Fix.** If its pass has missed copies and all disks are online by the end, the command orders another, up to three in all. The disks are also looked at before each step.
While a disk is still away the command says so and ends with 0, as `check` does. A background pass is not repeated: the next one reads those copies.

**Test.** `a_scrub_that_missed_a_disk_reads_it_when_it_is_back` in `crates/conclave/tests/settlement.rs`. It failed without the fix.

An independent review found that the command then told only of its last pass's repairs. It adds them up (`a_scrub_that_is_repeated_tells_of_all_its_repairs`).

The audit then saw the same once more, at 37d0db8, with five copies in one extent. A disk had left and returned within one step, which a look before and after cannot see.
A step now asks whether any disk has changed its state since the epoch in which it began. `a_pass_knows_of_a_disk_that_left_and_returned_within_one_step` failed without that.
It shows the pass's ignorance, but not the rot that was left: in the simulator the disk's resync always mended it.

**Cost.** A scrub during which a disk restarts takes twice as long.
