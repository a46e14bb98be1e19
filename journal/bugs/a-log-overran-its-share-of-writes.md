# A log overran its share of a device's writes

After four waits that no append cuts short, a log makes 256 writes without pacing. It went on with them when more logs became busy, and its share shrank.
`busy_logs_share_the_writes_of_a_device` had one seed, and failed for two of the next seven. A change to the fillers gave that one another history.

The rest now holds only for the interval in which it was earned. The test has six seeds. Only speed was at stake.
