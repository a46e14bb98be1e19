# A cold start on three hosts waits for one disk

**How it showed.** Seed 8201850 of `one_bad_disk`, at 21d0603c and also at f736084a: "one bad disk stops the cluster". Six disks lay on three hosts, and every machine was
killed. Before the cold start, disk 4 came back with another cluster's contents, and so counted as missing. No ballot was ever begun.

**Cause.** This is the [recorded cost](old-vote-disk-loses-commits.md) of invariant 10 of `cluster`. Disk 4 and the two voters of another host are a majority, and have a disk of every
mirror set. If that host's disks were old copies, only disk 4 would know of a later epoch. The five that answer look the same in both cases, so `may_hide_an_epoch` waits.

**Open.** Nothing is lost, `status` names the disk, and `--give-up-missing-disks` goes on. No remedy was tried: going on would bring back the silent loss of commits.
The oracle excuses this wait only with three vote disks. It was left as it is, so a long sweep can meet the wait again. Later commits have given this seed another history.

**Test.** `disk_waits::known_issue_a_cold_start_on_three_hosts_goes_on_without_any_one_disk`.
