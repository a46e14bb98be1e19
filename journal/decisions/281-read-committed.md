# READ COMMITTED

A replay must now write the same rows as the statements that were answered. Without that, a closing balance that had been copied took in a later payment.
With it, a program that was written for PostgreSQL's default level gets 40001 there, which it does not expect.

Giving the level to whoever asks was rejected: some drivers ask by themselves, and at that level PostgreSQL overdrew 91 accounts where Conclave overdrew none.
So only a default that an administrator has stored gives it.

Once a statement is answered its reads are forgotten, but for the catalog's and those of the keys that it writes, which are locked anyway. A transaction without writes
simply begins anew below, and keeps its locks. A conflict takes the transaction back to a mark before the new statements.

Not built: leaving answered queries out of a replay. The answers that have left are kept as one digest, and origin and hub count steps alike, so both would have to change.
Instead such a transaction never moves to the hub, which is the most common cause of a replay. The price is that it is slow on hot rows. That was not measured.
