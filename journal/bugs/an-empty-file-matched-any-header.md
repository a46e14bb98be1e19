# An empty file matched any header

**Found by** two independent tests.

**How it showed.** `COPY … HEADER MATCH` of a file that was cut to nothing succeeded. PostgreSQL gives 22P04. By reading, a last line `\.` without a newline was also dropped, where PostgreSQL takes it for data or fails.

**Cause.** The header was checked only when a line had been found.

**Fix.** The end of the input counts as an empty header. The end marker needs its newline.

**Test.** `drivers/files.py`.

**Cost.** None.
