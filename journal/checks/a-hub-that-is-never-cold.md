# A hub that is never cold, on separate machines

## The questions

They were written before any machine was borrowed. On one machine a round trip costs nothing, and a gigabyte crosses it in a moment.

| | question | the least that can answer it |
|---|---|---|
| 1 | At 40,000 payments a second with TLS, how long does a survivor's client wait when the hub falls silent three times in a minute, with warm spares and without? How soon is a spare ready? | 8 instances of 8 cores, 8 hosts of disks and one of clients: 88 cores |
| 2 | How soon is the full rate back after everything has stopped? | the same |
| 3 | How much may a move of many pages have in flight before it holds payments up? | the same |
