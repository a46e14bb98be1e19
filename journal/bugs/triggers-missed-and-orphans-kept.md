# Triggers were missed, and one could leave an orphan

**How it showed.** Three seeds of the [random changes](../checks/check-of-queries.md), and statements written by hand after them.

| what happened | cause | fix |
|---|---|---|
| A `BEFORE` trigger that called a cascade off left an orphan under a valid foreign key. | The cascade was taken to have worked. | The old key is checked again, when the constraint is due: 23503. |
| A trigger on `UPDATE OF` a generated column did not fire in a cascade, nor beside a `BEFORE` trigger. | Only a statement's own assignments counted. | `Changer::is_assigned` |
| A `BEFORE UPDATE` trigger found a stale value in a generated column of `NEW`. | It was copied from the old row. | It is null, as for an insert, and no `WHEN` may read it. |
| `SET CONSTRAINTS` changed namesakes in every schema, and forgot one that was renamed. So deferred triggers fired early or late. | Modes were kept by bare name. | They are kept by identifier, and names go by the search path. |
| The rows that `OFFSET` skips did not call their volatile functions. | The select list came after the limit. | Those functions come before it. |
| A `DEFAULT NULL` overruled the default of a domain that its column was given later. | PostgreSQL never keeps such a default. | It goes at that change of type. |
| A copy of a busy table got 40001 if it was given a comment. | A comment counted as something that others may act on. | Not if its object is new. |

**Tests.** `written::a_trigger_that_calls_a_cascade_off_leaves_no_orphan`, `written::watched_columns`, the end of `evaluated_once.sql`, and
`identities::a_copy_of_a_busy_table_may_have_a_comment`. Each fails without its fix.

**Cost.** PostgreSQL commits such an orphan, so a schema that turns a cascade into a soft delete that way now gets an error.

**Changed test.** `only_the_modes_that_count_are_kept` has identifiers where it had names.

**Left open.**
- A copy of a busy table that also replaces a view or a routine gets 40001. Holding the table for its next run would mend that, but
  would stop payments for as long as a report takes, unasked. `LOCK` asks for it.
- A `name` has the collation "C" in PostgreSQL. Here a cast to `text` leaves no trace in a plan, so every type would have to carry a collation.
