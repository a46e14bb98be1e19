# The roll from 0.5.0, on real processes

These ran once each on a busy machine, with debug builds from before the release's other changes of level 6 were all in. Repeat them on the release.

- `conclave-audit --program conclave-0.5.0 faults upgrade-back-and-finalize --upgrade-to conclave --lenient --clients 2 --thinking 20ms`, seed 12441744935172052717: every promise that it tried held. It did not judge the bounds on waits.
- A primary and a standby of 0.5.0, with an archive and 100 payments a second. Every process was killed into the new program, back, and forward again, and the archiver and the relay were replaced each time.
  `standby compare` found no difference after any roll, and the archive had no gap. 0.5.0 restored the latest moment after the new program had added a backup.
  The primary refused to be finalized before its standby. Afterwards 0.5.0 refused both the archive and a new backup, and a switchover lost nothing.
- Beside a 0.5.0 that served at level 4, the new `instance`, `upgrade` and `upgrade finalize` were each refused, and the level stayed.
