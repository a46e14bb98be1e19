# Identifiers fell after a promotion

**Found by** a review of 0.4.1.

**How it showed.** With clocks that were behind, a promoted standby gave a lower `txid_current()` than the lost primary had.

**Cause.** An identifier was a time, and its ceiling was a row that could be lost with the last commits.

**Fix.** The control node counts them, [in a band for each timeline](../decisions/650-numbers-of-two-histories.md).

**Test.** `identifiers_rise_above_those_that_a_promotion_has_left_out`, `feed/histories.rs`.

**Cost.** A copy commits once when it becomes the primary. Identifiers jump to about 2⁶⁰ when the upgrade is finalized.
