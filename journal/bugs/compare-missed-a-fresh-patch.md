# `standby compare` missed a fresh patch

**Found by** an independent test of the operator's tools. Of two equal clusters it said "Differences: 133334", just after a large `UPDATE`.

**Cause.** The control node hashed by a manifest from before the patch. **Mended:** it reads the manifest before each digest, which is all that it costs.

**Test.** `a_comparison_sees_a_patch_that_another_instance_has_just_listed`.
