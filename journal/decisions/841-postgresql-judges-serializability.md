# 841. PostgreSQL judges serializability

**The problem.** The audit and the simulator judge fixed transactions, whose results they can work out. Work on routing, chains and open transactions changes the path of every kind of statement.
An independent review had the idea of taking the order of commits from the feed, and running them again on PostgreSQL. That needs no model of SQL.

| question | chosen | not taken |
|---|---|---|
| What if an answer differs? | The test fails. | Searching for an earlier place, as the review's checker had to for large work. Since [840](840-large-work-in-the-feeds-order.md) the feed's order is the serial order, and a search would hide a relapse. |
| How is a transaction found in the feed? | It inserts its number into a published table of its client. | One table for all. Large work would hold it, and so nobody would commit in its gap. |
| What about those that only read? | They must match at some commit within their lives. They read only tables whose writers all conflict. | Any table. A snapshot need not be a prefix of the feed where writers are unrelated, so the test could fail without a fault. |
| And those that fail? | They must be absent from the feed. Refusals are compared where a savepoint or a handler catches them. | Comparing those of failed transactions, which have no place in the feed. |
| How long is a round? | Until each client has so many commits. The kill comes after a drawn number of transactions. | A time, in which a busy machine would test nothing. |
| When are the tables compared? | By a last transaction that reads them all, and is judged like the others. | After a pause, in which a transaction with an unknown outcome might still commit. |

The seed fixes the schema's options, the tuning and what each client draws. It does not fix the race, so a failure prints the transaction and those before it.
Two tests show that it can fail: one gives the clients `READ COMMITTED`, and one plants `DraftComesAtItsCommit`.
