# A stranger had 12 s for each stage of a handshake

**How it showed.** An independent review compared docs/security.md with P76, which promises 10 s. The audit's `loiter` allows 5 s for noticing the end, so it passed.

**Cause.** [Late heartbeats](late-heartbeats-keep-a-dead-instance.md) needed two round trips of 5 s in the second stage, and the limit was raised for every stage and caller.

**Fix.** Only the second stage has 12 s, and only after a greeting with the cluster's pass. A pass can be replayed, so whoever has overheard one gets those 2 s too.

**Test.** `handshake::a_stranger_has_ten_seconds_for_each_stage_and_a_member_twelve_for_the_second`.

**Cost.** A member whose greeting is over 10 s late calls again; that was 12.
