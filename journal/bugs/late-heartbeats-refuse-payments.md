# With late heartbeats, payments were refused

**How it showed.** With heartbeats 5 s late and nothing else wrong, every instance gave 57P03 for 2 s in every 5.

**Cause.** Three seconds without an answer from the vote disks counted as a cut. On that one link, a first late answer does look like none.

**Fix.** When a heartbeat has waited for 0.4 s, the node also tries the disk's data lane. While that answers, the heartbeat may be 5 s late
(`Knowledge::review_allowance`), and after it has come the link's own lateness is allowed for. A real cut silences both lanes, and is noticed as
soon as before. Also, a confirmation waited for the round before its own, which made 10 s; a round that takes long no longer holds up the next.

**That was not enough.** Under a heavier load payments still stopped for 25 s, since each checkpoint raises stamps over the late lane, and the log filled.
So while only heartbeats are late, stamps, confirmations, ballots and fences take a detour by the data lane (`ControlClient::detour`).

**Tests.** `late::late_heartbeats_evict_nobody_cost_no_disk_and_refuse_no_work`, `late::a_vote_disk_whose_heartbeats_alone_are_late_stays_online` and
`late::a_confirmation_takes_one_late_round_trip_and_not_two` all failed before the fix. `late::late_heartbeats_hold_up_no_stamp_and_no_confirmation` is for the detour.

**Cost.** A cut of the heartbeats' lane alone is acted on 5 s later. A lagging link carries two probes of 10 KiB a second.
