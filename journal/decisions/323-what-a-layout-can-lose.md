# What a layout can lose

**The problem.** On two sites `init` put three of five votes into one without a word, and `status` said "All is well". The loss of that site ended the cluster.

**Refuse or warn?** The design would refuse two failure groups. But the reference shows `--disk-hosts A,B`, and existing scripts use two hosts. So `init`
warns, and `status` says "Needs attention" for as long as it lasts. It judges hosts as well as groups, since groups can be edited by hand.
A cluster on a single host stays "well", and is told that all its groups are on one host.

**Votes.** Five votes on hosts a, a, a, b, c gave a three of them. `init` now takes three votes where only that keeps a majority out of one group.

**Logs.** The default size of a log grew with the number of disks. Every vote disk now holds all logs, so it follows the size of one disk: with 24 small
disks the old rule asked for three times what a vote disk has.
