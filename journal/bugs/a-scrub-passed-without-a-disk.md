# `scrub` passed without a disk

**Found** by an independent test of the promises, on 0.4.1.

**Symptom.** With a disk away throughout, `conclave scrub` said so, but exited with 0. The reference says 1.

**Cause.** Making no further pass while a disk is still away was taken for success, and a test demanded that.

**Fix.** A pass that has missed copies exits with 1. Scripts that scrub beside a dead disk now see that.

**Test.** That of the scrub in conclave's `settlement` now demands the failure.
