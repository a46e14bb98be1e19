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
| Count slots that SQL has made | Their backlog may be older than the publication that Debezium creates, which is 42704. |

**Test.** `debezium_hears_of_rows_that_were_deleted_between_two_attempts_at_its_first_copy`, `only_debezium_is_sent_back_and_only_to_a_slot_that_awaits_its_first_copy`. Both fail with the earlier program.

**Cost.** Changes between the two attempts come twice, in the copy and as events. With a slot that was made for it, Debezium behaves as before.
