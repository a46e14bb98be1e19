# A crash made blank pages unavailable, with no damage at all

**How it showed.** An independent review found it, and the simulator showed it. The control node dies in the first write of a block of the witness, which only one
disk has got, and that disk is resynced. The block was set aside beside the others' zeros, so its 339 marks counted as lost. Until a scrub, those pages
gave 57P03 whenever a mirror was away, and a recovery that needed one waited.

**Cause.** Nothing told a first write that was cut short from a block that had turned to zeros.

**Fix.** A sheet's first edition is known by its number. Set aside beside zeros, it leaves the sheet blank, as the sheet was while that disk was away.

**Tests** (pages). `a_crash_in_the_first_write_of_a_sheet_loses_no_marks`, which failed before, and `zeros_beside_a_later_sheet_that_is_set_aside_are_no_blank_sheet`.

**Cost.** None.
