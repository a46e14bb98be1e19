# A command that was under way kept a retired key

**How it showed.** The cluster key was changed (`add-key`, `retire-key`) during a backup and a `disks remove`, and then the instances were restarted, as
[security.md](../../docs/security.md#changing-them) advises after a leak. The backup failed after two minutes with "no instance is serving", and `disks remove` said so for ever.
Nothing was lost, but P38 and P67 were broken. A backup of 12 TB lasts for half a day.

**Cause.** Servers read `secrets/` again each second, and commands only once. Open connections hid that until one had to be made anew.

**Fix.** Every command that may connect again follows the directory as the servers do (`secrets::load_and_follow`): `backup`, `restore`, `disks`, `instances`, `scrub`, `top` and `up`.

**Test.** `commands_that_are_under_way_outlive_a_change_of_the_cluster_key` in `crates/conclave/tests/backup.rs`. It failed without the fix.

**Cost.** Those commands read a few small files each second.
