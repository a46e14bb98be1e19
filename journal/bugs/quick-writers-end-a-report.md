# Quick writers ended a report

**How it showed.** In the audit, reports of 2 s got 72000 beside large loads and a rolling restart, with gigabytes free on the disks (P55).

**Cause.** Before-images are spilled from half of `snapshot_memory` on. If commits filled the other half before that spill had ended, the oldest
snapshot was given up. Only a draft's second run could make writers wait instead, and even that was given up after a wait of one second.

**Fix.** The distinction is gone: a commit that finds no room waits for the spill, whoever has the snapshot. One is given up only if the spills have
used up their share of the disks, if the last spill has failed, or if one commit has waited for 3 s in all. So no commit gets an error on a report's account.

**Test.** `snapshots::writers_that_outrun_the_spills_wait_for_them` in `conclave-transaction`. It replaces a test that demanded the old loss of the
snapshot under the same load, and so is known to fail without the fix.

**Cost.** Payments are slowed to the pace of the spills while a report is open and they replace rows faster than the disks take them. A spill that
a failure blocks can hold them for 3 s once the memory is full; the report then still gets 72000. The message that prepares a snapshot has lost a field.
