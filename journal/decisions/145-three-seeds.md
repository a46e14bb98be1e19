# Three seeds that were left failing

A seed's course drifts with any change, so each was replayed at the commit where it failed, and its cause was given a test of its own.
Each of those tests failed before its cure.

| seed, at | cause | cure | test |
|---|---|---|---|
| 147699, bd4fd95 | A disk server watches its header's sequence number, to notice older contents. It did not verify the checksum, so **a flipped bit made a copy look older**. The server shut itself, and its disk never came back. | A copy is older only if it is sound (e189969). | `flipped_bits_in_the_header_or_the_pulse_are_not_taken_for_a_swap` |
| 124709, db2e83c | On a snapshot, each row behind an index entry cost a copy of its leaf and a question to every member, one after another. | [Fetch them together](146-the-slow-check.md) (0660dd8). | `a_report_through_an_index_fetches_its_rows_together` |
| 124840, db2e83c | A file that grew in small steps takes a move for every extent or two. Each move rested for all the time that the rate gave its bytes, and then spent as long again on its four records. About 150 moves took 0.65 s each, at 0.4 of the 1 MiB/s that was asked for. | Time since the last rest counts towards the next (7a418ea). | `a_file_that_grew_in_small_steps_is_moved_at_the_rate_that_was_asked_for` |

**147699** was replayed with its cure alone, so with the same course up to the damage, and passed. The pulse had a relative of the
fault: damage to both of its blocks passed for a swap. Blocks that still show the server's own run number now count as damaged, and are rewritten.

**124840.** The first guess was that nothing would help short of moving many lanes with one record, which changes the format and the
argument for moves. A timeline of one move showed that 40% of it was rest. The new test took 1.64 to 1.73 times as long as the rate
asks, and now takes under 1.15. A move still costs four records, so a rate above one lane in that time is not reached.
The cures of 124709 and 124840 were not replayed on those seeds' old courses.

Repeat with `cargo test --workspace -- flipped_bits reports:: grew_in_small_steps`.
