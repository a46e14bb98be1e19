# Where an upgrade with a stop ends

**Problem.** Serving at levels 3 and 4 [kept 0.4.1's faults](../bugs/old-faults-until-an-upgrade-was-final.md), and took about a hundred comparisons of levels. Their disks must still open whole.

| option | verdict |
|---|---|
| `conclave upgrade` raises them to level 6. | Finalizing to 6 may refuse, for the vote disks or for a stored definition. The operator can mend those only on a serving cluster, so the old release would have to be started again. |
| It runs an instance at the old level, and finalizes that. | That keeps all the code which was to go. |
| It raises them to level 5, in the epoch that admits it. | **Chosen.** The next start is what 0.5.0 met after a finalization and a kill of everything. |

Nothing has to be converted. All that level 5 set off looks at stored data, and not at the change of level: the renewal of checksums, the stream's register, the spool's and the inbox's next files, the counter of identifiers.

**The exception is a routine's [vintage](610-the-vintage-of-a-routine.md),** which instances had seen at the old level. Now no instance sees that level.

| option | verdict |
|---|---|
| 42725, as after the upgrade from 0.2.0. | Payments would stop where the answer is known. |
| The command leaves a file. | Before the epoch it would write to the old release's disks in new formats. After it, a kill would lose the level. |
| A new event or field in the epoch record. | 0.5.0 could not read a record of its own level. |
| The epoch notes two levels in a row, and stays in the history. | **Chosen.** It is atomic with the raise. The first start also stores the vintages, for backups and standbys. |

**A wrong guess.** The refusal of old disks seemed to be there already. But members of an unfinalized 0.5.0 admit a newcomer of this release, which then never judges the level itself. So joining checks it too, and only a cold start raises it.
