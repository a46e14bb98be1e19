# A pipelined call began before the last had ended

**Found by** an independent test of the fast path.

**How it showed.** 97 of 100 rows that were stamped with `clock_timestamp()` were later than the next call's `now()`.

**Cause.** Each call got its chain's time, and a microsecond for each earlier one.

**Fix.** A call begins after the last reading of the clock by the one before it. One with an argument that spells `now` begins a new chain.

**Cost.** A pipeline of such calls goes one at a time.

**Tests.** `a_call_begins_after_the_last_reading_of_the_clock_in_its_chain` (session).
