# The pages' checker knew only one history

**Found by** fresh seeds of the simulator.

**How it showed.** After `sites open`, a page was one version behind in 5 seeds of 100.

**Cause.** The test was wrong. The majority had written that page after the cut, and the operator gives up just such commits.

**Fix.** The checker forks at the cut. The opened site must show every version that had been published by then, and each side is judged by itself afterwards. Seeds 7000 to 7099 pass. A neighbouring test, which had dropped all checkers for this reason, has them again.

**Cost.** None.

**Tests.** `disks_that_were_only_cut_off_are_kept_out_too` (instance).
