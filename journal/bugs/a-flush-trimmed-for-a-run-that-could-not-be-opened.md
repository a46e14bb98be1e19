# A flush trimmed its leaves for a run that could not be opened

**Found by** `tenants::a_silent_home_holds_up_no_others_with_logs_of_half_the_size`, when other changes moved its timing. A tenant of another home waited for the eviction.

**Cause.** The control node fell silent half a millisecond after a flush had been published. Opening a run asks it for the file's map. The flush waited half a second for the members
to do so, gave up, and trimmed. Its own home's payments then needed that run.

**Fix.** A member waits for its own heeding of a notice beyond that half second. The rows stay in their leaves meanwhile.

**Test.** That one.

**Cost.** Such a flush ends only after the eviction.
