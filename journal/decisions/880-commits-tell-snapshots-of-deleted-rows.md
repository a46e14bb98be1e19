# Commits tell snapshots of deleted rows

**The problem.** In `READ COMMITTED`, PostgreSQL's cursor with `FOR UPDATE` follows a row through updates, also of its key, and skips one that was deleted. Here a row has no identity but its key.
An update leaves the same before-image and the same value as a delete and an insert, so an independent review got a wrong row, and lost a right one, with no error.

| option | verdict |
|---|---|
| Compare the values at the opening with those of now. | Wrong: a row may be inserted again with the same values. |
| 40001 for every candidate that has been written. | Sound, but a cursor over busy accounts would never finish. It is what happens below level 6, where a member of 0.5.0 may have committed. |
| Store an identity in each row. | Exact, but a new format and bytes in every row, for a rare case. Not built. |
| **A second before-image for each deleted row.** | Chosen. It costs nothing while no snapshot covers the tree, and needs no new message. |

The write set already has each key's earlier writes, so a commit knows a reinsertion from an update. A batch that is exported, and a draft that is adopted, repeat the delete before it.
The transaction layer cannot tell a new key from a delete beside an unrelated insert, so both count as a move. A patch, or a dead member that wrote the row, makes the snapshot fail, which is 40001 too.

**The cost.** While a report is open, each deleted row or index entry takes a second before-image, of its key's length. Each fetch of a locking cursor after its first asks the members at least once more. Neither was measured.
