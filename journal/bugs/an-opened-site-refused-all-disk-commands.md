# An opened site refused every `disks` command

**Who found it.** An independent test of changes of a cluster's shape, on 0.6.0. Release 0.5.0 has it too.

**How it showed.** After runbook 5 on three disks, the first `disks replace` ended with "3 or 5 disks must have a vote, but 2 do". So did every later command, and the cluster stayed on one vote disk.

**Cause.** Each command first brings `cluster.toml` up to date, and a file with two votes was invalid. But after the format only the epoch record says which disks vote.

**Fix.** The number of votes in the file is checked only by a format or a restore.

**Test.** `sites::the_lost_disks_of_an_opened_site_can_be_replaced`.
