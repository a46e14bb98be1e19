# What the steady time does not mend

These were reasoned through, and none was built. The first three have a test that is expected to fail.

| bug | option | against |
|---|---|---|
| `clock_timestamp()` runs back under a lock, if clocks differ | Give the steady time | After one wrong clock, rows would get tomorrow's date until a cold start. |
| | The same, held near the time of day | It then stays that far ahead of `now()`, so a query up to `now()` misses rows. A greater skew still shows. |
| | Next to try: a second time in each reading, which stands still and is bounded where it enters | Locks' grants must carry it too. |
| `txid_current()` falls after a promotion with loss, if clocks are behind | A copy begins a day above the stored ceiling | No margin is enough, since the ceiling is only as new as the last identifier. The leap would also end a period. Identifiers first need a counter of their own. |
| `latest` passes on an old copy of an archive | None | Its files are just those of an archive whose cluster was lost then. The restore prints how far it reaches. |
| A position of another history passes for a current one | Put the timeline into the position's low bits | Clients compute positions of their own, and any number within a commit is a valid one. |
