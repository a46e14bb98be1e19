# A log for many workers

These were reasoned from the code, for a million payments a second. None was timed by itself. At 110,000 a second, a profile then gave `append` and `try_reserve` 0.5 µs for each payment, and the disk servers' data threads at most 8.6.

| before | now |
|---|---|
| Each record gave its unused room back to a semaphore, under a second lock. | Room is a counter while nobody waits. |
| The tail's lock was held to read the clock, and to grow the buffer. An appender that missed it soon slept, with its latches. | The clock is read once for each block, the writer sizes the buffer, and appenders spin for a few microseconds. |
| The writer packed each frame, at 0.9 µs a payment: a whole core. | Stretches of 48 KiB or more are packed by tasks, and get their places in order. |
| A megabyte of fillers took all of a disk's places for log writes. | Fillers use the lane of evictions. |
| The log waited for the slowest seat's fillers. | It waits for none. |

The last was a surprise. The model's `FillersAtFour` stops sealing, so the log waited for all five. But the *reach* (300) came later, and denies every block that a seat was not ready for.
So a seat without fillers is only a slow seat. What remains of the shortcut is a reach that is raised without them. That is the planted bug, and a scene in which two other disks leave catches it.
