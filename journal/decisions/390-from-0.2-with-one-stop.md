# From 0.2.0 to 0.3.0 with one stop

**Problem.** 0.2.0 promised that later upgrades roll. But chains of calls, batched reads and homes change most messages between instances. Speaking both would keep a second
copy of the forwarding path, which is the one being made cheap. The stored formats only gain variants that 0.2.0 reserved.

| option | verdict |
|---|---|
| Speak both protocols | Two hot paths, and every new feature behind a test of the level. |
| The first cold start raises the level by itself | No command, but a package's upgrade and a reboot would then close the way back unasked. |
| `conclave upgrade` joins, and a second epoch raises the level, as for 20d960c | It would write records of level 2 that 0.2.0 must be able to read. |
| `conclave upgrade` joins, and the epoch that admits it raises the level | Chosen. This release never writes at level 2. |

To the logs that epoch is a cold start whose member died at once, so kills, a move under way and a disk that is offline need nothing special. Only a disk that was in
the group and is now missing or blank is refused: it is most likely not mounted, and would have to be copied again.

The mechanism of rolling upgrades and its tests stay, between this level and a build that poses as the next.
