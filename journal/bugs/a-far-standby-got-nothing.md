# A far standby got nothing

**Found by** an independent test of the standby cluster.

**How it showed.** Over a link with a round trip of 2 s, `follow` said that no instance was serving.

**Cause.** Attaching takes four or five round trips, and had 5 s.

**Fix.** It has 15 s, and for one named instance twice what the last took. A standby took any silence of over 2 s for a relay that was held up, so such a link would have hidden a lead of the primary's clocks. Two in a row now count as the journey.

**Test.** `a_standby_follows_over_a_round_trip_of_seconds_and_claims_only_what_it_has`.

**Cost.** A command learns 7 s later that all instances are silent.
