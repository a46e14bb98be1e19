# Backups counted on runs that they had not read

**Found by** an audit of 0.4.0.

**How it showed.** With `--read-all=false`, up to 31 backups counted as finished, and none could be restored.

**Cause.** Each read a thirty-second of what it shared.

**Fix.** The shortcut is gone. The flag is still accepted, since a scheduled backup that stopped would be worse.

**Test.** `a_backup_that_counts_is_sound_in_all_the_runs_that_it_shares`.

**Cost.** Those who gave the flag read the whole database from the store again with each backup.
