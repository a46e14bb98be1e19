# The audit of 0.4.0

An independent check of [the promises](../../testing/promises.md), with real processes. No round showed a lost commit, a wrong answer or a crash.
Two breaches of the promises to listeners were found and are mended. One of the promise of drains is open. **Only 28 of the 138 kinds of fault were run on the last code.**

All ran from debug builds, on a shared machine of 32 cores at a load of 8 to 106. A round had four instances, and `--clients 2 --thinking 50ms`, which is far less than the default.

## Breaches

| promise | what happened | now |
|---|---|---|
| P230 | With no fault, a listener went deaf for good, and was not told. One transaction with 2,000 notifications of 100 bytes was enough. Its read counted as long, and asked for a restart that never came. | Mended in 11d07032. Bursts of 3.5 MB are heard whole. |
| P232 | A listener that was 16 MiB behind, and never idle, was not closed. It made 6,739 queries and heard nothing. | Mended in 9c79e41a, and tried again. It now gets 57P01, or just a closed connection. |
| P41 | A drain gave 08007 to a routine that had committed some parts and outlasted the 10 s. Those parts were whole. | A known issue. 57P01 would claim that it had no effect. |

## The list

P133 to P136, P190 to P199, P220 to P235 and P400 to P406 are new. The list's last table has what the documents have loosened since 0.3.0. The three that matter most:

- A backup reads back only a thirty-second of the runs that it shares, so up to 31 may count that cannot be restored (P38, P101).
- An error no longer means "no effect" for a routine that commits (P12).
- Positions of the feed can repeat after `sites open` or a promotion (P196). That was found by reading, and not tried here.

## The rounds

Eight on bfd9de34 had 686,000 commits. All but the last were lenient, yet no wait was over its bound.

| faults | placement | verdict |
|---|---|---|
| `lose-site`, `cut-off-site`, `cut-between-sites`, `cut-off-third-site`, with a client of the feed | ranges | held. The longest stall was 2.3 s |
| `follow-through-failures`, `switch-over-and-back` | hub | held |
| `upgrade-back-and-finalize`, from the real program of 0.3.0 | hub | held |
| `kill-home`, `pause-home`, `drain-home`, `back-up`, `split`, `kill-several`, `kill-everything`, with a client of the feed | ranges | held |
| `old-disk`, `blank-failure-group`, `kill-vote-disk`, `kill-during-recovery`, `storm-in-recovery`, `archive-through-failures` | spread | held |
| `kill-hub`, `pause-hub`, `isolate-warm`, `kill-hub-and-heir`, `kill-everything`, with all trades | hub | held |
| `kill-machine`, `kill-machine-and-lose-writes` | hub | held |
| strict: `kill-hub`, `pause-hub`, `drain-hub`, with all trades | hub | held, with every bound |

Two small fixes followed, for listeners and for backups. On the second, 4f31534e, a lenient round of `back-up-through-failures` and `kill-hub` held.

Of six earlier rounds, on 24c98914 and before, five held. One of `follow-through-failures` alone on ranges (seed 14559715462004244524) failed Exercised: ranges moved, but no homes flushed a table side by side.
All its other claims held. My guess is too little load. It was not repeated, so a standby behind such flushes rests on the simulator.

## Notifications, and routines that commit

The audit has neither, so a script with psycopg checked them on three instances, beside payments. It is not in the repository.
Each notification bore the value of a counter that its transaction raised. Every instance had an idle and a busy listener, whose records had to be the committed values, without a gap.
Routines had eight parts, of which one rolled back. They came as `CALL`, bound, pipelined, as `DO`, in a loop over a query, and with an error halfway. What was stored had to be the first parts, once each, and all of them after a success.

Four runs had 24 kills, pauses and drains, 28,831 notifications and 10,452 calls. Eight of those faults were on the last two commits. Only the drain above was a breach.
An idle listener heard after 15 ms at the median. The deaf listeners showed only in a separate trial of the limits.

## By hand, shortly before d5baac8a

- No reader of a standby saw fewer commits than one before it, in 16,068 reads, while each of its two instances was paused and killed. A switchover then stopped writes for 0.08 s, and kept all 2,522 acknowledged commits.
- libpq found the primary with `target_session_attrs`, before and after.
- Row security gave 42501 to seven kinds of statement, also to those that were prepared before it was enabled.

## Changed tests, read a second time

| test | verdict |
|---|---|
| `a_reader_that_the_last_leaf_outruns_…`, `locks_exclude_and_draws_are_in_order`, the comparison of lowering, and three of the feed | As strict. |
| `reading_without_a_membership_check_is_caught` | As strict. Another planted bug still shows that the history's judge sees stale reads. |
| `each_shortcut_hides_a_write` | As strict. The shortcut of zones is checked beside it, and caught in `minorities.rs`. |
| `scenario_without_mirror` | It allows one stop that it used to forbid, which is a known issue. That must end with the lost fillers alone, and every page is then checked. |
| `a_disk_that_is_lost_with_a_member_…` | As strict about the data. What it dropped was about a deleted mechanism. |
| `known_issue_saturated_machines_give_space_back_…` | Less strict: the `TRUNCATE` no longer runs under the lag. [Another review](review-of-commit-path-and-homes.md) found that 0.3.0 had passed that by luck. |
| the archives' simulations | As strict about what is restored, and less about finishing. Any backup that is overtaken has its limits lifted, without proof that they were too low. |
| the audit's tabs | Less strict in one respect: once a switchover has begun, their 25006 is excused for the rest of the round. |

## Not run

The other 110 kinds of fault; the default load; strict rounds of the new faults; `--placement homes`; `--sync-hosts`; `sites open`; the three scenarios; more than four instances; a release build of 0.4.0; S3; power cuts; separate machines.
