# A move freed a copy that it could not read

**Found by** an independent test of the disks.

**How it showed.** `disks replace` met a passing read error on the only sound copy of a run's block. It exited with 0, and the table gave XX001 for good.

**Cause.** Only an absent disk's copies needed vouching for before they were freed.

**Fix.** So does one that could not be read, or reads as junk on a disk that is to leave, unless a mirror proves the block. (At first only errors counted, and no mirror did: a second test lost a block, and had one bad sector stop a replacement.) Otherwise its extent stays, `status` names the disk, and it is tried again. Copying and vouching alternate eight times, since an error may come and go between them.

**Cost.** A disk with a bad block whose mirror is damaged too leaves only once the operator has stopped it and given it up. For a disk that stays, see [the sequel](a-move-took-a-misread-for-rot.md).

**Tests.** `a_move_frees_no_copy_that_it_could_not_read_beside_a_rotten_one` (storage).
