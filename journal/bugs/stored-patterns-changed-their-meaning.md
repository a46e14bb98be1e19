# Stored patterns changed their meaning in an upgrade

**Found by** independent tests of upgrades and of patterns, and by reading the matcher of 0.5.0.

**How it showed.** After the roll from 0.5.0, a table with `[a-z0-9-_]` in a check took no write. `~* '[A-f]'` matched more texts than before, so an index missed rows. `[^…\uD7FF\uE000…]` matched those two characters. `finalize` passed.

**Cause.** The matcher was replaced, and patterns are read at run time, where no guard of stored text looked. `regex-lite` allowed the dash, and folded only one case of a range. `regex-syntax` negates the gap of the surrogates into the characters around it.

**Fix.** Stored text is read as by the release of the cluster's level, no query reads an index on a disputed pattern, and `finalize` names each. See [the decision](../decisions/1340-the-reading-of-a-stored-text.md).

**Test.** upgrades `stored_texts`, with the answers of 0.5.0 and 0.6.0, and a cluster that has run both; compatibility `regular_expressions`.

**Cost.** A new definition with such a pattern gets 0A000. A query does not use an index whose pattern comes from a column.

**After the fix.** An independent test found that a pattern inside `CASE`, `coalesce` or `||` still changed its meaning, since only an argument that was a constant was examined. Now every text in the argument is, and all of them joined.
It also found that no query uses an index whose pattern is computed. That stays, as a known issue: such an index may have entries of an earlier reading, and nothing records which release wrote it.
