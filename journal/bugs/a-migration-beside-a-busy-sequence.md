# A migration that looked at a busy sequence and set another never committed

**How it showed.** `CREATE TABLE …; SELECT last_value FROM s; SELECT setval('r', 50)` got 40001 while others drew from `s`, even when it was sent whole. That breaks P56.

**Cause.** The new place might have been worked out from the look, so `s` had to stand still until the commit.

**Fix.** It need only stay short of the new place (`Guard::Short`), which is what keeps values from being given twice, in two cases: if the transaction has locked or altered nothing that others know,
so that PostgreSQL would not stop the draws either; and if a second run has come to the same place from another look. If `s` had passed that place already, there is no guard.

**What stays.** An open transaction that has locked something, and has been shown the look, still gets 40001: its client may have computed the place, and the answer that it saw would differ.

**Tests.** `a_whole_migration_may_look_at_a_busy_sequence_and_set_another`, and `an_open_migration_that_locks_nothing_is_refused_only_if_its_sequences_have_come_to_overlap`.

**Cost.** None.
