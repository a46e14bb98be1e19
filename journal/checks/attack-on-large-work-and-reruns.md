# An attack on the fixes for large work and for sessions

An independent review read them, and wrote a test where it suspected something.

## What gave way

- [A count outlived its hold](../bugs/a-count-outlives-its-hold.md), which is a wrong answer.
- [A block under a row's lock](../bugs/a-block-under-the-lock-of-a-row.md) held values that had been given.
- [Reruns without end](../bugs/reruns-without-end.md), and a rolled-back `LOCK` that ended in 40001.
- [Rounds that only grow](../bugs/rounds-that-only-grow.md).

## What held, by reading

- Merged patches: the bounds of savepoints against their parts, rollbacks into a part, and over 64 undone claims.
- Waves of keys: keys that are too long, and descending ones. Late rows whose filler calls a routine, which hold their table.
- The marks of a fresh tree beside a flush; the wait for a spill, and its end; the news of dropped trees, which cannot echo for ever.
- A pending `setval`: timeouts, savepoints, rollbacks, hubs, and transactions that cannot run again. Signals and unlocks in lost runs; reports that meet a bar; yielded rows.

## The randomized checks again

On f8c99c9, which lacks the four fixes above, with the thresholds divided by 64 or 256, at a load of 50 to 100 on 32 cores. No error was excused, and none of the earlier 57P03 came back.

| check | seeds | minutes | result |
|---|---|---|---|
| one client; several; with faults | 82401 to 82406; 82201 to 82206; 82001 to 82006 | 15 each | passed |
| pairs | 82101 | 15 | over 2,000, each with a serial order |
| races with faults; the same on a backlog | 82301; 82302 | 7.5 each | 1,795 large and 274,000 small transactions, 221 faults, none wrong |

## Old doubts

The runs are of the same build, on three instances of one machine, one of each.

| doubt | verdict |
|---|---|
| A cache that holds under a few seconds of growth collapses ([232](../decisions/232-wide-rows-and-random-keys.md)) | A limit of speed. With 16 MiB, wide rows and 400 clients in a closed loop, 1,180 transfers a second were settled for 300 s. None waited over 2.6 s, and the books were right. The knee at 120,000 a second is still not profiled. |
| `check` may not end then ([146](../decisions/146-the-slow-check.md)) | It took 58 s of those 300. Its tries are bounded, but a scan could still chase rows that are appended faster than it reads. We have never seen that, and the warning stays. |
| A foreign key and a `NOT EXISTS` report did not end ([250](../decisions/250-large-work-beside-payments.md)) | One cause is mended above. Beside 10,900 a second they took 25 and 4 s, and the books were right. Not repeated between machines, or at 40,000. |
| The file of pages never shrinks ([156](../decisions/156-headroom-for-deletes.md)) | Real: a known issue, with its test. |
| An instance that first joins on full disks has no reserve ([147](../decisions/147-emptying-full-disks.md)) | Unless its log just fits it does not even start, and says why. A known issue, with its test. |
| A statement that both deletes and writes has no headroom | No bug: writes that need space are to get 53100. |
| A very small group might not pay its debt | Not seen: `deletes_of_rows_in_runs_give_their_space_back` has disks of 32 MiB, though with small extents. |
