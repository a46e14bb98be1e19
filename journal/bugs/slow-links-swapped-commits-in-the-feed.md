# The feed swapped commits where the mesh was slower than a commit

**Who found it.** An independent test of what 0.6.0 assumes about its surroundings.

**How it showed.** With 20 ms between two instances, and one just restarted, the feed swapped 173 of 228 pairs of commits, each of which was acknowledged before the next began.

**Cause.** The stream orders unrelated commits by their steady times. Members agree on that only to within a message's journey, and the code took a commit to last longer. A newcomer begins one journey behind.
So does, in time, any member whose oscillator is slower than another's.

**Fix.** A commit is acknowledged only once every other member's steady time is known to be beyond it. See [decision 1350](../decisions/1350-a-floor-of-the-steady-time.md). It takes effect at level 7.

**Tests.** `feed::order::unrelated_commits_keep_their_order_over_slow_links` has a fast oscillator, a restart of one member, and a restart of all. Each of the three fails with the planted bug `AnswersOutrunClocks`.
`no_commit_waits_for_a_silent_members_time_or_for_any_without_a_reader` bounds the cost.
