# What production clusters do, and what Conclave takes from them

This is a reading of manuals, source code and operators' reports, not a measurement. What is said of
Oracle is mostly second-hand.

## The common recipe

Every shared-disk cluster does three things when a node fails, and always in this order.

1. **Decide who is in.** Nodes beat over the network and also on a few shared disks. The disks settle
   what the network cannot: after a split, both halves can still read them, and so agree on which half
   goes on. Oracle, Dameng and openGauss keep the larger group and break ties by node number. Where the
   disks must hold a decision and not only a pulse, as in sanlock, it is made by Disk Paxos.
2. **Make sure the loser has stopped.** Oracle and Dameng leave a message on the vote disk and trust the
   victim to obey it. OCFS2 trusts it to reboot itself, and sanlock and SBD trust a watchdog. Veritas,
   YashanDB and openGauss have the storage itself refuse the victim, through SCSI reservations. Ceph's
   storage servers do the same from a numbered map.
3. **Recover its work.** Survivors rebuild the lock directory, read the dead node's redo to learn which
   pages it had changed, and replay those. Oracle, oGRAC and openGauss close the whole directory until the
   log has been analysed, and then block only the affected pages. Dameng suspends every session. Then
   all of them roll back the dead node's open transactions.

## Why it takes them a minute

Default detection times are 30 to 60 s on the network and 60 to 200 s on disk. We see two reasons.

- **Where the fence is a promise by the victim, the timeout is part of the safety argument.** The
  survivors must wait until it has surely noticed, and until its last write has surely landed. No finite
  wait covers a paused process; OCFS2's source and YashanDB's manual both admit the gap.
- **Heartbeats share a path with data.** I/O schedulers, memory pressure and slow arrays have each evicted
  healthy nodes, and the usual cure was a longer timeout.

Reservations remove the first reason, but have holes of their own. An evicted node may simply register
again. The generation number does not survive a power cycle. The usual mode still lets it read. And disks
fenced one by one can end up owned by different sides, which is why Veritas first races for a majority of
coordinator disks.

## What we take

| from | what | our change |
|---|---|---|
| Oracle, Dameng | vote disks; the larger side wins, then the lowest number | late on disk but alive on the network is not dead |
| sanlock, Disk Paxos | agreement through the disks alone, so one node can be a cluster | our disk server can refuse a lower ballot, which is simpler |
| SCSI reservations, Ceph | the disk does the fencing | the key names one life of a node and never returns; reads are refused too; the fence waits for writes in flight |
| Veritas | win the vote disks before touching the others | anyone can finish an interrupted fence |
| the false evictions | heartbeats need a lane of their own | separate threads, connections and device queue |
| VMFS | a write that timed out may have landed | a new session drains the old one first |
| ASM, openGauss DSS | mirrored extents, cached maps, one node that changes them | freed extents wait until no member can still write to them |
| Oracle RAC | pages go from cache to cache after their redo is durable; one log for each instance | only committed changes are logged, so there is nothing to roll back |
| openGauss, instant recovery | index the dead log, and rebuild a page when it is asked for | |
| FoundationDB, TigerBeetle | run the real code in a seeded simulator | it must also *pause* a process, the failure that fencing exists for |

The thread through all of it: no safety argument mentions a clock. A wrong suspicion then costs a rejoin
and never data, so we can afford to suspect after two seconds.

## What we leave

- **Self-fencing and leases,** for the reason above. Their absence has a price: fencing stops writes but
  not answers from a cache, so an instance must confirm its membership before a read-only answer leaves.
- **A broadcast at every commit,** as in Oracle. One slow instance then slows them all.
- **Moving busy pages to each writer.** Published results for eight nodes fall to two or three times one
  node's rate once writes are shared, and we found none for skewed writes over TCP. A ledger's writes are
  very skewed, so we expect to have to move the transaction to the page instead.
