# Commands killed at each step

`scripts/kill-commands/run.py` kills a command just before its nth message, rename, flush or new process, runs it again, and checks the rows, `check` and `status`.
It tries each of the first 20 steps, and later ones about 5% apart. It ran once, on a debug build of 40b51eee, with no load. It takes a quarter of an hour, and is not in `make test`.

| commands | kills | last step | failures |
|---|---|---|---|
| `init`, `up`, `down` | 179 | 1,269 | 0 |
| `instances add`, `restart`, `remove` | 184 | 333 | 0 |
| `disks add`, `replace`, `remove`, `rebalance` | 184 | 180 | 0 |
| `secrets add-key`, `retire-key`, `password` | 9 | 4 | 0 |
| `fs create`, `extend`, `truncate`, `rm`; `check --repair` | 30 | 8 | 0 |
| `backup`, `backups --keep`, `restore` | 149 | 1,208 | 0 |
| `standby create`, `switchover`, `promote` | 140 | 1,471 | 0 |

A second run may fail if it says that the work is done already. **Not tried:** `sites`, `upgrade`, `secrets renew`, `standby forget` and `archive --forget`. No fault was planted to see the script fail.
