# Open: a call hangs after all disks have failed their reads

**Who found it.** The simulator: `every_promise_is_kept_in_more_seeds`, seed 95, at the commit "Update the known issues, and record a paused guest's limits". Later commits give that seed another history.

**How it shows.** All six disks fail their reads from 8.0 to 11.7 s. Disk 1 is killed at 8.3 s, and starts again at 12.1 s. A long `CALL` on instance 4 then gets no answer for 40 s, and a checkpoint waits for instance 1 for as long. Disk 1 answers no heartbeat after its start, and instances report it as failed with its earlier boot.

**The cause** has not been traced. No row was wrong.
