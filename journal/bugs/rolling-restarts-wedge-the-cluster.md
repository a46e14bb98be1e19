# Heartbeats that grew with every epoch

**How it showed.** An independent review restarted eight idle instances in turn. Near epoch 280 the vote disks refused their heartbeats as too
long. Sound disks went offline, nobody was admitted, and a killed instance stayed a member.

**Cause.** A report carried the timings of epochs that the record lacked. Each node pruned them once a beat, and heard them again from a peer
before the next, so they never went. The refusal was then taken for a disk that had hung up.

**Fix.** A timing is taken only if the record can use it (`Record::lacks_timing`). Every list in a report has a limit, and the longest possible
report fits its slot, which is now 16 KiB. Only a failure to connect marks a disk as closed. The record is bounded too: its history is cut by
bytes, and a change or a newcomer that would leave too little room for any later epoch is refused (`Record::has_room`).

**Tests.** `age::heartbeats_and_records_stay_as_small_as_they_were_through_five_thousand_epochs` failed before the fix. The limits are
tested by `the_longest_heartbeat_fits_its_slot` and `a_record_that_is_full_survives_any_number_of_epochs_in_which_everything_changes`.

**Cost.** The protocol changed. With 200 disks, their addresses may be about 100 bytes long.
