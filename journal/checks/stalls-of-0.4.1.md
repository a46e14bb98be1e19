# The waits through faults

`scripts/stalls.py`, on a quiet virtual machine with 32 cores and one device: 8 instances, 24 disks, 10 million accounts and 3,000 connections. 0.4.0 and the changes of
[580](../decisions/580-old-runs-are-spared.md) and [581](../decisions/581-recovery-fills-the-links.md) ran in turn, both built without LTO. **Each figure is one run.** The books verified in all six.

```sh
S="scripts/stalls.py target/release/conclave --log-mib 500"
$S drain kill overload
$S --rate 140000 silence kill
$S --layout '--instances 8 --disks 24 --cache 256MiB' --log-mib 100 silence kill power
```

The longest wait of a survivor's client in ms, and the seconds until p99 was back:

| | bound | 0.4.0 | changed |
|---|---|---|---|
| **40,000 a second** | | | |
| the hub drains and rejoins | 100 | **187**, 0.4 | **178**, 0.4 |
| the hub is killed, with a standby | 500 | 367 | 295 |
| its heir 1 s later, without one | 500, 5 | **1,735**, 2.7 | **1,553**, 2.6 |
| both rejoin | 100 | **131** | 74 |
| three times the capacity: the share that settles; a quiet role's p99 | 90%; 50 | 115%; **53** | 104%; 37 |
| **140,000 a second** | | | |
| the hub and three disks fall silent | 1,000, 10 | 810, 3.1 | 809, 2.8 |
| the hub and its heir are killed | 500, 5 | **4,345**, not in 7 | **3,383**, not in 7 |
| both rejoin, into that backlog | 100 | **5,046** | **2,540** |
| **40,000 a second, caches of 256 MiB** | | | |
| the hub and three disks fall silent | 1,000, 10 | 746, 2.2 | 723, 2.2 |
| the hub and its heir are killed, each with a standby | 500, 5 | 212, 0.5 | 237, 1.5 |
| both rejoin | 100 | **175** | 73 |
| all are killed: seconds from the start until payments flow | 3 | 3.0 | 1.7 |

- A silent hub's own clients waited 2.0 to 2.1 s, which is the bench's patience. That is the figure that 0.4.0 published.
- The heir had no standby because on one machine the second is dropped above 70,000 a second, as while the log was filled. The pages opened after 0.25 s, and rebuilding 170,000 took 1.3 s.
- At 140,000 even the first kill passed over a ready standby, since 279 MB of the silent hub's log were not yet retired. The limit for that was doubled afterwards, and not timed.
- With small caches the accounts moved into runs, and the hub had a standby. So no real hub without one fell silent; the simulator's did.
- The highest rate was taken in a closed loop of 3 s, hence the shares above 100%.
- Not run: the heir's death at other gaps, `standby = false`, and a site's loss with the votes' shorter wait.

## A silent change of schema

It still stalls every table. The reasons of [483](../decisions/483-short-logs-without-a-standby.md) hold: every commit latches the one leaf, so a mend is a redesign.
