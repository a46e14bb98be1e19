# Attempts on refusals and waits that stay

Each was a change of a few lines, was run in the session's simulation, and was undone. None shows that no fix is possible.

| known issue | attempt | what it showed |
|---|---|---|
| Two parts of a large `WITH` that change one table get 54000. | Let both make patches. | An update and a delete of the same 1,000 rows both returned them all, and none was left. Only one may take effect. A patch would have to leave out the keys of the other. |
| Large work with triggers gets 54000 only at its commit. | Refuse an open transaction once its values exceed the longest redo record. | That test passed. But the same work followed by `ROLLBACK TO`, which commits today, got 54000. It would refuse more work in order to refuse some sooner. |
| An open copy gets 40001 if anybody lists the relations before its commit. | Bar its names before each answer, listed or not. | That test passed, and five others failed. Each further name, as of an index, needs another run, which gave 40001 after the count had been shown. A lookup got 55P03 where it had not waited. |
| A role's routine is ended after 30 s of a copy beside listings. | Lift that limit for excused time. | That test passed, and none of the 15 beside it failed. But then only the hour of any hold bounds how long a role keeps others' listings waiting, and some drivers list as they connect. The limit is promised, so it stays. |
| A large change in `WITH` that asks for `currval` of its own draws gets 54000. | Let it run in bulk once it has proved too large. | It committed, but `currval` was up to 999 ahead of its row's value, where PostgreSQL gives that value. |
| A listing waits for the second run of a copy. | Let it pass the bar. | That test passed, and seven beside it failed, one with counts that fit no serial order. |
| A report is lost with any instance. | Have its snapshot ask the dead member's log, as an anchor does. | That test passed, and so did 71 on reports and cursors. So this did not fail. It was left out of the release since each report may then wait 3 s in a failover, and neither parallel reads nor real load were tried. |
| A validation outlasts a timeout after a savepoint. | Give the whole request the limits that it has without savepoints. | It still had no answer within 1 s, and neither had the case that the limits of one step mend. Probably the lost transaction waits for the release of its locks by the paused instance. |
