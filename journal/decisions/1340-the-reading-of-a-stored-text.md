# A stored text is read as by the release of the cluster's level

**The problem.** [Decision 850](850-stored-definitions-keep-their-meaning.md) keeps the meaning of stored text in the binder. But patterns and dates are read in the crate of values, and three releases now read some of them in three ways:

| text | 0.5.0 | 0.6.0 | PostgreSQL |
|---|---|---|---|
| `'-' ~ '[a-z-_]'` | true | 2201B | 2201B |
| `'g' ~* '[A-f]'` | false | true | true |
| U+E000 against a negated class that has it and U+D7FF | false | true | false |
| `2:30 PM+01:00` | 03:30 UTC | 03:30 UTC | 13:30 UTC |

| option | verdict |
|---|---|
| Mend stored text too, and rebuild indexes at the start. | No. The old release still writes to them during a roll and after going back. Checks and generated columns cannot be mended without their owner. |
| Accept the dash everywhere. | The least code, but it mends one row of four, and queries would answer where PostgreSQL fails. |
| The meaning of the first release that could store the text, as in 850. | A definition that 0.6.0 made with `[A-f]` would change in the upgrade from 0.6.0. |
| Let level 7 give stored text the new meaning, and allow it there. | The first plan. A catalog is kept in memory across `finalize`, and a transaction may be a level behind the commit that it reads, so two instances could index by different meanings. |
| **The reading of the level at which the catalog was loaded; no new definition may depend on it.** | Chosen. It needs no format. It agrees with the release that may run beside this one, and since `finalize` leaves no disputed text, a stale level does no harm. |

Whether a text is disputed is not listed anywhere. The strict binding reads each pattern and each cast of a constant under every `Reading`, and compares the results.
So a later fix only has to keep its old branch, and the fixtures show when it has not: each release stores some thousand drawn texts, and its answers are compared after a restore.

An index that both releases have written is right under no reading. The planner therefore leaves out any index with a disputed pattern, and `finalize` names it even where the cluster is at level 6 already.

**What it does not cover.** A pattern that comes from a column gets today's meaning, with the dash allowed; only `conclave check` finds an index that this has changed. A routine's body gets each fix, but one from before level 6 keeps the dash, since an error there stops payments.

**The cost.** The old branches stay for as long as level 6 is served, and with them the 50 lines by which 0.5.0 chose the patterns that it would read. A query pays one test of a flag for each call that it binds.
