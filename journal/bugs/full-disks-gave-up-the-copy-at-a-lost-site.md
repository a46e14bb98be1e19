# Full disks gave up the copy at a lost site

**Found by** a review of sites.

**How it showed.** A minute after a site's loss, nearly full disks had their old runs compacted. One bad sector then lost rows that the absent site had had.

**Cause.** A timer preferred space to the second copy ([580](../decisions/580-old-runs-are-spared.md)).

**Fix.** That exception is deleted. Young runs may use the headroom for their merges. An old run goes once all its rows are deleted, replaced or retired, which writes nothing: two counts, with it and without it, show that.
Merging it with its tombstones in the hope of an empty result was rejected, as that takes its neighbours along.

**Cost.** Disks that are full while a site is away refuse writes with 53100, until whole runs have gone or the site is back. **Open:** a part of an old run frees nothing, and the head of an old backlog is not cleared. Both need a manifest that can clip a run's keys and give back its extents.

**Tests.** `old_rows_keep_two_copies_on_full_disks_while_a_site_is_lost` (storage); `an_old_run_goes_with_its_last_row_while_a_site_is_away` (instance).
