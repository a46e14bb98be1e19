# A log was sealed from one copy that had gone back

**How it showed.** Everything stopped, and one disk came back as it was a moment earlier. The cold start kept two or three copies of each log, as it must. The other
copies then failed before the logs were sealed, and the last commits were gone with no error. The old disk could even lack the start of the log.

**Cause.** After the cold start the old disk counted as one that had kept running, so its mirror could be given up.

**Fix.** When a disk leaves and some log may be left with one copy, the epoch record notes the last cold start with restarted disks that it stayed online through.
A ring's directory says when it was last written, and after a cold start that is done only once its old log is sealed. While a disk is away whose note is later than that,
the ring is not touched. The note outlasts further cold starts. A seal during which any disk changed its state is done again. `--give-up-missing-disks` overrides the wait.

**Not chosen.** Keeping the disk in the group until the logs are sealed would need an epoch to say that they are, and the cluster service would have to know of logs.

**Tests** (redo, `cold_starts`). `no_log_is_sealed_from_one_copy_that_may_have_gone_back` failed before, with two copies and with three. Two more show the
operator's way on, and that nothing waits while two copies are left, or once the logs are sealed.

**Cost.** The epoch record has format 6. Each ring's directory is written once more at a cold start. If disks of two failure groups (of one, if there are only two) fail in
the moment before the sealing, the cluster serves only once the last of them has caught up, or on the operator's word.
