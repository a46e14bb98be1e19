# A flood from a member's address kept it out

**How it showed.** By reading. 1,024 connections from a member's host, within one handshake, pushed that member out of a listener's lobby. Each stranger
that a disk or an admin port refused also got a line in the log.

**Cause.** Until its handshake ended, a caller was known only by its host.

**Fix.** Half of the greeting's random bytes are now a *pass*, made with the cluster key. A caller that shows one leaves its host's crowd, and is displaced only
when no stranger is left. A greeting that is overheard and repeated pushes out only its own copies. Each port logs one refusal a second.

**Tests.** `connections::a_flood_from_a_members_own_host_does_not_keep_it_out`, in which a caller without a pass is pushed out as every caller was;
`lobby::strangers_get_one_line_a_second`.

**Cost.** The caller's nonce had only 64 bits [for a while](a-handshake-has-half-a-nonce.md). The greeting keeps its size, and one without a pass is served as before.

**Left.** A caller is a stranger between its connection and its greeting, which follow each other with no round trip. A SQL client has no secret to show before its login ends,
so a flood from its own address still keeps it out: a known issue. To prefer callers that have got further was weighed, but a stranger can get as far as the last message.
