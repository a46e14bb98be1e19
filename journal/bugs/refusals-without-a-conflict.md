# 40001 without a conflict

**Found by** a review of `REPEATABLE READ`, and for cursors by independent tests of this release's fixes. Each test was seen to fail.

| how it showed | cause | fix | test |
|---|---|---|---|
| `REPEATABLE READ`, or a writer's cursor, failed when any instance died. | Its snapshot needs every member's before-images. | [The dead member's log](../decisions/720-asking-a-dead-members-log.md) says of which rows it had any. | `refusals::a_repeatable_read_outlasts_another_instances_death`, `cursors::a_cursor_outlasts_the_death_of_an_instance_that_has_changed_none_of_its_rows` |
| `REPEATABLE READ` failed when a scan passed a changed row, or read other columns of it. | Whole ranges were compared with the anchor. | After such a difference it runs once more, and each scan puts both versions to its own conditions and columns. What is read is validated as before. | `refusals::a_repeatable_read_is_failed_by_just_the_changes_that_its_statement_would_show` |
| A cursor with a volatile condition failed for a column that it did not read. | It had no twin, since that would repeat the calls. | The twin is given their results, if its arguments are the same (`replay::calls`). | `cursors::a_twin_repeats_no_volatile_call_and_notices_other_arguments` |

**Cost.** A true conflict in `REPEATABLE READ` is reported after one more run. In that run and after it each read asks every member, and nothing is lowered. Such a cursor keeps up to 16 MiB of results, and beyond that compares whole rows again.

**Limits,** which the manual has. A scan judges only by its own plain conditions, and not rows with long values. The old value of a row that a dead instance has changed is gone.

**Left.** An independent test found that a transaction which reads a snapshot of its own is still lost with any instance. Asking the log there would delay every report in a failover, and [is not in this release](../decisions/721-attempts-on-refusals.md).
