# A name that was given up lost its backlog, and two changes left no mark

**Found by** an independent test of the feed.

| how it showed | cause | fix |
|---|---|---|
| A publication was renamed to the name of a dropped one. Its client was refused at once, and by the new name read the backlog as the dropped one: 100 of 101 rows were missing | Names were checked against today's catalog, at the start and every second | A name must be known today or at the slot's position, and is then left to the decoder. As in PostgreSQL, the error comes after the backlog |
| `retain_from` rose between `DROP` and `CREATE PUBLICATION`, and the client got neither the message nor an error | A rise writes no row | It is marked like a truncation, and judged like a row if another publication has the table |
| A large load at that place was passed over if its transaction ran again | The kept load was taken without its mark | Taking it logs the mark |
| A subscriber that added a new publication got 42704 for a table of its old one | Any of its tables counted while any name was missing | A change that is sent anyway does not |

**Cost.** A client whose publication is dropped hears of that at the next change of its tables, not within a second.

**Tests.** `feed::a_backlog_is_read_by_a_name_that_has_been_given_up`, `feed::a_new_publication_stops_no_change_that_another_sends`, `feed::no_horizon_and_no_kept_load_is_passed_over_while_a_publication_is_missing`.
