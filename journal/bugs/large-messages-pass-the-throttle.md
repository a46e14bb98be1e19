# A role's large messages starved other clients

**How it showed.** On a saturated machine `a_role_with_many_connections_cannot_take_the_memory` once got 19 commits, against 20. With the test and twelve busy
loops on one processor, its round of portals got 4, while the round before it got 57.

**Cause.** The throttle counted only the time of requests that compute for over 1 ms. A `Bind` of 100 KB is answered at once: its cost is in receiving it. So 200 such
connections stayed in the scheduler's queue, and each step of another client's commit waited behind them all.

**Fix.** The time that a batch of over 16 KiB takes to receive counts towards the role's share. Under the same load that round now gets 61.

**Test.** That one, unchanged. It shows this only on a starved machine.

**Cost.** A role's request reads the clock a few more times.
