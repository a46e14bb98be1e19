# 1460. What a `setval` goes on from

## The problem

`setval` is given a number. To guard a block, Conclave must guess which of the values that the transaction has seen lies behind it. Each run kept one *sighting* for each sequence, and each fix changed which event replaces that:

| rule | what went wrong |
|---|---|
| A stored draw is forgotten. | A block whose first value was stored had no guard. |
| A default's draw begins a block too. | A load with a later `setval` got 40001, or took nine times as long. |
| A default's draw ends the block. | The block had another session's value. |
| A look replaces the draw. | The same. |
| A look is ignored after a draw. | `setval(last_value + 100)` got 40001. |

## No guess can be right

A client draws 1, another draws 2, and the first looks and sees 2. It then sends `setval('s', 100)`. That may be `first + 99` or `last_value + 98`, and the bytes are the same.
One must fail, and the other need not. So where nothing shows the origin, 40001 is the only answer that gives no value twice.

## The rule

**A call of `nextval` begins a block, and only the next call or a `setval` ends it.** Nothing else writes that state.

- The transaction's own later draws are not noted at all. At the `setval`, the tape tells how far they have followed the call without a gap, and the guard stands on the first value beyond. That also holds for a load that a later run has kept, which draws nothing.
- Under an advisory lock the session carries the block's end on in the same way. An `ALTER SEQUENCE` of its own ends it too.
- The exception is a call whose text shows its origin: `last_value`, or a sum with it, read in the same statement. `greatest(first + 99, last_value)` is not such a one, which is why "a look in the same statement" was not enough.
- A table's `max` shows an origin too. That was missed at first, and an independent test found that a migration under an advisory lock then got 40001 at every try.
  Such a call is guarded only if a call of `nextval` was its transaction's last draw, as before. Test: `a_migration_sets_a_sequence_by_its_rows_whoever_has_drawn_since_its_call`.

## What it costs

A look in one statement and a `setval` in the next still get 40001 after a `nextval`, if another has drawn since. So does a number that the client has worked out itself, and under an advisory lock that lasts until it draws again or unlocks. A hub tells the origin only its last value, so several rows that a hub inserts under a session's lock count as a gap.
A default's draw does no more work than before.
