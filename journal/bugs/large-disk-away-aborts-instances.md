# A large disk that was away aborted instances

**How it showed.** Once about 10 TB of an absent disk had been written, the next epoch aborted a member.

**Cause.** Its list of what the disk lacks had no bound, and outgrew the largest message of the mesh.

**Fix.** Beyond 250,000 extents the list turns into "anywhere".

**Test.** `the_changes_to_a_disk_of_any_size_fit_in_a_message`.

**Cost.** A disk that has missed writes to more than about 1 TB of its extents is compared in full.

**The catalog** had a like limit: an independent review put the maps of 12 TB of runs at 11.6 of 16 MiB. It may now have 30 MiB, which still fits one message.
`the_maps_of_24_terabytes_of_runs_fit_in_the_catalog` churns the real allocator, and comes to 8.5 MiB; the review's harsher model would come to 23.
Large disk groups set aside 240 MiB for metadata instead of 128.
