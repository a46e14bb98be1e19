# A restore could not go on from a half-destroyed tree

**Found** by the whole-stack simulation, when an unrelated change gave seed 4 another history.

A restore was interrupted 9 ms into destroying a tree. The next run found it still registered, repeated earlier rows into it, and failed with
"what the transaction read has changed". The first guess was a conflict with a flush, to be retried. That would have looped for ever.

**Mended:** an applier begins by finishing all such destructions.
