# A wiped header brought back a history that was given up

**Found by** an independent test of changes of a cluster's shape. After `sites open`, the lost disks returned with their first MiB zeroed. The tables then gave XX001 for good, or 500 updates that had been given up came back.

**Cause.** A blank header does not make the rest blank. A resync keeps a register's sector that is newer than its sources, and a sealer takes a block from any copy.

**Mended.** On a disk that has come back blank, the metadata and every file of the vote disks read as zeros, and the resync zeroes them before the slot comes online. That follows from the record as it is, so it works at every level.
The disk server could have zeroed its whole device, but that takes hours on some, and would destroy a last copy whose header can yet be put back.
It costs one question for each extent of those files, and one zeroing for each that is no hole: on a raw device, the size of the logs.

**Clusters that were harmed are not mended.** That is a known issue. Two ways were built, and taken out again:

- A sector of marks that names one of the epochs which the opening skipped counted as damage. But each write to a sheet had given the foreign marks in it a true epoch, so pages stayed unreadable. In the simulator 640 and 956 pages still needed the operator's word.
- In an opened cluster, `--trust-damaged-marks` also believed the copies of a page that agreed and were behind their mark. That mended the simulated cluster, but not one that release 0.6.0 had really harmed.
  A guess at why: it left out pages that were blank, and those whose redo a recovery had stranded. The next try should rebuild those from that redo.

**Tests.** `no_log_counts_on_a_disk_whose_header_was_wiped`, `no_mark_counts_on_a_disk_whose_header_was_wiped`. The audit's `open-last-site` now wipes only the headers.
