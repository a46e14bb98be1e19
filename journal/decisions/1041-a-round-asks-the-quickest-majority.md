# A round asks the quickest majority

Each statement of an open transaction waits for a round to the vote disks. When those are near, a round costs more in sending than in distance: a tenth of an instance's time went to its sockets to the disks.

| option | |
|---|---|
| Ask all five | As before. Five threads must be woken, or poll. |
| Ask a fixed three | A slow one among them slows every statement. An earlier trial of three lost 12% on hot rows. |
| **Ask the three that answered first in the last full round** | Chosen. Every 64th round is full. So is one that has taken 1 ms, or has met a refusal or a new epoch, and any while the disks are far. |

What passes a round is unchanged, so only time can be lost: a millisecond or two, once, when one of the three falls silent.

By itself it gains about a fifth for one connection: 281 to 331 payments a second against 245 to 308, in three runs each on eight busy cores. There it lost about a tenth at 64 and 256 connections (7,721 to 9,258 against 8,692 to 10,055),
since a round waits for the slowest of three sleepers. It is kept because only three disks then poll, and because the figures of [1040](1040-why-open-transactions-were-slow.md) were taken with it. All five with polling were not tried.

At one commit of this work, none of the four seeds of `whoever_loses_at_its_origin_goes_to_the_hub_and_takes_effect_once` reached the path that it demands; its other assertions held. Five of 40 seeds reached it then, and 11 of 40 before.
It passes at the next, unchanged, but only by its schedule. It [now forces that path](../checks/review-of-polling-and-replicas.md#changed-tests).
