# A backup had the payments that came after a summary, but not the summary

**How it showed.** Once, in `storm-in-backup` beside the back office at 463bb79 (P35). Nothing acknowledged was missing.

**Cause.** A draft that reads busy tables takes its place in history at a snapshot, and commits later. Readers of what it writes are kept out in between. A backup
takes the logs as they are at one instant, and was not. What it then restores is what a crash would have left: a serial history in itself, but no beginning of the one that went on.

**Fix.** While the logs stand still, the backup also reads whether a member has a hold against readers, or has announced new tables. It never takes an instant with such a *gap*.

- It waits, and goes on following the logs. Commits pause only once a first look has found no gap.
- A role can keep a gap open for as long as it likes. So after a minute one change of the catalog takes their places from all roles' drafts, and lets no new gap begin until the
  instant has been tried for (`sql/src/execute/gaps.rs`). Their tables stay held against writers. Their commits notice, and they run again.
- An administrator's work is left alone, as it may take hours. After an hour the backup fails and says why. The earlier backups stay, and the next run goes on.

**Failed attempt.** The first fix waited for a minute, and then took the instant all the same.

**Tests.** In `backup_damage.rs`: `a_backup_waits_for_large_work_that_comes_before_its_commits`, `a_backup_has_long_work…` (the known issue) and `a_backup_fails_in_the_end…`, which all fail
without the wait, and `a_role_cannot_hold_a_backup_up_for_good`. In `large_work/gaps.rs`: `a_roles_work_comes_after_the_instant_at_which_its_gap_was_closed`, which fails without the commit's check,
and `no_stream_of_a_roles_drafts_gets_past_closed_gaps`. An independent review added `a_backup_that_has_closed_gaps_holds_nobody_up_when_it_is_restored`, which found nothing.

**Cost.** A backup can end an hour later, with that hour's redo, or fail: beside one long transaction of an administrator, or several that always overlap. A role's draft of over a minute
loses a run to each backup, and gets 40001 if it has shown answers that then differ, or has lost eight. Protocol 36.
