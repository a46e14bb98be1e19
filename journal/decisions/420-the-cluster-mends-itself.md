# The cluster mends itself

**Problem.** Three of 24 disks died 20 s apart. None mirrored another, but each had a vote, and the cluster was locked for good.

**Chosen.** The control node gives itself the orders that an operator would: a vote moves after 10 s, and copies after 10 minutes. The steps,
and what happens when they are interrupted, are those of an order. Nothing new is stored: a disk whose data has left is one that is in no pair.
It is not removed, so a host that was down for an hour needs no new ids, and takes its share back by itself.

The hard part is that an order gives a dead disk up on the operator's word, and a timer has none. The mirror may have rot or a lost write just where the absent disk is right.

| option (reasoned) | why not |
|---|---|
| Give the disk up, as an order does | Rot on one disk and a long reboot of its mirror lose data. The planted bug `TimerGivesUpLastCopy` is this option. |
| Keep the absent copy as a third | The old pair must be dissolved, or its survivor can never go offline. A disk in no pair is not resynced when it restarts, and lanes of unequal length reach into every map. |
| Let storage verify checksums while it copies | A lost write leaves a sound older page, or zeros, and every run ends in zeros. |
| **Have the owner vouch** | Chosen. Pages are compared with their marks, runs with their manifests, plain files with their checksums, and registers need two failure groups. It reads the data twice. |

What is not vouched for stays, with the rest of its lane, and other lanes go on. Rings are covered as for an order, and a recovery that cannot read a log now holds the votes too.

**Votes go back** only to a disk that has come online since they moved. Spreading them whenever that is possible would undo a layout that the operator chose, and could seat a far host.

**Room.** Copies move all or not at all, and must leave the headroom and the slack. A full group stops payments at once, and a single copy only may.
