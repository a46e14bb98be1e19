# Every answer is checked against its request as it leaves

**Problem.** No answer names its request. Two unrelated bugs each sent one message too many, and drivers then gave one payment another's outcome.
Answers come from scripts, hubs, chains, refusals and the feed, so no one of those can vouch for the order.

**Options.**

- Check in `Client::send`. But a chain answers before its messages are taken from the input, and the feed writes its own bytes.
- Check the bytes just before they are written. That sees everything, and shares no logic with what it checks. Chosen (`wire/src/turns.rs`).

**On a violation** nothing that is still unsent leaves, since the false message is often the one before: the first of two `CommandComplete`.
The client gets a fatal 08007. XX000 was rejected, since the manual says that any other error had no effect. A debug build panics, so that every test looks for it.

**Limits.** It does not know how many statements a simple query has, and cannot recall what an earlier write has sent.
It walks the headers of all messages once; that was not measured.

Listing what may follow what showed a third case, [framing that was sent twice](../bugs/framing-was-sent-twice.md).
