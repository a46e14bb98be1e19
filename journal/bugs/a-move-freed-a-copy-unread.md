# A move freed a copy that it could not read

**Found by** an independent test of the disks.

**How it showed.** `disks replace` met a passing read error on the only sound copy of a run's block. It exited with 0, and the table gave XX001 for good.

**Cause.** Only an absent disk's copies needed vouching for before they were freed.

**Fix.** So does one that could not be read. Otherwise its extent stays, `status` names the disk, and it is tried again. Copying and vouching alternate eight times, since an error may come and go between them.

**Cost.** A disk with an unreadable block whose mirror is damaged too leaves only once the operator has stopped it and given it up. A read that gives wrong bytes once, with no error, is still taken for rot.

**Tests.** `a_move_frees_no_copy_that_it_could_not_read_beside_a_rotten_one` (storage).
