# A wrong clock made restores and promotions claim commits that they lacked

**Found by** independent tests of backups and of the standby cluster, in four cases.

| the clocks | what happened | cause |
|---|---|---|
| All an hour ahead for seconds | A restore took the stream from before the break, and lacked 1,000 of 1,000 commits. | `Route::plan` compared times of two streams. |
| All 50 s ahead for seconds | A restore lacked 100 of 100. | `Dating::close` only rose, so later commits were dated in the future. |
| One a day ahead, once | Restores lacked up to 2 s of commits, until a cold start. | The members' shared time stood still a day ahead, and each commit got the end of its tick. |
| Any of these | `promote` printed a time in the future, so nobody sent anything again. | `Bookmark::through` only rose, and began at one member's clock. |

Reading found the same in `latest` (two comparisons of times), in the archiver's last wait, and in the readers' lag.

**Mended** by [a steady time and periods](../decisions/640-a-steady-time-and-periods.md). `latest` and the archiver's last wait go by places in the logs and the stream.
A backup is dated by most members. A standby's time falls with the primary's, and never passes its own clock. Archives that earlier releases wrote are judged anew where they show a break;
a step of under a minute left no trace in them.

**Cost.** Moments beside a step are refused. A commit reads the monotonic clock. Level 5, for frames of format 2.

**Tests.** `wrong_clocks` in the whole stack's simulation, and the unit tests of `dating` and `moments`.
