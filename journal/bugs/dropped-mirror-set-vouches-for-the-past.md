# A dropped mirror set vouched for an old vote disk

**How it showed.** An independent review of [the wait for missing disks](old-vote-disk-loses-commits.md) built it in the simulator. A pair of disks
died just as its removal ended, and the cluster went on without it. After a stop of everything one vote disk came back as an old copy, and
another was late. The cluster did not wait, and served the past, in 6 seeds of 6.

**Cause.** `may_hide_an_epoch` takes a mirror set whose disks are all there for proof that no later epoch was settled, as each is fenced on a disk
of every set. But an epoch that drops the set was not: both disks could be taken offline before either had heard of it.

**Fix.** The record keeps the dropped sets (`former_mirror_sets`), as it keeps the former vote disks, and no epoch is fenced until a disk
of each has acknowledged. After that the set knows that it is none.

**Not chosen.** Announcing the drop in an epoch of its own. A pair that died during that one would stop the cluster for good.

**Tests.** `histories::a_dropped_mirror_set_never_vouches_for_the_past`, and for the way out
`either_disk_of_a_dropped_mirror_set_lets_the_cluster_go_on_even_if_it_is_blank`.

**Cost.** If every disk of a set dies in the moment in which it is dropped, the cluster waits until one of their servers runs again; a blank
device will do. A moment earlier it would have waited for the contents too. The field is part of format 5 of the epoch record.
