# An old control node's silence passed for proof of the logs

**Found by** an independent test of the fix for vote disks.

**How it showed.** While the control node ran 0.6.0, the new `status` said "All is well" 2 s after each swap. Three swaps and a kill left 22 of 350 updates.

**Cause.** Such a control node reports no refill, and `learn_from` took that for proof.

**The rule.** Only a program that can prove a thing is believed when it says nothing.

**Fix.** `learn_from` returns whose word there is. On that of an earlier release, a vote that came back blank or old, or has moved, is `unknown`. It does not count, the headline is "Not known", and the advice names the instance to restart.
A vote that came back with its contents is `kept`, and counts: each commit still has all the copies that it was acknowledged with. That keeps "All is well" for the steps of a rolling upgrade, which scripts wait for.

Two leads of the same test are closed too. A `disks` command no longer says "Done" because the control node has missed one poll, and with no view no vote counts.

**Test.** `levels::no_swapped_vote_disk_counts_on_the_word_of_an_earlier_release`.

**Cost.** A cluster with a swap among its last 32 epochs must begin its roll with the instances. The record keeps no older swap, so one that 32 epochs have followed counts as kept.
