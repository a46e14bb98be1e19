# Savepoints limited the number of batches

**How it showed.** A transaction with a savepoint, or an `EXCEPTION` block, before each large statement got 54000 once statements times trees passed 1,024.

**Cause.** Each statement lays a patch over each tree, and reads must consider every layer, so their number is bounded. Patches were merged only if no
savepoint lay between them, since a rollback could not have parted them again.

**Fix.** They are merged regardless. If a savepoint lies between them, the merged patch keeps them as its parts, which only a rollback or a read as of that
savepoint looks at. A rollback takes it apart as far as needed. Inserts that were rolled back counted too, since their keys must stay free: beyond 64 of
them, their whole ranges count as read instead.

**Tests.** In `large_work::progress`: `savepoints_that_stay_do_not_limit_the_number_of_batches`, which was the known issue's;
`patches_that_were_merged_across_savepoints_come_apart_again`; `a_draft_rests_on_the_keys_of_any_number_of_undone_batches`.

**Cost.** Such a transaction keeps one more copy of its rows on the disks for each level of merging, until it ends. Every patch is a file, and the disk
group can list only so many, so a bound remains: 32,768 patches, which take 128 GiB or more.
