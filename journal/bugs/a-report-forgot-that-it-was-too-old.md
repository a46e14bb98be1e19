# A report that had been given up read on, without its retired rows

**Who found it.** An independent test of 0.6.0 with a long history.

**How it showed.** A report counted 60,000 rows. The hub gave its snapshot up for lack of room, dropped rows that were retired afterwards, and restarted. The same report then counted 30,000.

**Cause.** A member applies a horizon once no snapshot *that it keeps* precedes it. The reader learns of the give-up only by asking that member. Once the member has gone, the reader holds an inquest on its log,
and flushes and merges log none of the rows that they drop.

**The rule.** Whoever answers in a member's place refuses all that the member would have refused.

| who answers | how it keeps the rule |
|---|---|
| an heir | The will names only the snapshots that were still kept. |
| a replica | A give-up spoils the subscription, and each later commit logs a gap. A flush or a merge commits its manifest before any row goes. |
| an inquest | It did not. |

A newcomer that gives up the snapshots it has yet to learn of, a failed spill, and a commit that waited too long all end in an inquest too.

**Fix.** `Snapshot::do_without` is the only place that trusts an inquest. It now first asks, as for any row, whether the tree's horizon has changed since the cut. If it has not, no member can have dropped a row that the snapshot keeps,
whatever it had given up. The answer is kept for each dead member and tree. A reader that has been told 72000 accepts no stand-in at all.

Holding the horizon back until the opener has heard of the give-up was the other way. It needs a message, and keeps space on full disks for as long as the opener is silent.

**Test.** `retention::space::a_report_that_was_given_up_stays_so_when_its_members_have_gone`, with the planted bug `InquestIgnoresHorizons`.

**Cost.** A report that has no replica of a dead member gets 40001 in a table whose horizon has risen, even if that member had kept it.
