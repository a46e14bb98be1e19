# Payments wait for a whole change of many rows (open)

**Found by** an independent record of clients, with no fault. It is in 0.4.1 too, and breaks P588.

**How it shows.** Two clients change 10,000 rows in each of four tables, without `RETURNING`. Payments wait for 30 to 43 s, for one such transaction after another.

**Cause.** A change that loses to payments commits only by keeping them out for a whole run. Beside one payer, jobs of 1,000 to 30,000 rows held it up for 1.4 to 3.2 s, with or without a serial key.
In the record they waited for row locks. By reading, 10,000 rows are too few to be changed in bulk, and large work makes all its noted locks real before it draws a key or the time (`before_draw`), and keeps them between its runs.
Why those transactions took up to 28 s was not traced.

**No fix was tried.** Without those locks the drawn values would not be in the order of the commits.

**Test.** `known_issue_a_whole_change_of_many_rows_stops_no_payment`, in which a sleep stands for the work.
