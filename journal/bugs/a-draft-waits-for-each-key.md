# A draft waited for each key of a list

**How it showed.** In an audit on a saturated machine, `WITH batch AS (…) … DELETE … WHERE id IN (SELECT id FROM batch)` had no answer after 180 s. Its logs were not kept.
Alone that statement takes 0.04 s; beside changes of schema, which make it a draft, it took 0.8 s.

**Cause.** We found no loop without a bound: a draft has 256 runs at most, eight of them under holds, 16 rounds before it holds, and 32 defeats of a flush.
But it looked up the thousand keys one after another, and each look-up on a snapshot asks every member. At 100 ms for a round trip, as on that machine, two
runs take over 180 s. That explains the symptom, but we cannot show that it was the cause.

**Fix.** A draft reads the keys of a list 256 at a time, as it already did those of an insert. Each still counts as read only when it is used.

**Test.** `large_work::progress::a_draft_does_not_wait_for_each_key_of_a_list`, with 20 ms between the instances. It fails without the fix.

**Cost.** None. A draft still waits for each look-up of a routine's loop, and of a statement that rereads a table which the draft has changed.
