# Lending a session to the hub

**The problem.** A hub declined whatever asked for the user, a setting or `txid_current()`. The origin then ran the payment, and took the hot pages away.
`audited.sql` settled 200 a second in pipelines on an idle 32-core machine. Even on one instance it was cut out of every chain, and settled 3,400.

## The user and the parameters

| option | against |
|---|---|
| Work the values out at the origin, and send them as arguments | Which names a routine asks for is known only as it runs, and `set_config` changes them. |
| Put the parameters into the chain's head | A worker keeps its plans for each head. Each `application_name` would have had its own. |
| Send them only to a hub that asks | One more state, in a path that is sent again after a hub's death. |
| Read them from the message, and build a configuration only for a `SET` | Savepoints and routines' paths keep earlier configurations, so there would be two kinds of those. |
| **Chosen: send them always, and keep the decoded ones by their bytes** | About 100 bytes more for each request. A session with over 8 KiB lends nothing, and is as slow as before. |

A hub sets only *labels*, which change nothing but what is shown. Those that outlast the transaction are in its reply, and so in its redo record. That includes the
empty value which a local setting of a new name leaves. The next call of the chain has them too, so `SET app.user` between payments cuts no chain.

## Identifiers

Each took a round trip to the control node, and one to the vote disks. Batching those would still have been a wait in the middle of each payment. Blocks for each member would break the promise that they rise.
So they are now a sequence, whose master follows the traffic, and whose draw is proved by the commit. Its ceiling is in the root tree, which every transaction reads. So it is raised by four million at a time, and never trimmed.
At the upgrade, a member first waits until the control node has stopped counting. No test forces that race.

## What it costs

*banks* in 16 pipelines, on an idle 32-core machine with 8 instances and 24 disks in memory, built without LTO or a profile. The ledger is `schema.sql` with one more column. Each ran for 2 s, and the books were verified.
The processors waited for the host for 84, 33 and 14 s in the three rounds.

| its default | the hub's µs for a payment | over the constant, by the sums |
|---|---|---|
| a constant | 35.0; 31.8; 29.8 | |
| `session_user` | 35.7; 32.4; 31.3 | 1.03 |
| `current_setting('application_name')` | 35.5; 35.3; 32.5 | 1.07 |
| `txid_current()` | 32.9; 36.6; 31.9 | 1.05 |
| `current_setting`, after a local `set_config` | 41.7; 39.5; 35.8 | **1.21** |

The last misses the target of 1.15. A setting copies the whole configuration, and its instruction is interpreted.

**A payment that needs nothing of its session** now carries it too. With 1,000 single connections on 8 cores of a busy machine, old and new in turn, it took the hub 31.1 and 28.8 µs, 23.5 and 27.6, 22.7 and 28.4,
31.0 and 33.7, 32.3 and 32.0, and 35.9 and 33.6. That is 4% more in sum, within the noise. [On 32 cores](912-the-hub-was-not-made-cheaper.md) the two quieter rounds had 4 and 9% more. In a profile, the function that finds the session has 0.24%.
