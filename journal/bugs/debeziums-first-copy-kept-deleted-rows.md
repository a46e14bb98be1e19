# Debezium's first copy kept deleted rows

**Found by** an independent test of the feed.

**How it showed.** An upload, or any instance's death, gave Debezium's first copy 40001. It copied again, and its consumers kept for good the rows that had been deleted between the two attempts.

**Cause.** Once its slot exists, Debezium reads on from what `pg_current_wal_lsn()` said before the last attempt. It does so on PostgreSQL too, but there a copy seldom fails.

**Fix.** While a slot that has exported its snapshot has never been read, that function gives the connection `Debezium General` the earliest such start. Debezium is then where its first attempt would have left it, with a later copy.
This mends a copy that fails for any cause. Another client's slot can only make the answer earlier, and no slot is read from before what it has confirmed.

| not taken | why |
|---|---|
| A snapshot that outlasts large changes and deaths | It would have to pin runs, and store old rows. That is another design. |
| Lose the slot when its copy fails | Beside regular uploads no copy would ever end. |
| Send from the slot's start, whatever is asked for | Debezium would confirm its later position before it has those changes. |
| Count slots that SQL has made | It harms copies that do not fail: see below. |

**Test.** `debezium_hears_of_rows_that_were_deleted_between_two_attempts_at_its_first_copy`, `only_debezium_is_sent_back_and_only_to_a_slot_that_awaits_its_first_copy`. Both fail with the earlier program.

**Cost.** Changes between the two attempts come twice, in the copy and as events.

**What is left.** A second independent test showed the loss with a slot that SQL had made, and with `slot.drop.on.stop`: `known_issue_debezium_hears_of_deletes_after_a_failed_copy_for_a_slot_that_was_made_for_it`.
Sending Debezium back to such a slot's start was tried on real processes, by giving the cluster an older unread slot, with 100 rows in the backlog and no failure.
All 100 came twice. And if the publication was younger than the slot, as when Debezium creates it, it stopped with 42704 where it now follows. Another client's older unread slot can still have those two effects.
A mend must know where a failed copy began, and nothing stores that.

**Mended in 0.6.0.** [Each slot stores where a copy began](../decisions/830-no-behaviour-by-a-clients-name.md). The known issue's test is an ordinary one, beside `a_copy_that_is_begun_again_reads_on_from_its_first_attempt`. With `slot.drop.on.stop` the changes go with the slot, as on PostgreSQL.
