# Strangers got any number of handshakes

**Found by** an independent reading of the manual.

**How it showed.** By reading: whoever knew the cluster's id could have a TLS signature made for each connection, on the threads that answer heartbeats.

**Cause.** The lobby bounded how many handshakes were open, and not how many began.

**Fix.** After its greeting, a caller without a pass, or with one that has been shown before, waits for one of fifty turns a second. Members never wait. Accepting and reading a greeting stays unbounded, since a member is known only by that.

**Cost.** A process with the wrong secret hears so up to 10 s later during a flood.

**Tests.** `strangers_and_their_overheard_greetings_get_fifty_handshakes_a_second_and_members_any_number` (transport).

**Also tried.** `strangers.rs` now cuts and changes each byte of a stranger's longest conversation with every port, with TLS and without. Nothing stopped a process.
By reading, one thing can: an instance that is starting exits if most disks' addresses answer as another release. Such a release cannot prove the secret, and the exit is how an operator learns of a wrong program.
