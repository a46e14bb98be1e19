# Sixteen instances against four

## The questions

They were written before any machine was borrowed.

| | question | why 32 cores cannot answer it | the least that can |
|---|---|---|---|
| 1 | Do 16 instances settle three times as much as 4, for minutes and through flushes, for separate ledgers and for tenants with 3% crossing? | Clients, disks and eight instances of two cores fill one machine. | 16 instances of 4 cores, 12 hosts of disks, 5 of votes and 6 of clients: 180 cores |
| 2 | With TLS, what do the hub's power cut and a starved host of disks cost at 40,000 a second? | A kill closes the sockets, and all disks share one device. | the same machines |
| 3 | Does the customer's first scenario pass at its full size: 40,000 payments a second for half an hour, on 24 saturated disks? | Saturating 24 disks on one device starves the logs and the processors with them. | 8 instances, 12 hosts of disks, 4 of load and a judge: about 100 cores |
