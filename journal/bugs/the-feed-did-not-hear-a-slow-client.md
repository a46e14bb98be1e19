# The feed did not hear a slow client

**Found by** an independent test of what Conclave assumes of other programs.

**How it showed.** With a backlog beyond the socket's buffers, a slot never moved, and its client was cut off after a minute.

**Cause.** Nothing was read while a write waited.

**Fix.** A write that waits is interrupted five times a second, for the client's messages and the check of its right. Only silence ends the connection.

**Test.** `feed::a_client_that_is_far_behind_is_heard`.

**Cost.** None.
