# A file's birth stopped a vote's move

[Runs now record their birth](../decisions/580-old-runs-are-spared.md) among their growths. Files of stranded pages have the same format, so they got one too, and they lie on the vote disks.
Filling a new vote disk goes through the resync's code, which asks of any file with a growth how far behind the disk is. That disk is online, and the control node panicked.
`zeros_or_garbage_on_the_only_online_copy_give_no_old_page` showed it, before any release.

**Fix.** An online disk holds nothing foreign. Files on the vote disks also get no birth, since a control node of 0.4.0 would still panic.

**Wrong guess:** a late errand of a finished resync. Ending such errands would have kept any new vote disk from being filled. The backtrace told otherwise.
