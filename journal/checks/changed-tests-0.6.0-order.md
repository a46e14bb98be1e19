# Changed tests of the feed's order

All of these tests are new in 0.6.0. No older one was changed.

| test | change | why it is as strict |
|---|---|---|
| `large_work_comes_in_its_serial_order_whatever_fails` | It no longer demands two rare probes, which its seeds reached only by luck. | Its workload, faults, seeds and checks are the same. Each probe now has a test that forces it: `two_totals_come_before_one_payment_that_neither_has_seen`, and `large_work_follows_a_commit_that_it_has_read_although_that_was_logged_late`, which also catches `DraftOvertakesItsCut`. |
| `serial/workload.sql` | The index that comes and goes is on another table than the cursors. | `CREATE INDEX` beside the transaction's own cursor is 55006, in PostgreSQL too, and the test took that for an unexpected error. |

## An independent reading

Both are as strict. The random test keeps its workload, faults, seeds and checks, and each probe that it no longer demands is demanded by a test that forces it.
The index still comes and goes beside writers, and the 55006 was PostgreSQL's answer too.
