# 1450. Marks and metadata pass suspended vote slots

**The problem.** A [suspended vote slot](1061-a-slow-pair-that-votes-or-barely-moves.md) took all but logs, so that it could return at any moment. Every batch of a checkpoint therefore waited for the slow pair, and the log filled.

| option | |
|---|---|
| Move the votes off the pair | Six disks have only one to spare, and a move reads the slow disks. |
| Send the marks, and do not wait | A new control node could not know what the slot lacks. |
| Resync the slot before it returns | It must return in the very record that takes a dead disk out, or there is no majority. A copy can also undo a write that races with it. |
| **Let it return at once, and believe only what it has been given since** | Chosen. |

A suspension makes a vote slot *stale*, in the record. Once it is online again, the control node writes every sheet and a checkpoint of the metadata anew, raises the stamp, and ends that in another record.

## Why it is right

- **A write passes a slot only when nobody reads it:** every member has adopted the suspension, and the others are a majority in three groups. The write counts its quorum without the slots that it has passed, and is repeated if one of the others leaves.
- **A stale slot's mark counts only if its version is from the epoch of the slot's return, or later.** Marks have one writer at a time, which adopts that epoch before it chooses whom to pass. So no later write of that mark has passed the slot. A further suspension raises the epoch. Older marks read as damaged.
- **A stale slot denies no frame of the metadata.** It may supply one, as any copy may.
- **Nothing is copied,** so nothing races. A control node that dies leaves the slot stale, and the next begins again.
- **Three groups always have all marks.** A suspension does not count stale slots, and the votes cannot shrink onto them. Only the opening of a minority can leave one such group, which is then believed alone, as its last group always was.

## What still waits

| | why |
|---|---|
| A fence | The pair has the only copies of its data, and an evicted member must not write there. |
| A stamp | It is what shows that one of those disks has gone back. |
| Checksums of plain files, and the stream's register | They have other writers, so the argument above does not hold. No payment waits for them. |

Fences and stamps cost round trips, and not a share of each checkpoint's bytes.

## What it costs

From a suspension until its renewal, marks and metadata are on three disks, as the logs already were. If two of those three are away or damaged, pages that are not cached wait for one of them. With five current copies they did not.
The renewal writes the whole witness once, which is 0.3% of the data file, in half of the witness's time.

**Tests.** `a_vote_slot_that_was_suspended_is_believed_only_once_it_is_renewed` (pages) and `vote_slots_that_were_suspended_deny_no_record` (storage), each with its planted bug. The cluster's model check has no suspensions.
