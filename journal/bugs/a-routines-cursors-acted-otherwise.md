# A routine's cursors acted otherwise

**Found by** an independent test of plain SQL.

**How it showed.** `OPEN c FOR DELETE …` deleted without a fetch. `FOR r IN c` opened a hidden cursor, so `FETCH c` failed in it, and an open `c` was read twice. `COMMIT` in a loop over a change was accepted.

**Cause.** All of these were compiled as an ordinary `FOR`.

**Fix.** The loop opens the bound cursor itself, and each way out closes it. Opening a change gets 0A000, and that `COMMIT` 55000.

**Test.** `written::routine_cursors`.

**Cost.** None.
