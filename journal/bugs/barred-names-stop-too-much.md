# The barred names of a copy stopped too much

An independent review attacked [the second run of a copy](a-copy-appears-late.md), for which listings wait. It found no wrong answer, and no hold that outlived a cancelled or killed copy.

| how it showed | cause | fix |
|---|---|---|
| A role with no rights took an advisory lock that the copy needed, and all listings waited for as long as it liked. A session that listed under such a lock got 40P01. | The copy kept its bars while it waited. | After 0.3 s of a wait it gives them up, if anybody waits for it, and later runs again (`yield_bars`). |
| Beside a monitor, `BEGIN; CREATE TABLE … AS; CREATE INDEX` got 40001. A copy whose name came from its source ran again and again, with listings waiting. | A barred run had no announcement, so any further name counted as missed. | It is announced anew. |
| A report that had waited to list got 40001 although the copy was rolled back. | Every wait ended the run. | A commit with bars leaves a note. If there is none, the report goes on. |

**Tests.** `large_work/barred_names.rs`. Those for these rows failed before.

**Cost.** One more change of schema for a second run, and remarks during it. A copy that has waited for a lock may run a third time.

**Still open.** Each is the price of the serial order, and has a known issue.

- A listing between an open copy's answer and its commit gives it 40001, if its source has grown. To prevent that, every listing would have to wait for every open copy.
- A role's routine may keep listings waiting for 30 s at most, as with any other hold, and is then ended.
