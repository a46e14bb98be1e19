# Keys that come and go

## An inserted key did not always order draws

**How it showed.** A whole transaction inserts a key and draws. Another inserts the same key, draws and commits, and a third deletes
it. The first then finds the key free again at its commit, and commits last with the lower value.

**Cause.** Draws watched the locks of rows, but not of keys, since "only one inserter commits". Two special cases had been added for
keys that the transaction itself deletes, or has waited for. Each left a narrower fault.

**Fix.** Keys are watched like rows, and both special cases are gone. So that payments do not overtake each other by sharing a slot,
keys have slots of their own, and a commit that only inserts is not counted there: its rival fails anyway, unless a removal follows.
A bulk change names no locks, so each counts as an ending of all.

**Cost.** A draw after an insert gives the table's locks a master. Away from that, it makes the key's lock real, which is a round trip.

**Tests.** `draws_are_ordered_by_a_key_that_a_later_transaction_deletes`. The rivals have a key that is inserted and deleted all the
time, and their judge no longer excuses keys.

## Bulk changes and keys that are being removed

A bulk `DELETE … RETURNING` locked its rows but not their keys, so an insert did not wait for it. Looking for the same kind showed the
reverse too: a bulk insert gave 23505, and a bulk delete 23503, without waiting for the one who was removing the key or the child.
All three now note the same locks as a change of one row. A draft that has waited looks whether what stood in its way is still there.

**Tests.** `the_keys_that_a_bulk_delete_returns_are_waited_for`, `a_bulk_change_waits_for_a_key_or_a_child_that_is_being_removed`.
