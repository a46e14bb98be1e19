# One bad disk rolled back the list of files

**How it showed.** The last frames of one of two copies of the metadata turned to garbage. A restart of the other disk copied that over it, and the
next control node took it for the end of the log. An acknowledged `fs create` was gone.

**Cause.** The metadata was resynced by copying, and garbage or zeros were a legal end of its log.

**Fix.** A resync now writes a checkpoint from memory, and copies nothing. The place after each frame holds a filler before the frame is written, so
anything else there is an error. A half is struck out once the next checkpoint is durable, so that losing that one cannot bring back the old.

**Tests.** `a_resync_does_not_copy_garbage_over_the_other_copy_of_the_metadata` and `the_loss_of_a_whole_half_does_not_bring_back_the_one_before`, which
failed before, and `garbage_or_zeros_over_the_last_frames_are_an_error_and_not_the_end`. `a_record_that_reached_only_a_late_disk_never_takes_effect_afterwards`
made a frame unwritten by zeroing it; it now puts back the filler that the place held.

**Cost.** One more write for every 16 blocks of the log, two for a checkpoint and two for a takeover.
