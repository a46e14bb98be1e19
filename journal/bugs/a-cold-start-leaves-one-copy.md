# A cold start left a good copy of the logs unread

**How it showed.** Two of 1,000 seeds of `one_bad_disk`, at 5047794. In both, one disk was away at a cold start, and another had restarted while its mirror kept running.

- Seed 482: the cluster waited for the missing disk without end. It would have started had that mirror restarted too.
- Seed 674: the only copy of the storage metadata that stayed online was the damaged one. No instance could start, and so none could resync the good copy.

**Cause.** Such a disk was always resynced, and not read meanwhile. That left some logs with one copy.

**Fix.** If a cold start is due anyway, and would leave a log with one copy, these disks stay online, as they do when their mirrors have restarted too.
They may have lost as much as any of those, and the same replay mends that.

**Tests** (cluster). `a_cold_start_without_one_disk_does_not_wait_because_another_has_kept_running` and
`only_a_cold_start_keeps_a_restarted_disk_online_for_the_second_copy_of_a_log`. Both failed before.

**Cost.** None.
