# A verified backup restored a state that never existed

**How it showed.** All disks were put back from a snapshot, work went on, and the next backup went to the usual directory. The database had
(970, 30), and the restore (100, 30).

**Cause.** `Base::lacking` shared a page with the last backup if the versions were equal, and versions repeat in another history.
By reading, an interrupted backup could be resumed across such a rollback too, and inherited pages beyond the new end were never compared.

**Fix.** The bytes are compared, and any difference makes the backup copy all pages anew; so do inherited pages beyond the end. A draft
notes the random id of the cluster's last cold start, without which no disks can be put back, and its pages start over if that changes.

**Test.** `backup_damage::a_backup_takes_no_page_from_a_history_that_was_given_up`, with a finished backup and with a draft.

**Cost.** A backup copies its pages again after a cold start; its runs are kept. Drafts have format 4, and an older one is begun again.
