# A draft whose writers were quicker than its rounds did not end

**How it showed.** A new foreign key had not ended after 60 s beside 40,000 payments a second between machines ([journal 250](../decisions/250-large-work-beside-payments.md)). There is no log of
that run. This is a cause that reading found, and that the simulator shows.

**Cause.** A draft holds its tables after 16 rounds of catching up at most. But if writers are quicker, each round is longer than the last by a factor. At 1.7 the
sixteenth takes 3,000 times as long as the first, and the writers then wait for one that is longer still.

**Fix.** After three rounds in a row that grew, to over twice the shortest, it holds its tables at once.

**Test.** `large_work::progress::a_draft_whose_rounds_only_grow_holds_its_table_and_commits`, seen to fail.

**Cost.** Writers wait for that last round, where a `statement_timeout` or a lull might have spared them.
