# A renamed publication skipped its backlog

**Found by** an independent test of the feed.

**How it showed.** A slot was behind when its publication was renamed. Its client asked for the new name, got none of the earlier commits, and no error. Rows between `DROP` and `CREATE PUBLICATION` were passed over too.

**Cause.** The names were checked against today's catalog, and matched against those of each commit's time. A name that matched nothing passed for a publication without tables.

**Fix.** A name means the publication that had it then, or else the one that has it now, by its oid. If neither existed, any change of rows gets 42704, as in PostgreSQL 15, after all earlier transactions have been sent.
See [the decision](../decisions/611-the-roster-of-publications.md).

**Test.** `feed::a_slot_gives_every_row_or_an_error_whatever_becomes_of_its_publication`.

**Cost.** One record for each statement that changes a publication, from level 5 on. A slot that was made before its publication stops if rows changed in between.
