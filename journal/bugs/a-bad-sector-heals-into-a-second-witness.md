# A bad sector heals into a second witness

A resync that cannot hear two groups sets aside the sectors of a register that its disk has missed. It left alone one that could not be read just then. If that was later read aright,
it and one liar were two groups that agreed on an old mark or checksum: a silent loss within the budget.

Such a sector is now overwritten. Test: `a_bad_sector_that_has_missed_a_write_does_not_heal_into_a_second_witness`.
