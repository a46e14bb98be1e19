# Bad sectors lost a disk, and stopped a rebuild

**How it showed.** With one unreadable sector on each mirror, at different places, one disk was distrusted and never came back. One in the unused
padding of a run kept a dead disk from ever being refilled or replaced (`bad-sector-stops-a-rebuild`).

**Cause.** Any read error had the whole disk compared in full, and any read error ended a resync or a move.

**Fix.** A read that fails is narrowed down to blocks (`mirror::sectors`). Those read as damaged, and their owner writes them again from the mirror.
A resync or a move logs the file and block if no copy is sound, and goes on. Only a device that can read nothing at all is distrusted.

**Tests.** `a_bad_sector_on_each_mirror_costs_neither_a_disk_nor_a_read`, `a_rebuild_goes_on_past_a_bad_sector_of_its_source` and
`a_bad_sector_is_mended_where_it_is`. All failed before. The simulator's drives can now have bad sectors.

**A changed test.** The planted `MoveIgnoresRaces` survived its 200 seeds once moves read both copies: later writes had nearly always hidden it. It now has a
scenario of its own, whose writer stops after the first copy, and which looks at every copy of every block.

**Cost.** About twenty reads for each bad sector that is met.
