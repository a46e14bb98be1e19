# A day's rows were flushed twice

**How it showed.** `space_stays_flat_over_three_spans_of_retention` found 16% more entries than rows, in one seed of twenty. No answer was wrong.

**Wrong guesses.** That members disagreed about whose lot a retirement was, or that expired rows stayed as tombstones. A list of the runs showed the expired rows within their sixteenth, and one day's rows in two runs.

**Cause.** A second member took itself for the home, and copied the leaves between the first one's publishing and its trim. Nothing counts such doubles, and the new levels keep them apart for longer.

**Mend.** A home whose ranges were last flushed by another member gives that a second to trim. A slower trim still leads to doubles, and so does a run that has been moved or merged before its trim:
the first test had one so large that it passed for a load. Doubles cost only space, until a merge meets both.
