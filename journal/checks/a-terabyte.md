# A terabyte

## The questions

They were written before any machine was borrowed. One machine has 70 GB, and its round trips cost nothing.

| | question | the least that can answer it |
|---|---|---|
| 1 | Why does loading take twelve times its limit? Does a tenth of a terabyte get through the whole timetable below? | 8 instances, 12 hosts of disks and 4 of clients: 120 cores |
| 2 | Does a ledger of 1 TB hold 40,000 payments a second for half an hour, beside a scan of a whole table, a rise of the horizon, and power cuts of the hub, of a host of disks and of everything? Is every row right afterwards? How fast are repair and `check`? | 110 hosts of one disk, as each has 22 GiB; 16 instances and 8 clients, to load and verify within the hour: about 320 cores |
| 3 | Do 16 instances settle three times as much as 4, for minutes and through flushes? | 16 instances, 12 hosts of disks, 5 of votes and 6 of clients: about 230 cores |
