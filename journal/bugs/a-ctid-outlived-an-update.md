# A ctid outlived an update

**Found by** a review of what the manual had excused.

**How it showed.** `UPDATE … WHERE ctid = $1` found a row that had changed since it was read, so that check lost updates.

**Cause.** It was only the row's key.

**Fix.** From level 5 on it ends with 64 bits of a hash of the row. A row that has all its old values again has its old `ctid`; the check then passes, as it would had the read come later.

**Test.** `written::applications`.

**Cost.** A query for `ctid` decodes and hashes whole rows. One that was read before `upgrade finalize` or `ALTER TABLE` finds nothing afterwards.
