# An empty file lengthened an encrypted archive

**Found by** an independent test of backups.

**How it showed.** With the last volumes replaced by an empty file, `restore --to-time` succeeded with none of 100 rows.

**Cause.** The name of an empty volume says how far the archive reaches, and such a volume was never opened. A damaged `end-of-stream` passed for none if no volume was left.

**Fix.** The volume that a route rests on is opened, which takes the key. A damaged end always refuses `latest`.

**Test.** `nobody_without_the_key_can_make_an_archive_seem_to_reach_further`.

**Cost.** None.
