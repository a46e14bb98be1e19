# A node in a crash loop could skip its rest

**How it showed.** `stalls::an_instance_rests_for_longer_after_each_crash…` failed once other fixes had shifted its timing.

**Cause.** Rests are reckoned from the history of decided records. If one epoch both evicted a node's life and admitted its next, no record had yet counted that end.

**Fix.** While a life is short enough to earn a rest by ending, the node's next life is not admitted in the epoch that ends it (`Career::rest`).

**Test.** The same, unchanged. It fails without the fix.

**Cost.** Such a node waits for one more epoch if its life ended by another's fault and earns no rest.
