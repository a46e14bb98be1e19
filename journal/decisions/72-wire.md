# Our own loop for the client protocol

**Options.** The pgwire crate was judged from its source and not built. Its handlers drop a running query on cancel,
which could be in the middle of a commit; they flush after `Parse` and `Bind`; and they know nothing of a pipeline
being one transaction. What is left to reuse is the framing, which is about 300 lines. So the crate is our own, with
ring for the hashes of SCRAM and rustls for TLS.

**Whole batches.** Nothing is run until `Sync`, `Flush` or a `Query` arrives. PostgreSQL runs each message as it
comes, but a client can see no difference without asking for results. The session thus knows the whole transaction
before it starts, and can fetch its pages in one wave, forward it, and run it again unseen. A batch is cut at 128 KiB,
to bound the memory of 3,000 connections, and the transaction then goes on as an interactive one.

**Nothing shared on the path of a transaction.** The obvious way to tell connections of a new incarnation is one
watched cell. Every wait for a message would then join and leave one list of waiters, under one lock, from all cores
(reasoned, not measured). Instead each connection has its own signal, and the rare change walks the list of sessions.

**Measured** with pgbench and strace: 1,000 transfers on 4 connections took 1,025 reads and 1,020 writes as simple
queries, and 1,045 and 1,040 as pipelines, logins and preparation included. 3,000 connections that had each been used
added 31 MB to an instance, about 10 KB each, sessions and the pages that they touched included.

**Logins.** A cap on unauthenticated connections alone would let idlers lock everyone out, so at the cap the oldest
login is dropped. Messages above the batch size draw on one budget for the whole instance.

**A mistake.** The time limits on stalled clients were first timers inside the futures that wait. Once the executor
began to drop and remake those futures five times a second, to look for cancellation, the limits never ran out. The
simulated test of them failed, and the deadlines now live in the socket.

**psql's `\d` commands** send queries that need a dozen system catalogs, `regclass`, arrays and regular expressions.
A partial `pg_catalog` would answer other tools' queries wrongly, which is worse than refusing them. So psql's own
queries are recognised and translated to the views of the schema `conclave`, and everything else gets 0A000.
