# `--to-time latest` passed over the lost end of an archive

The manual admitted it. With the whole folder `stream` left out of a copy, the command succeeded with the backup alone. So it did after a break,
for as long as the new backup took.

**Mended:** `end-of-stream`, outside that folder, names the last volume. An empty volume after each full one would have needed no rewriting, but goes missing with
the rest. A copy of the whole directory from an earlier time still cannot be told from an archive that was stopped then.
