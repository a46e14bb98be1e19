# An afternoon before an offset was stored as another moment

**Found by** an independent test of a user's week. Drawing texts beside PostgreSQL 15 found the relatives.

**How it showed.** `2026-03-04 11:45 PM+0100` was loaded as 8 March, 15:45. `'1:30 1.5 days'` was another interval than PostgreSQL's. `Wed 2026-03-31`, `4 2026 Mar`, `UTC-+01` and `'30min1 hr'` were accepted, which PostgreSQL rejects.

**Cause.** Any word before a plus was taken for a zone in the notation of POSIX. PostgreSQL first asks whether the word is a keyword. The reader knew its keywords only as arms of a `match`, after that choice.

**Fix.** One table, `Keyword`, decides where a word ends, in dates and in intervals. The other notations are refused. A stored literal keeps its old value, and `finalize` names it: see [the decision](../decisions/1340-the-reading-of-a-stored-text.md).

**Test.** compatibility `times`: 20,000 texts, as files spell them and jumbled. Whatever gets a value must get PostgreSQL's.

**Cost.** A few texts that PostgreSQL rejects no longer load. Moments that were stored wrongly cannot be told from right ones, so the changelog says which files to load again.
