# Settling an epoch, and recognising an old disk

**Problem.** After a whole stop, disk A holds epoch 7 and its mirror B holds epoch 6. Either the crash came
in the middle of a fence and B lacks nothing, or B was swapped for an old copy and lacks committed data.
Guessing the first loses data. Guessing the second costs a full resync after an ordinary power cut.

**Decision** (e42c1cf, reasoned). After the fence, a fourth durable step *settles* the epoch: a majority of
the vote disks record that every disk of the group holds it. Nothing is written under an epoch until then.
So a disk is old exactly if it holds less than what is recorded. The same step lets the other members learn
that an epoch is in force from their next heartbeat, without each asking all 24 disks.

The same two marks, a stamp and the record of it, can be raised within an epoch. The storage manager does
that before a log is cut. We considered using epochs themselves as stamps, which needs nothing new, but an
epoch number that rises every few seconds would hide the ones that matter to an operator.

The starting design fences the vote disks first and the rest afterwards. We fence all at once. Nothing is
published until both are done, and a record that reached only a data disk is still in the vote disks'
registers. That wins back the durable round that settling costs.

A fence names the boot that it is meant for. Fencing a returned disk before an epoch had judged it would
raise its stamp, and destroy the evidence.

## What failed

- **A verdict from heartbeats alone** (fixed in f127cb7). A node saw a disk restart before its next
  heartbeat showed the stamp that the disk had lost, and took an old copy for a mere restart. The
  simulator found it in four of six seeds of a directed test; the random test had waited too long after
  raising the stamp to see it. We had assumed that "the highest stamp seen" was fresh enough. Now the
  ballot's promises, which come later and from a majority, carry the stamps, and a verdict that they
  contradict is void. The model check keeps the flawed version as a counterexample.
- **Trusting a mirror's last answer.** When all disks lost power for under a second, the first to return
  was demoted because its mirror had answered recently and so seemed well. That cost a needless resync,
  and had the mirror come back blank, the only good copy would have been marked as behind. Two seeds of
  sixty found it. A mirror now counts only if it was asked after the fault.
- **Trusting a disk's own last answer.** Three of the next 400 seeds: a node learnt that an epoch had named
  a disk's new boot while its own last answer was still from the old one, and "corrected" the record back.
  Boot ids are random and have no order, so another boot is believed only from a request sent since the
  record was learnt. Both mistakes came from treating "answered within a second" as "is so now".

## Limit

A copy made since the last stamp passes as a restart. The view gives the stamp that a returned disk held,
and the layers above must take everything written since as possibly missing.
