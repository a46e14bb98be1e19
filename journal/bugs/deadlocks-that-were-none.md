# Deadlocks that were none, and a duplicate that was going

## Large `COPY`s into one table got 40P01

**How it showed.** `loads::loads_that_queue_for_one_table…` failed in 6 of 100 seeds.

**Cause.** A load takes its table's lock before it draws serial keys, and may then find that another holds the table. That one's commit waits for the lock. The waiter lets go and runs again,
but only once between two answers, lest a real deadlock spin. One that met a second holder in the same way had used that up.

**Wrong guess.** The first diagnosis blamed a race in the choice between a patch and a new tree. That only makes the cycle, which is meant to be harmless.

**Fix.** A waiter may let go once for each hold that it waits for.

## A cycle through a session's own past

**Cause.** A session may have left a pass at a hub. Until its release arrives, a master sees a cycle, and turns the session's next run away. Each try used up an attempt, so a slow release gave 40001,
or 40P01 at once if the run had nothing to let go of.

**Fix.** A transaction at its origin whose session needs no lock cannot be part of a real deadlock. It asks again with growing pauses, under the limits of any wait for a lock, and then runs again once.

**Left.** One that runs on a hub, or has read or locked while open, only rests between its attempts.

**Test.** `lock_faults::a_cycle_through_what_a_session_has_left_behind_is_waited_out`.

## 23505 for a key that was being removed

**Cause.** A load that writes its table anew finds duplicates by sorting, and noted no lock for them.

**Fix.** If the table has the key, it is an obstacle as for any insert: the error waits for whoever removes it, and the load runs again if it is gone.

**Test.** `loads::a_load_waits_for_whoever_is_removing_its_duplicate`.
