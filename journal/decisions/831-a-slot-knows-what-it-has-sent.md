# A slot knows what it has sent

**The problem.** After all disks were put back, or between two restores, a client's old position could lie in its slot's backlog by a chance of about 1 in 2,000. It then missed commits in silence.

**The wrong guess.** [We had held](../bugs/a-position-of-another-history-can-pass.md) that no fix exists, since the slot's own client would send the same number. That needs two clients of one slot.
With one, the slot of this history has never sent that number.

| option | against |
|---|---|
| Store each position before it is sent | A commit for each tick of each slot. |
| A flag for "has sent something", cleared at each leap | Reading and advancing must both keep it right at every leap, and the refusal would come only once the reader reaches the leap. |
| **Chosen: a ceiling, raised by 64 MiB before the slot sends beyond it** | One commit for each 64 MiB. A new slot's ceiling is its start, and every leap is longer than the headroom, so neither needs a rule of its own. |

Debezium starts from `pg_current_wal_lsn()`, which no slot has sent. [That answer is stored](830-no-behaviour-by-a-clients-name.md), and is admitted too.
Any other client that starts from such a position must advance its slot first. `pg_replication_slot_advance` is an order to pass over changes, so it refuses only a position within a leap.

Nothing tells what a slot from level 5 has sent. Its client is believed at its first start at level 6, and the ceiling then begins at the end of the feed.
