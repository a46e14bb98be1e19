# `check` and `scrub` passed a plain file that could not be read

**Found** by an independent test of the disks, on 0.4.1.

**Symptom.** An extent was discarded on both devices. `fs read` failed, and both commands exited with 0.

**Cause.** A hole on every online copy was taken for never written, without a look at its checksums. So those were never scrubbed either.

**Fix.** A hole is passed over only if its checksums are sound and all stand for zeros, or the catalog says that none was ever written.

**Cost.** One block from each vote disk for a hole, if anything has been written within its 2 GB.

**Test.** `plain::a_check_looks_at_the_checksums_of_a_hole`.
