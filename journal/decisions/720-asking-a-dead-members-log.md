# An anchor outlasts a death by asking the dead member's log

**Problem.** Before-images are in the memory of whoever commits. So [any death](../bugs/refusals-without-a-conflict.md) ended every snapshot. A report can take a new one; an anchor and a cursor's opening cannot.

| option | verdict |
|---|---|
| Trust a leaf whose version is from before the cut | A wrong guess: versions count a page's changes, and are no times. |
| Copy before-images to another member | Every commit beside a snapshot would wait for that. Not built. |
| Read a cursor ahead when it is opened | It helps only short cursors. Not built. |
| Read the dead member's log backwards, for the keys that it has written since the cut | **Chosen.** It costs nothing until a death, and changes no format. |

The log has no old values, so a reader that asks about one of those keys is still lost.

**Where to stop.** A log is not in the order of timestamps: a thread may take one before the cut, and append long after. But each thread has one such commit at most, and there are at most 512.
So 4,096 earlier commits, or the log's beginning, end the search. Without either, beyond 128 MiB, or after 3 s, the snapshot is lost as before.

**Who uses it.** Only handles that `outlasting_deaths` has made. Reports and drafts start again at once, as they did, and no commit's validation rests on it (`changed_until`).

**Cost.** After a death, each instance with such a transaction reads the end of that log once, beside the recovery.
