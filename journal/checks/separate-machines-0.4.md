# Release 0.4 on separate machines

Nothing since 20d960c has run on more than one machine.

## The questions

They were written before any machine was borrowed.

| | question | why 32 cores cannot answer it | the least that can |
|---|---|---|---|
| 1 | Is every acknowledged payment there after a power cut at peak: of a home, of a host of disks, of a machine with both, and of everything? How long do clients wait then, when a machine falls silent, and when a site is lost or cut off? | A kill keeps the page cache and closes the sockets. | 4 instances, 6 hosts of disks, a far vote and 3 of clients: about 80 cores |
| 2 | Do 16 instances settle three times as much as 4, and 500,000 a second, for many ledgers and for tenants with 3% crossing? Which offered rate keeps p99 within 25 ms? | Clients, disks and eight instances of two cores fill the machine at 260,000. | 16 instances of 8 cores, with disks and clients: about 230 cores |
| 3 | What does a payment of one ledger wait over a real network, at 2,000 and 40,000 a second, against 20d960c? | [Delayed links on a busy machine](../decisions/473-round-trips.md) did not settle it. | the machines of 1 |
| 4 | Does the largest ledger that can be loaded hold 40,000 a second in the full mix, through a rise of the horizon and the loss of the hub and of a host of disks, with every row right? | Its device has 70 GB. | set by the loader's rate |
