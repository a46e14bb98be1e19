# Damaged marks kept every instance from starting

**Found by** an independent test of the operator's tools.

**How it showed.** The first pages' marks rotted on two of three vote disks. After a restart each instance exited with "page 0 has no sound copy", although all pages were intact.

**Cause.** The only way to trust marks was through a serving instance, which needs some of them to start.

**Fix.** `conclave instance ID --trust-damaged-marks` opens only the pages, trusts the marks and exits, so the flag cannot stay in a service's unit. The error names the marks and that command.

**Test.** `marks_can_be_trusted_although_no_instance_starts_without_them`.
