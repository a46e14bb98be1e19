# 1311. One gate for what no rollback undoes

**The problem.** A signal, a `setval`, a change of a slot, a reset of the statistics and `RAISE LOG` each kept [another part of the same rule](../bugs/lost-attempts-had-effects.md).

`Executor::ground` makes the locks real and confirms the reads. It returns a token, without which none of the five can be carried out. `Tape::owes_an_effect` says whether a later run has yet to come to one.
Signals and `setval` keep their own records, since they repeat a survey or repair a place.

| `RAISE LOG` | verdict |
|---|---|
| Hold the lines back with the answers | A long routine could not tell of its progress, and one that is cancelled would lose the lines that explain it. A hub would have to keep them until its reply is durable. |
| Owe each line, like a slot | A line with a balance or the time in it would turn every conflict into a 40001. |
| **Ground it, and owe nothing** | Chosen. A line tells what one run has truly seen. A replay writes none. A line beyond the role's quota is only counted, and does not wait. |

A 40001 after such an effect stays a 40001, as in PostgreSQL, since 08007 would say that the transaction may have committed. Its hint now tells of the effect.

**Errors from torn reads.** Every statement's error is confirmed before it leaves. Three kinds were not:

- A replay that diverges is now made again whenever its reads no longer stand.
- So is an attempt that meets a limit of memory or size, four times at most. Work that is truly too large may never have reads that stand.
- A timeout cannot be made good afterwards, since all attempts share it. So a routine checks its reads whenever it has run for a sixteenth of the time that is left. Without a timeout it does so every 5 s, as before.

**Cost.** A line in the log waits for the redo log and the vote disks. That has not been timed.
