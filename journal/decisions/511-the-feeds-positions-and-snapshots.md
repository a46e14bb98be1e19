# The feed's positions and snapshots

**The problem.** Clients want one rising 64-bit position, and a snapshot that is exactly a position. There is a log for each instance, and a snapshot is a cut across them.

| question | chosen | not taken |
|---|---|---|
| What is a position? | The bytes of the change logs before it in the stream, and 64 for each commit. Differences are then bytes, as monitors expect. | A commit's own position, which is not unique among logs and has no room for its rows. Debezium drops rows whose positions repeat. |
| How does a slot meet its snapshot? | Each segment's commits are sorted by generation and era, which keeps the order of conflicts and puts a cut in one place. If it still straddles two segments, another snapshot is taken. | Letting each slot skip the commits that its snapshot shows. A subscriber copies each table through a slot of its own, and compares that one's positions with the main slot's. |
| Where is a slot? | A row in the root tree, and a reader in the stream's register. The row moves first. | The register alone: it is one block, and a slot's definitions do not fit. |
| Who decodes? | The instance that the client is connected to. | The control node, which would then bear every slot. |

The register's one block limits the readers to about thirty.
