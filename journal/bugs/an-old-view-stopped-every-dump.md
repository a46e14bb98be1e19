# A view that is no longer accepted stopped every dump, and repeats of a notification were counted

**Found by** independent tests of the operator's tools and of clients.

- `pg_get_viewdef` bound the view to learn its columns, and so failed for SQL that only an earlier release accepted. It now selects the stored columns by name.
  **Test:** `deparse::a_view_that_is_no_longer_accepted_can_be_shown`.
- One notification that a trigger sent for each row was delivered once, but counted each time towards the 4 MiB of a transaction. Repeats are now dropped as they are made, which doubles the memory of the others.
  **Test:** the last statement of `written::refusals`.
- A running feed was an `idle` client in `pg_stat_activity`, so a job that ends idle sessions would end it. It is an `active` `walsender`. **Test:** `feed::a_client_that_is_far_behind_is_heard`.
