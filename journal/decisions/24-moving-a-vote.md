# Moving a vote

**Problem.** A disk that is removed may be a vote disk, and may be dead. Nodes may sleep through the change, and
hosts may keep a `cluster.toml` that names the old voters for years.

**Decision** (the protocol is that of journal 20; this is its argument, and what using it needed).

1. *One record for each epoch.* The voters of epoch *e* alone decide *e* + 1, and no ballot mixes two sets. So the
   old set decides the record that names the new one, and the two need not overlap. Five votes can become three in one step.
2. *No confirmation after an eviction.* That record takes effect only once a majority of the old set is fenced with it,
   as well as of the new. A sleeper that asks the old set meets a later epoch than it knows, which proves nothing.
   The disk is removed only in a later epoch still, and keeps that fence if its server runs on.
3. *An old `cluster.toml`* only says whom to ask first. Any disk's record leads to the next, and by 2 the voters of an old
   record refuse its ballots. A removed id is never used again: a configured address wins over the recorded one, so a host
   could otherwise take the old server for the new disk.

The alternative was to give a replacement the old disk's id and vote, as a blank return. But a blank voter counts as a
fault until an epoch names it, so a planned replacement would use up the one fault that three voters can bear.

**A gap, found by reading.** A verdict on a restarted disk is checked against the stamps that the ballot's voters have
recorded (journal 21). Between deciding a move of the votes and settling it, the last stamp may be on old voters alone,
and the ballot asks the new ones. A disk rolled back just then could pass as merely restarted. In that window a restart is
now judged only after a majority of the old voters has answered since. A unit test covers this; the model does not, as
it raises no stamps within an epoch.

**The model check** had moved three votes to one other disk, with no restart. It now also replaces one voter of three and
has the new set decide an epoch, while a disk is hidden, or while the leaving, a staying or the new voter comes back blank
or old, alone or in a restart of all. No violation in 121 million states, in ten minutes on four threads.
`make model` runs it.

Later, it was also exhausted for one vote that moves twice (0.2 million states), and for three voters that become five in a race with an eviction (3.8 million). Five voters at the start,
or two moves of three, did not end in ten minutes on a full machine. For those it takes 170,000 random paths of two moves and an eviction, on five or seven disks, while disks are hidden and
any one forgets. A quarter or more of them reach the end, and none breaks a property. That is no proof.

**Who gets the vote.** An online disk in the failure group with fewest votes. If no choice lets a majority outlast every
failure group, where one did before, five votes become three; failing that, the removal is refused. Adding disks never adds votes.
