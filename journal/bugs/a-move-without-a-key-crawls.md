# A small move from a table without a key took a thousand times as long

**How it showed.** An audit once waited for over 180 s. An independent test under stress found the cause: with instances 3 ms apart, `WITH gone AS (DELETE …) INSERT …` of 4,000 rows took 21 s beside changes of schema, and its timeout came late.

**Cause.** It had become a draft, which looks each row up again, and a single look-up asks every member. They were read together only for declared keys. Timeouts were looked at every 2,048 rows, however long each had waited.

**Fix.** Opaque keys are read ahead too, and on a snapshot timeouts and cancel requests are looked at every 32 rows, and before each statement of a routine.

**What is left.** Each statement of a trigger or routine in a draft still asks every member. That is slow, but it can be interrupted.

**Test** (session). `reruns::a_move_is_as_quick_without_a_key_and_a_slow_one_keeps_to_its_timeout` failed before: 257 ms against 27, and no timeout.

**Cost.** A reading of the clock for each 32 rows of a long query that has a timeout.
