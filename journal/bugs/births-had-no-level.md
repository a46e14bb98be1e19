# The births of runs had no level

**Found** by reading, in a review of 0.4.1, and listed as two known issues.

**Symptoms.** 0.4.0 takes a run's birth for a growth, and so could overwrite its last sound copy in a resync ([how](a-birth-stopped-a-votes-move.md)). And the runs that a control node of 0.4.0 makes have none,
so while a site was away later programs never merged them.

**Fix.** Before level 5 a checkpoint of the catalog has no births, and a control node begins with one. While no pair is whole at such a level, each member lists the files once, and knows
all with greater ids for young (`storage/src/births.rs`).

**Cost.** Until an upgrade is final, a restart during a site's absence begins another stack of runs.

**Tests.** `golden::a_checkpoint_has_the_birth_of_a_run_or_none` and `files::a_file_without_a_birth_is_known_to_be_younger_than_an_absence`. Neither runs 0.4.0 itself.
