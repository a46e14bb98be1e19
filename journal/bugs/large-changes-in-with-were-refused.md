# Large changes in `WITH` were refused

| how it showed | cause | fix | test |
|---|---|---|---|
| A large move within one table got 54000 | No patch was made of a table that the statement used twice, since a patch does not check that its rows are as they were found | Only another update, delete or upsert of the table can change those rows, so only that rules it out (`may_lose_its_rows`). Readers see the statement's start, beneath any patch | `a_large_move_within_one_table_is_made_in_bulk` |
| So did a move that calls a routine which draws from a sequence | A draw in a routine forced the parts to take turns, though one in the statement did not | Both count alike: the parts take turns until the transaction proves too large | `a_large_move_may_call_a_routine_that_draws_from_a_sequence` |
| 23503 where PostgreSQL cascades | A patch's foreign keys were checked before all cascades and triggers | The check takes its turn among them, and after any of them reads the rows as they then are | `a_cascade_finds_the_rows_of_a_large_change_in_with` |
| A query of a sequence saw the draws of later rows | It did not count as asking for the sequence's value | It does, as `currval` does | `a_sequence_that_is_read_beside_a_change_in_with_moves_row_by_row` |

The first, third and fourth were known issues, whose tests failed. Moves of 150,000 rows with long values, savepoints and foreign keys gave PostgreSQL's tables.

**No defect: the order under a join, or in large work.** A change in `WITH` is then complete before it is read, which shows in which row gets which value of a sequence,
and in when a key is free. PostgreSQL's manual (7.8.4) calls that order unpredictable, and its merge join has ours:
`postgresql_too_may_complete_a_change_in_with_before_a_join_reads_it` replaces the test that expected the other.

The fourth test uses a sequence of its own transaction. Its earlier form also met [a `last_value` that was ahead of the last draw](last-value-was-ahead.md).

**Cost.** A statement that reads a sequence and draws from it goes row by row, within the limits of an ordinary transaction.

**Left.** Those, and two parts that update or delete in one table, still get 54000 when large. Taking turns in bulk would need patches that can be read while they are built.

**Tried, and not kept.** A statement that asks for `currval` was let run in bulk once it had proved too large, as one that only draws is. A move of 400,000 rows then went through on a real instance,
but `max(currval('u_id_seq') - id)` over its returned rows was 399,999, where row by row it is 0. The refusal is better than that. Keeping the session's draws with each returned row was not tried.
[Two parts that change one table](../decisions/721-attempts-on-refusals.md) went wrong in bulk too.
