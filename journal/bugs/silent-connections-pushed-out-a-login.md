# Silent connections from a client's host pushed out its login

**Found by** [reading](a-flood-keeps-a-member-out.md).

**How it showed.** 4,096 connections from a client's address within its login closed it, although they sent nothing.

**Cause.** A full lobby dismissed the host's oldest caller, however far that had got.

**Fix.** A login has three steps, and a caller's age begins anew with each. A host loses the oldest at its most crowded step.

**What no lobby can mend.** Up to the proof, a stranger at that address can send just the bytes that the client does. So any bounded room must turn one of them away blindly.
Keeping the old ones moves the refusal to the door. Accepting nobody meanwhile fills the kernel's queue, for other hosts too. Always dismissing the least advanced lets one newcomer push out another.

**Cost.** A flood that does follow the protocol needs a third of the places within one round trip, where it needed all within three.

**Tests.** `a_flood_from_a_clients_own_host_does_not_keep_it_out` (wire), and a known issue beside it for the flood that follows the protocol.
`no_bounded_lobby_can_keep_a_client_among_strangers_who_send_the_same` has the histories that look alike.
