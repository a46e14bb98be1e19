# Stamps

**The problem.** `clock_timestamp()` must rise under a lock, and must be a date. With clocks that differ, some instance has to show a time that is not its own.

| option | against |
|---|---|
| The steady time | After one wrong clock it is tomorrow's until a cold start. |
| Wait until the own clock has passed the last stamp | A hot row would take twenty commits a second at 50 ms. |
| The median of all clocks | Two instances have none, and it must be measured all the time. Its error would still need stamps. |
| The greatest stamp, standing still | Entries under one lock would tie, and a loop that waits for a time would hang for the whole skew. |
| **Chosen: the greatest stamp, running on at half speed** | It rises strictly, and is forgotten in twice the skew. `now()` follows it, so a query up to `now()` misses none of its session's rows. |

A stamp that is over 1 s ahead is ignored. An instance cannot tell whether it is slow or the other is fast, and a wrong date in every row is worse than a wrong order in some.
The bound was 5 s at first. An independent test then restored to a `now()` that a right instance had shown, and got commits of the next 4 s. It is now that within which the archive takes clocks to agree.
The median could settle that for three instances or more. The last stamps of an instance that dies are not heard of either.
