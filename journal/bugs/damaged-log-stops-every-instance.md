# A log that was damaged on its only online copy stopped every instance

**How it showed.** The sweep of `one_bad_disk`, seeds 219, 234 and 540. The instances gave up, although a sound copy was on a disk that was about to return. With them went its resync.

**Cause.** Sealing reported damage at once, whether or not it had seen every copy.

**Fix.** While any disk is not online, the control node tries again at each epoch before it reports damage.

**Mended [later](a-lone-log-drops-its-last-writes.md).** If every instance crashed meanwhile, the resync cannot know that the returning copy is current, and sets it aside. A block with records is still used, since it names its place.
A filler or a directory is not: it may stand where a later write was. That stayed an error, in about 1 seed of 150.
Mending it needed a witness of each log's last write.

**Test.** `a_log_that_is_damaged_on_its_only_online_copy_waits_for_the_other` (redo).

**Cost.** With a disk away, such damage is a wait and a line in the log, where it was an exit.
