# On a late link, each reset of a connection held a read up for 18 s

**How it showed.** The storage's `lanes::blocks_that_are_late_for_all_get_through_and_nobody_is_blamed`, seed 2: with every disk 4 to 5 s away, a read took over 30 s.

**Cause.** Traced in that run: the simulator's fault "drop a data connection" struck the same read twice, at 35.4 and 53.1 s. Each time the read waited for a new
connection, which takes three round trips, although the client had three others open to the same disk.

**Fix.** When a connection is lost after 3 s without a sign of life, its reads go over another of the client's connections, though never the log's. They take their
silence with them, so a hung disk is reported as soon as before. Writes stay: only a new session of their own lane waits for those that the old one had taken.

**Test.** That one, unchanged. Its run is the same up to the first reset.

**Cost.** Such a read has another priority at the disk.
