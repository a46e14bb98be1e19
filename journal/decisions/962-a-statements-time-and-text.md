# 962. A statement's time is on the tape, and its text is what the hub has

**Problem.** The usual audit trigger calls `statement_timestamp()` and `current_query()`. A payment with it must still run on the hub, and a statement that is run again must see the same time.

| option | against it |
|---|---|
| Read both from the session | The hub declines, and each payment on a busy account takes the slow way. |
| Send both with every statement | All payments pay in bytes, and the hub's link fills first. |
| **Use what is there** | See below. |

**Decision.** In a transaction's first request the time is `now()`, as in PostgreSQL. For a later one it is noted on the tape, if a statement asks.
The hub has the text of each prepared statement already. It does not get that of a simple query, so `current_query()` in one runs at its origin.

**Figures.** 24 clients of pgbench with prepared statements, 20 payers, three runs of 5 s in turn. A trigger that writes `now()` and a constant costs the servers 159, 164 and 176 µs a payment.
One with both functions and `record := NEW` costs 156, 170 and 159.
