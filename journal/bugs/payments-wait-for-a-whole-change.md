# Payments wait for a whole change of many rows (open)

**Found by** an independent record of clients, with no fault. It is in 0.4.1 too, and breaks P588.

**How it shows.** Two clients change 10,000 rows in each of four tables, without `RETURNING`. Payments wait for 30 to 43 s, for one such transaction after another.

**Cause.** A change that loses to payments commits only by keeping them out for a whole run. Beside one payer, jobs of 1,000 to 30,000 rows held it up for 1.4 to 3.2 s, with or without a serial key.
In the record they waited for row locks. By reading, 10,000 rows are too few to be changed in bulk, and large work makes all its noted locks real before it draws a key or the time (`before_draw`), and keeps them between its runs.

**The trace.** The record's own statements were not kept, so six forms were tried: jobs of 10,000 rows in each of four tables, two with serial keys, beside 1,000 payments a second on 50,000 uneven accounts.
Three instances ran on 8 shared cores at 5c222ef7. Each figure is one run, and the longest wait in ms.

| two clients, of which one is at the hub | a payment | a job |
|---|---|---|
| two updates | 50 | 99 |
| updates and then inserts; the other order; with `clock_timestamp()` | 992; 957; 907 | 1,299; 1,556; 1,774 |
| the same, statement by statement | 639 | 661 |
| **a loop of 10,000 payments** | **5,795** | 6,563 |
| that loop, by one client at the hub | 251 | 548 |
| that loop, by one client elsewhere | **5,367** | 5,374 |

So it is not size, but place. A job that locks and draws in turn runs at its origin, while its locks and sequences are mastered at the hub. Before each draw it makes its new locks real, and each draw is a request too:
four or five round trips for each turn of the loop, with all earlier rows held. The profile is flat, and a third of it is waking threads. At 1 ms a round trip, 10,000 turns would take 40 to 50 s.

| remedy | |
|---|---|
| Send the job to the hub's port | It works today, and is 20 times shorter. |
| Move the masters to a transaction that has asked them hundreds of times | The next step. [901](../decisions/901-locks-follow-their-sole-user.md) would do much of it within a second, since blocked payments leave the job as the sole user. Not built. |
| Take the last run's locks in one request | There is no last run: away from the master the first already makes them real. It would also leave the draws. |
| Draw in blocks | A value must follow all that its run has read, and each turn reads. |


**No fix was made.** Without those locks the drawn values would not be in the order of the commits.

**Test.** `known_issue_a_whole_change_of_many_rows_stops_no_payment`, in which a sleep stands for the work. PostgreSQL would fail that too, and it does not show the round trips.
