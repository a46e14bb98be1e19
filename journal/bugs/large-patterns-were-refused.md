# Large regular expressions on long texts were refused

**How it showed.** Since [one call can no longer outlast a cancel](one-call-outlasts-a-cancel.md), a large pattern got 0A000 on a text of over 8 KiB.

**Cause.** The matcher cannot be stopped, so its states times its text were bounded.

**Fix.** Beyond that bound `functions::automaton` steps through the states itself, and burns fuel as it goes. `regex-automata`, which the program had already, compiles them.

**Tests.** `a_large_pattern_is_matched_with_a_long_text_and_can_be_stopped`, `both_matchers_find_the_same`.

**Cost.** None for the patterns that worked.
