# A transaction is a script, and its answers are one stream

**Problem.** A procedure call, a pipeline and an interactive transaction must all survive conflicts:
the first two unseen, the third if its client cannot tell. Any of them may have to run on another
instance. And the forms blur: a pipeline whose result is too large to hold becomes interactive in the
middle of a statement, and `COPY` answers before it has its data.

**Options** (reasoned, not measured).

| | why not |
|---|---|
| A retry loop for whole transactions, and a statement log for interactive ones | Two mechanisms, and a third for the passage from one to the other. Forwarding would need both. |
| Keep each statement's answer, and compare on replay | A report of ten million rows would be kept whole, and sent to the hub. A statement that is half delivered has no answer yet. |
| Compare what was read, not what was answered | `SET balance = balance + x` reads the balance, so it would always fail on a busy row. |
| **Hash all that has left as one stream; a second run owes that stream first** | Chosen. |

A transaction is a list of steps that no longer depend on the session's names. What has left is a
length and 128 bits of SHA-256. A whole transaction is the case where the length is zero, and it hashes
nothing. Forwarding an interactive commit is the same message as forwarding a call, with 17 more bytes.
Errors are in the stream too, so an error under a savepoint must come again.

Time, random numbers and sequence values are kept on a tape and drawn again, but only to make a match
likely. If the tape is wrong the hash differs and the client gets 40001. The one place where that was
not enough: a bulk load that a later run takes over has used sequence values which that run does not
draw, so they are cut out of the tape, or the next `nextval` would repeat them.

**Naming statements to the hub.** Numbers agreed between two instances would need a table for each
pair, rebuilt at each change of membership. A statement is named by a hash of its text instead: 16
bytes, no state, and the hub has nearly always seen the text from its own clients. The hash is
cryptographic because a role that could forge one could have its text run under another's grants.
Arguments are sent decoded; the origin needs them so anyway, to foresee the keys.

**The hub declines rather than copes.** Anything that needs the session (`currval`, `current_user`),
another schema version, a held table, or more than 2,048 rows or instructions is handed back untouched.
So the hub needs no cancellation, no streaming and no session state.

**Given up.** A cancellation or a timeout cannot be repeated by a second run, so it ends the whole
transaction, even under a savepoint. (No longer: a savepoint now survives both, as in PostgreSQL.)
