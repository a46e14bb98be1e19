# Waiters were served in no order

**Found by** an independent test of 0.6.0 at its limits.

**How it showed.** Of sixteen uploads into one table some took 30 s, with a median of 1.6 s. Of 64 connections with batches of 100 payments that draw, some waited for 34 s.

**Cause.** Waiters for a table lock polled ever more rarely, so a newcomer won. Batches queued only after a deadlock, for 3 s at most, and newcomers passed that queue.

**Fix.** [1432](../decisions/1432-waiters-take-turns.md).

**Tests.** `retries_get_a_table_in_the_order_of_their_coming`, with the planted bug `WaitersRaceForTables`; and the tests of waiters and batches in `bulk_transactions::back_office`.

**Cost.** A batch that meets a held row runs once more. Between two locks that stop its writers, a table stays free for 10 ms.
