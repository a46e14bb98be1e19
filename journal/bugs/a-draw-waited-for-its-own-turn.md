# A draw waited for the turn of its own transaction

**How it showed.** Two clients of one instance ran `setval(s, nextval(s) + n)`, and every request of the other instances stalled for 4.5 s with no fault (P30, P70).
Since [starving blocks hold their sequence](a-block-starved-beside-draws.md) it took reservers that also read many rows; payments then waited 1 s at a time.

**Cause.** A transaction that keeps losing takes a turn on the leaves that it has read, here the sequence's too. Its next draw is committed by another, younger transaction,
which sat out that turn: 1 s. All the while it kept its leaves, among them the catalog's, from other instances. So did any commit that waited for a turn.

**Fix.** Before a run draws from a sequence or asks for its `last_value`, it takes that tree out of its turn, and lets go of its pages (`Transaction::make_way_in`). A commit that waits for a turn
lets go of its pages too. No invariant rests on turns.

**Test.** `a_draw_does_not_wait_for_the_turn_of_its_own_transaction`, which was seen to fail without the first part; the second has no test of its own.
On three real instances the longest payment beside two such reservers fell from 1.04 s to 0.05 s.

**Cost.** Such a run no longer keeps other instances' writers off its rows, so it may need more runs.
