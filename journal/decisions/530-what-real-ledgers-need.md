# What real ledgers need

**The problem.** Of 17 open-source ledgers and their companions, 4 installed. Their schemas were run against each build, and the first error of each was mended in turn.

| question | chosen | not taken |
|---|---|---|
| How does a notification reach other instances? | It is a row of a queue in the root tree, written last. Commit order, rollback, recovery and the death of any instance then need no code. Listeners poll every 20 ms. | Messages between instances: one that dies after its commit would lose them, and two senders have no common order. The price of the queue is one hot row. |
| How does a routine commit, when a transaction may be run again from its start? | The routine ends there, and leaves its variables, position and the rest of its loops as a value. The session runs that as the only step of the next transaction, as often as conflicts demand. | Committing inside the interpreter: a retry would repeat the parts that had committed. |
| What does the client hear if the cluster fails between two such parts? | 08007, since 57P03 promises that nothing happened. | |
| How is a user's aggregate run? | It collects its group as an array, and folds over that. Order, filters, spills and parallel plans are those of `array_agg`. | A state for each group, which would call routines from inside operators. So a group is limited to 16 MiB. |
| A polymorphic function? | Its one query is bound in place of the call. | A program for each list of types. |
| What is `ctid`, where rows lie in the order of their key? | The key, as text. | |

**Found on the way.** The decoder of keys did not undo its complement after a negative numeric. Nothing had read two numbers with one decoder before arrays became keys.
