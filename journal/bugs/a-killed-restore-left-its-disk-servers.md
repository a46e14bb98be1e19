# A killed restore left its disk servers running

**How it showed.** A script started the disk servers, ran `restore` at once, killed it, and could not remove the directory.

**Cause.** `restore` and `upgrade` start the servers that do not answer. They took the place of those that were still starting, and only a `Drop` ended them.

**Fix.** A borrowed server asks the kernel to kill it with its parent. A silent server gets a second before one is borrowed.

**Test.** `a_command_that_is_killed_leaves_none_of_its_disk_servers`.

**Cost.** A second, when servers are borrowed. One that takes longer than that to start can still lose its place, and exits with an error.
