# An advisory lock costs a report its snapshot (open)

**Found by** an independent record of clients. It is in 0.4.1 too.

**How it shows.** A `READ ONLY` block that names no level takes an advisory lock after its first query, and gets 40001 if a row that it has read has changed.

**Cause.** It takes a new snapshot, so as to see what the lock's last holder has committed (`catch_up_with_last_holder`), and its earlier answers then differ.

**No fix was tried.** Keeping the snapshot would show old rows under the lock in silence, unless the lock's master knew when it was last released.

**Test.** `known_issue_a_report_keeps_its_snapshot_under_an_advisory_lock`.
