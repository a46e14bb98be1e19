# Three regressions at the ends of blocks

**Found by** independent tests of this release's fixes. None was released, and none of the mends costs anything.

| how it showed | cause | fix | test |
|---|---|---|---|
| A `COMMIT` that shared its request, and timed out on a deferred key, left a failed block. | All noted locks were awaited together, so the timeout was taken for a statement's. | The statements' locks are awaited first. Beside a savepoint the earlier answers leave too, or a driver would blame its statement, go back, and commit nothing. | `losses::a_commit_that_times_out_ends_its_block_whatever_shares_its_request` |
| `DISCARD ALL` after an empty statement got 25001. | That counted as a statement. | It does not. | `losses::a_request_that_fails_outside_a_block_is_answered_and_leaves_nothing` |
| After `ROLLBACK TO`, a portal from before the savepoint gave 34000, not 55000. | It was dated by its run, and dropped by an error. | It is kept as spent. | `portals::a_portal_that_is_older_than_a_savepoint_is_spent_but_not_gone_after_going_back` |

**At a hub** the first remained, since that said that a transaction waits, but not for what. From level 5 on it does (`Reply::QueuedToCommit`).
`losses::a_block_that_times_out_on_a_deferred_key_at_a_hub_has_ended` was a known issue.
