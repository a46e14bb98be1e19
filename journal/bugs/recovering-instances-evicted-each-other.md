# Recovering instances evicted each other, or a join began their work again

**Found by** an independent test under load, with links of 50 Mbit/s behind a queue of 150 ms. After one kill nothing was paid for 61 s, when the test gave up, and four healthy instances had been evicted.
A review had read the second part: a recovery of over 10 s was begun again by the dead instance's return.

**Cause.** Nothing paced a recovery's reads, so its heartbeats queued behind them. The leeway for that, and the time for which newcomers waited, were fixed, whatever the recovery had achieved.

**Fix.** [681](../decisions/681-a-recovery-that-gets-on-is-left-alone.md). The same test now evicts nobody, and stalls for the 8 s that the link needs.

**Tests.** The pages' `churn::a_recovery_that_gets_on_is_not_begun_again_however_long_it_takes`, and `window::tests`.

**Cost.** Instances that are equally slow are borne while a recovery gets on.
