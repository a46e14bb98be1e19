# A role closed every listener

**Found by** an independent test of clients and their rights.

**How it showed.** A role with no grant sent 56 MB on a channel that nobody listened on. The administrator's listeners of another all got 54000.

**Cause.** All channels share one queue of 16 MiB, and a listener failed once its position had been trimmed, whatever had been there.

**Fix.** From level 5 on, trimming notes the last lost position for each of 4,096 hashes of channels. A listener goes on at the oldest row if none of its own has lost any.
A row for each channel would grow without bound. A queue for each role would drop one's notifications in silence, or close the listener all the same.
So a flood on a listener's own channel, or on enough others, can still close it. To end that, senders would have to know the slowest listener of any instance, and be refused.

**Cost.** Once the queue is full, a transaction that notifies writes two or more further small rows.

**Tests.** `a_flood_on_another_channel_closes_no_listener`, and a known issue beside it (session).
