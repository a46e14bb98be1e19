# Pipelines, batches, ledgers and tenants in the bench

The bench sent one request on a connection and waited, so it could measure neither pipelines nor batches, and it had only one ledger.
It shares its machine with the cluster, so a million transfers a second must cost it about two cores.

**One loop for every form.** A connection writes and reads at once (`Connection::exchange`), and a plain call is a pipeline of one. Writing a whole pipeline
before reading would stop when both sockets' buffers are full. With 20,000 in flight on PostgreSQL this does not.

**An arrival is a request, not a transfer.** So a batch arrives, fails and is resent whole, and "duplicate key after an unknown outcome" still means settled.
Filling batches from whatever is queued would mix resent transfers with new ones, and one duplicate would then say nothing of the others.

**Each millisecond's arrivals are spread over the connections.** If the first that woke took all it had room for, 64 connections would behave like a few.

| against `examples/null_server`, on a busy machine | µs of the client for each transfer: its own; the kernel's |
|---|---|
| 64 pipelines, 500,000 a second | 0.6; 1.55 |
| the same at a million, of which the unoptimised server took 890,000 | 0.55; 1.45 |
| batches of 100 | 0.43; 0.34 |
| 3,000 single calls, 50,000 a second, with the logins | 4.2; 15.5 |

The kernel's part goes by writes, of which there is one for each connection and millisecond. So it falls with fewer connections.

**Tenants use the one schema.** A tenant is a range of accounts and of banks, so its keys are ranges of each tree, just as with a tenant column in front.
All forms, the history, the full mix and the other ledgers then work unchanged, and `uuid.sql` gives the case of scattered keys. The eight ledgers are
numbered the same way, and their tables are read one after another, so one check of the books serves all.

**The eight ledgers have a mark of their own.** Their tables do not collide with a user's `accounts`. With the one mark, the next bench would have dropped that.
