# Rival drafts used up the identifiers

A draft that makes a sequence runs again if others have given out its identifiers, and then leaves a gap of eight times what they took. That counted the others' gaps too.
So two sessions that migrated in turn soon left 2^20 each time: 50 migrations took 15 million identifiers, and a few thousand would have taken all, for good.

At that limit no gap is wider than a rival's, so a long draft can lose for ever to a short one. That fits the migration which once starved for 94 s in the audit, though that was not reproduced.

A gap now follows the number of changes of the catalog, and grows only with the draft's own defeats.
