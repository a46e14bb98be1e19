# An `INSERT` got no answer on a full file system

**Found by** an independent test of the disks. The file system beneath the sparse disks filled up, and an `INSERT` of 200 rows had no answer until room was made.

**Cause.** Two, of which the [watchdog](../decisions/680-jobs-count-their-progress.md) showed the first.

1. The hub gave the batch up after 6 s. But while flushes were behind it answered "still queued", which renews the request's deadline. Those flushes would never catch up.
   Its queue likewise counted as moving whenever a batch was let in, even in the place of one that had been given up.
2. Large work counts only the time in which a failure is in sight. A disk that answers every write at once, with an error, was none.

**Fix.** A batch that is given up gets 57P03, and a queue moves only if batches are decided. An online disk whose count of errors has risen within 2 s is a failure, which every member sees in its heartbeats.
`status` no longer says just to replace such a disk.

**Test.** `bounds::batches_and_large_work_are_answered_when_the_file_system_is_full`. Its first version passed without the fix: the simulator's full device refused the server's own records too, and so ended its boot.
The simulator now has a device that only refuses new blocks.

**Cost.** A batch that cannot commit within 6 s on a hub whose flushes are behind is refused, where it used to wait.
