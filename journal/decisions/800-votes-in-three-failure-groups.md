# 800. Votes in three failure groups

**The problem.** With disks on two hosts, each vote disk counts as a failure group of its own, or no write could go on while a host is down. One host then has two "groups".
An independent review killed host B's disks, committed a row, put host A's disks back and started all. The cluster served without the row. On three hosts it refused to serve. `init` only warned.

**Options.**

- *Count hosts as groups there.* Nothing could be written while either host is down, so a cluster on two hosts would be less available than one on a single machine.
- *Refuse such a `cluster.toml`.* An existing cluster would not open, and could not be given its third vote.
- *Refuse wherever a cluster is made, changed or finalized.* Chosen. A disk that only votes is enough, and can lie on an instance's host.

**Where it is refused.** One function, `check_vote_groups`, is asked by `init`, `format`, `up`, `restore`, `standby create`, by `disks add`, `replace` and `remove`, and by the epoch that raises the level.
The offline upgrade ends at level 5, and so needs no check. The library's `format` has none, so the fault tests of two groups run as before: such clusters are still served.
What the cluster mends by itself is never refused, but no move takes the votes from three groups to two. Before, five votes that lay 3, 1 and 1 could.

**A wrong guess.** That any disk on a third host would take a vote. Only one without data did, and only within a site. Now any does (`in_three_groups`).

**What could not be deleted.** The rule that each disk counts as a group, and the sealer's care when two hosts become three. An existing cluster lives by the first, and passes through the second when it takes the upgrade step.
A site that is opened alone may also have under three groups, at any level. So the known issue of a writer and a vote disk that die at that very step stays.
