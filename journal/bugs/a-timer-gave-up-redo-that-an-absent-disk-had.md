# A timer gave up redo that an absent disk had

**Found by** a review of 0.4.1. All readers were broken once redo had been unreadable for long enough, and time beside an absent vote disk counted towards the 10 s without one.

**Mended:** damage counts only while every vote disk is online. Otherwise the collector waits until the ring has wrapped. **Cost.** The readers lag meanwhile.
A ring that wraps while the spool has no room still breaks them, since no commit may wait for the stream.

**Test.** `no_timer_gives_up_redo_that_an_absent_vote_disk_has`.
