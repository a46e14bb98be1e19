# One wrong clock aged every session in `pg_stat_activity`

**Who found it.** An independent test of clocks, on 0.6.0.

**How it showed.** On an instance whose clock was ten minutes slow, a job that ends transactions older than five minutes ended 4 of 4 that were under a second old.

**Cause.** `pg_stat_activity` dated sessions by the machine's clock, and `now()` is the cluster's.

**The rule.** Whatever is compared with a time of the cluster's is one too.

**Fix.** The sessions' times, `stats_reset`, the lags and the backup's age in the metrics, and the time of a reader's break now come from `Day::now`.

**Test.** `wrong_clocks::sessions_have_their_true_ages_on_an_instance_whose_clock_is_wrong`.

**What is left.** The scrub's schedule, the rest after a crash loop, and the time of sending in the feed's messages go by the machine's clock. None is compared with a time of the cluster's.
