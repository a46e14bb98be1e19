# A draft yielded in a true deadlock for ever

**Found by** seed 3 of `batches_have_a_serial_order`, once other fixes had changed its schedule.

**How it showed.** An open transaction's `COMMIT` got no answer. Its bulk change met another's lock, let go in a deadlock and ran again, three times a second.

**Cause.** One whose client knows of locks may yield only once, but a wait for another hold allows it once more. Each of its runs had such a wait.

**Fix.** That is allowed 16 times between two answers. Then the cycle counts as a deadlock.

**Test.** Only that seed, which failed before. No test forces the case.
