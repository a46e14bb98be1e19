# The proof of membership runs beside an open transaction's work

## The problem

A payment of seven requests settled a third of PostgreSQL's rate. A statement whose client was not at the hub took three round trips in a row: client, hub, and the hub's
to the vote disks. A commit took four, since the origin released its locks again and waited for the receipts. And the hub's worker had to wait in each statement, so it armed timers,
gave up its permit and called another.

## What was done

- **The origin asks the vote disks as it sends the request,** and the hub asks nobody. After the reply and its proof, the origin looks whether it knows the hub to be evicted. If so the reply is void.
- **A durable record that was appended after the request arrived is a proof.** That serves the next holder of a hot row, who waits for the last holder's commit anyway.
- **Rounds overlap if the vote disks are far:** when none of the last few thousand took under 0.4 ms. The quickest is used because load slows most rounds, and more rounds would add to that load.
- **A hub says that it has released,** and the origin then forgets the locks that this hub masters, unless a roll call has come since.
- **A statement wakes fewer threads** ([931](931-threads-for-open-transactions.md), which has all the figures), and threads poll only if the process's own processors are idle.

## Why an early proof is enough

The instance was a member after the request arrived. If it is evicted before it reads, it shows the moment of the eviction, which lies within the request. That needed four exceptions or repairs:

| what could be later than the eviction | so |
|---|---|
| a read that a disk had let in before its fence: a fence waits only for writes | the disk checks again when the read ends. Early proofs need level 6 for that |
| a snapshot, whose before-images the members drop | its answers ask afterwards, as before |
| a lock that came after a wait | the hub needs a proof of its own, or such a record |
| an advisory lock, which guards things outside the database | its answers ask afterwards |

A request that commits writes is its own proof, and a client at the instance that does the work gains nothing by asking early, so it does not.

## Wrong guesses

- That a hub which the origin does not yet know to be evicted could show nothing stale, since a recovery needs every member. It can: a page that the hub only *shares* is granted to a writer at once
  by a surviving lock master. `OriginTrustsEvictedHub` shows that stale row.
- The first tests never reached the case that they were for. A hub that did not know the statement's text had it sent again, with a new proof.
