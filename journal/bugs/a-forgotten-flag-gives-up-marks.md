# A forgotten flag gives up marks

The witness looked at the disks that `--give-up-missing-disks` names, and not at its epoch. Left in a unit file, the flag ended the wait for that disk after any later cold start.
Marks that its return would have settled were written as doubtful, and their pages gave XX001.

The word now holds only for the absence that it names. Test: `a_disk_that_was_given_up_on_an_earlier_occasion_is_waited_for`.
