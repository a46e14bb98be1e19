# Takeovers filled the spool

**Found by** an independent test of many cold starts.

**How it showed.** A slot that was not being read was lost as too far behind after 151 starts, with hardly any commits.

**Cause.** Each collector began a file of full size, and the unused rest of its last one counted against the readers.

**Fix.** A collector's files begin with one extent, and double.

**Test.** `a_reader_that_is_away_outlasts_a_hundred_cold_starts`.

**Cost.** A takeover still leaves up to one extent (4 MiB) unused, or as much as its collector had written, until the readers have passed it.
