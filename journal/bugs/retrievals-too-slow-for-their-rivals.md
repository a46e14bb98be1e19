# Retrievals that never published

**How it showed.** In seed 13 of `every_fault_strikes_at_every_step`, none of 15 retrievals was published in 170 s. No answer was wrong, but the backlog's tombstones stayed.

**Cause.** Each cut its runs into many remnants, from 2 KiB up, and for each in turn made a file and raised the disks' stamp. On that busy catalog it took 9 s and more. Some flush or merge of the tree always came first.

**Mend.** No remnant is made smaller than an extent on purpose, and all share one stamp. The same first retrieval now takes 4.8 s, later ones 0.4 to 2.4, and six of seven are published.

**Not built.** Keeping the remnants for another attempt. A retrieval still loses to any rival. But its home does not flush the tree meanwhile, and without flushes merges come to an end.
