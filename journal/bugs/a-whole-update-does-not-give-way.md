# A whole update of all rows does not give way (open)

**Found by** an independent record of clients.

**How it shows.** It holds its table, and waits for an open payment's row. The payment's next update closes a cycle, and the whole one gets 40P01, where it should run again unseen (P56).

**Cause,** by reading. It writes the table anew, which rests on its hold, and `yield_holds` gives up only those that merely keep rivals away.

**No fix was tried.** It would have to drop what it has built along with the hold.

**Test.** `known_issue_a_whole_update_of_all_rows_gives_way_to_an_open_payment`.
