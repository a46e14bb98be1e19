# Checking the promises after an independent review

The audit held every claim at 4faee0d, which had about a hundred bugs: its clients never did what set them off.
It now has *trades*, eleven small applications that run beside the ledger, and fourteen more faults.
A wait beyond its bound, and a refusal or an eviction that no fault explains, now fail `make audit`.
[docs/promises.md](../docs/promises.md) lists each promise with its judge.

Against 4faee0d the new work broke these claims, where the old work broke none:

| work | what the record showed |
|---|---|
| `scripts` | 1,500 acknowledged commits were missing; one transaction was committed in part |
| `queues`, `uploads` | jobs were taken twice; a resent key overwrote its row |
| `balances`, `sequences` | the latest balance lacked 300 payments; numbers were given twice |
| `migrations`, `guards`, `claims` | an index missed its own row; overdrafts passed their trigger; a session lacked the lock that it was told of |
| `intruders` | a role changed a table without a grant, and aborted an instance |
| `old-vote-majority`, `rot-before-resync` | 3,900 acknowledged writes were lost; the only sound copies were overwritten |
| `kill-behind-locked-row` | a payment that was absent after the recovery landed later |
| late heartbeats, single lanes | 12,000 refusals with no failure; the dead stayed; the healthy were evicted; stalls of 24 to 60 s |
