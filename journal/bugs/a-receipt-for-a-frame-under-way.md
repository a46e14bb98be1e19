# One blank disk stopped a takeover, over a frame that nobody had been promised

**How it showed.** By reading, as a relative of [the same in the logs](a-receipt-outlived-its-only-block.md). A frame of the storage metadata has reached one disk when a resync hands its receipt on to a third.
The control node dies, and the first disk returns blank. The takeover said that "no copy of the log has its last writes", and needed `--give-up-damaged-log-ends`.

**Cause.** The receipt was taken from the servers, which keep it before the write has ended elsewhere.

**Fix.** The control node hands on the receipt of the last write that it has itself seen to its end. It is the only writer, and a disk that holds a copy takes any later one itself. So no loss becomes silent.

**Test.** `no_receipt_is_handed_on_for_a_frame_of_the_metadata_that_is_under_way` (storage), which gave that error without the fix. It plants the receipt, and does not make the frame race.

**Cost.** None.
