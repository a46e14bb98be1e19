# A slot that had been refused was still listed

**Found** by an independent test of the promises, on 0.4.1.

**Symptom.** Just after 53400, `pg_replication_slots` had the refused slot, so dropping all listed slots failed with 42704.

**Cause.** Its row was removed in the background.

**Fix.** It is removed before the error is given, which makes that a few commits later.

**Test.** The one in `feed::slots` that makes slots until they are refused now looks for the last.
