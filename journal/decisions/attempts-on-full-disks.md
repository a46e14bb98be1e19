# Three attempts on full disks, which failed

Each of three known issues was given the least change that might mend it, and that was run in the simulator on three disks of 32 MiB. None was kept. Each takes
space that something else was promised, to turn a 53100 that has a way round into a success.

| known issue | what was built | what happened |
|---|---|---|
| `a_new_instance_can_empty_full_disks` | A new log may take the headroom. | The test still failed, as a group without runs keeps none. |
| | The same, and every group keeps headroom. | The test passed. But a log stays for good. One of 2 MiB took 7 of the 11 MiB of headroom. When all rows had then been deleted, 4,468 fitted where 10,048 had; without that log, 12,028 did. The other seed was alike. |
| | It may take only the first quarter, as deletes do. | That log did not fit. |
| `a_delete_beyond_the_cache_works_on_full_disks` | After a 53100 the table is written anew, with its old keys and its remaining rows sorted straight into leaves. | The test still failed: there are no free pages. |
| | The same, with pages from the reserve. | It still failed, with the test's reserve of 12 pages, and so did a delete of half the rows. Worse, `TRUNCATE` then got 53100, beside inserts through another instance. Without the change it worked. |
| `the_space_of_emptied_pages_takes_a_bulk_load` | After a 53100 the load runs again, straight into leaves. | The test passed, but only with rows that come in order. And a load that fits nowhere grew the file of pages until it had all the disks: 0.1 MiB were free after its refusal, against 91 MiB. |

A `DELETE` has no undo, so it must write either its tombstones or the rows that stay before it frees anything. No fixed reserve is enough for every size.

**Not tried:** shrinking the file of pages, which would take moving pages that are in use; and a pool that gives a load only freed pages.
