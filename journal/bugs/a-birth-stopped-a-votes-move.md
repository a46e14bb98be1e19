# A file's birth stopped a vote's move

[Runs now record their birth](../decisions/580-old-runs-are-spared.md) among their growths. Files of stranded pages have the same format, so they got one too, and they lie on the vote disks.
Filling a new vote disk goes through the resync's code, which asks of any file with a growth how far behind the disk is. That disk is online, and the control node panicked.
`zeros_or_garbage_on_the_only_online_copy_give_no_old_page` showed it, before any release.

**Fix.** An online disk holds nothing foreign. Files on the vote disks also get no birth, since a control node of 0.4.0 would still panic.

**Wrong guess:** a late errand of a finished resync. Ending such errands would have kept any new vote disk from being filled. The backtrace told otherwise.

**A second effect, which an independent review found by reading.** 0.4.0 lists the moves of any file that has a growth. If a disk that such a run has moved to is then rolled back, a resync distrusts its blocks,
and overwrites a sound one even where the mirror has rotted. 0.4.1 now never distrusts a run so. **That has no test,** and a resync by 0.4.0 itself still can, which is a known issue.
Borrowing a field that an older release interprets was the mistake: births should have had a level of their own.
