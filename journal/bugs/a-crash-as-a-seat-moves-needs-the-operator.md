# A crash as a seat moves needs the operator

A seat arrives blank, and the writer adds an empty block once it sees the move. If it died in between, its log could not be sealed on two layouts, with no other fault.

- **Five seats on three hosts, and the lone one moves.** The sealer allowed for any former group of that seat, even one that would have left two groups. No seating has so few: under three hosts each disk counts as one.
- **Two hosts become three.** Every seat then counts with another group, and was dated as changed. So each was also tried as absent. Such a seat is now only *moved*, which says that it was a group by itself.

The simulation of the budget missed both, because its moves end before its writer dies. `redo/tests/redo/moves.rs` kills the writer at the view, for every seat of four layouts.
The exhaustive tests of `quorum` show that neither relaxation hides a write.
