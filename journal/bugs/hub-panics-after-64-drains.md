# A count that doubled with each change of hub

**How it showed.** After a table was dropped, the hub panicked with an overflow at the 65th drain.

**Cause.** The next hub heard of each tree's growth twice, in the old hub's bequest and in its first report, and added the two. A flush clears the count of
a tree that exists, but nothing clears that of one that is gone.

**Fix.** A former hub reports what it had counted apart from new growth. Both that and the bequest are merged by taking the greater (`Budget::inherit`).

**Tests.** `budget::tests::handing_over_counts_nothing_twice`.

**Cost.** What a tree grows by in the moment of a handover may go uncounted, which puts its flush off by as much. The protocol changed.
