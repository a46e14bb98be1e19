# An instance that is silent with the schema stalls all work

**Mended for payments** by [1081](../decisions/1081-the-hub-commits-changes-of-the-catalog.md). What follows was written before that.

Every transaction reads the schema's version, and a change of schema has that page to itself from its commit until the next reader fetches it.
If its instance falls silent then, all work waits for the eviction, 2 to 4 s. P29 allows that only for the dead instance's own data. Temporary tables and `setval` are such changes.

**Why the wait is needed.** The silent instance may have committed and answered: a `REVOKE`, a new constraint, a dropped table. Its log ends only with its fence, so until then
no survivor can know that, or which table it was about. To serve any table could break P8.

| option | why not |
|---|---|
| Call the roll before the page is recalled | [Done](../decisions/26-answering-in-time.md). It covers an instance that was silent already. |
| Hand the page back before the answer | Tried in code: the changer had every member load the catalog, and waited up to 0.5 s for that. Paused at a random moment among changes 20 ms apart, it then stalled a nearly idle reader in 1 run of 20, against all 20. But it stalled a busy one in 3 of 20, against 2, since that fetches the page as soon by itself. And no test could any longer count on an instance with a stale catalog, which is where wrong answers hide. Dropped. |
| Evict after 0.6 s, as a busy hub is | The stall stays, and any instance that has made a temporary table loses its seat for a hiccup. |
| A version for each table, and a private catalog for temporary ones | It would mend this. But invariant 3 of `sql`, on which plans, holds, drafts and forwarding rest, would have to be proved again. That risks wrong answers, to shorten a bounded wait. |

**Tests.** `bounds::known_issue_other_tables_are_served_while_an_instance_is_silent_with_the_schema` shows it, and
`an_instance_that_falls_silent_with_the_schema_holds_the_others_up_only_until_its_eviction` holds it to P30's 4 s.

## Announcing the change first

The roll call could tell every member which objects the change touches. A transaction whose premise they leave standing would then commit without the version's leaf, while that is away.
So the wait is not needed in principle. But four other things rest on every commit's latching that leaf:

- Its position follows that of each change of schema before it (invariant 11 of `pages`), by which the feed decodes its rows.
- A member that has the leaf already calls no roll before its next change.
- A hub's reply and a premise both name a version that can be loaded. The announced one cannot, until the fence.
- The holds of large work are published through the same version.

Each would need a new argument, and a mistake in any is a wrong answer. The wait that it would spare is bounded, so it stays.

**The attempt.** It was written for the simulator with the best case for the protocol: the changer's new catalog reaches all members at once before its commit, and they know at once that it is silent.
A transaction then reads no version, and its premise is judged against the announced catalog. The changer was paused after each change:

| change, and request on another table | wait |
|---|---|
| a new table or a temporary one, and a query or an update by key, also a forwarded one | under 3 ms |
| a temporary table, and an insert with a serial key | 2.1 s, as before |
| the same, and an open transaction that begins or commits; or a login | 2.1 s, as before |

Those waits were not traced.

Two things spoke against going on. The premise had to be judged against a catalog that is not committed, so the assertion of invariant 3 had to go. And the first version then **acknowledged an update of a table
that had been dropped or truncated,** since only a committed catalog knows which topics have changed. With that mended, such updates waited and got the right answers.
So even a perfect announcement left the stall for several common kinds of request, and one slip in it loses rows. It was undone.
