# Rising keys in the bench

## The problem

Every transfer had a random bank and a random reference, so all connections wrote all over `transfers`, and that table was always hot.
Work went to the hub for that reason alone, which hid every mistake in predicting the accounts. Real banks number their own payments.

A transfer was a function of its thread and sequence number, and the journal kept one byte for it. But which connection takes an arrival depends on timing.

## The options

Only the last was built.

| option | |
|---|---|
| Deal arrivals to connections in turn | A stalled connection would hold up its share, unlike in every other case. |
| Keep each transfer's connection in the journal | The JSON would grow from a few bytes to megabytes for each second. |
| Believe the bank that the row has | A wrong bank would pass. |
| Put the connection in the reference | Chosen. |

A rising reference is bit 62, the run's series (20 bits), the thread's sequence number (30) and the connection (12). Scrambled references are
below 2^62, so a history lies under all of them, and the verifier can tell the two kinds apart. A journal names its thread's connections.

The costs: references have gaps, a thread can send a billion transfers in a run, and a later run may begin below an earlier one. It still appends at one place for each bank.
