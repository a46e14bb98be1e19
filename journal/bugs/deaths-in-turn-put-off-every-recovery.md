# Instances that died in turn put off every recovery and checkpoint

**How it showed.** An independent review killed three of four members in turn, a second or two apart, with the disks 0.3 s away. In a
minute no checkpoint ended, and next to nothing was committed. The rests for short lives do not cover this: in a cluster of eight, each
instance may live for 16 s while one dies every 2 s.

**Cause.** Each change of members begins recovery again, and each departure the checkpoint. The dead came back at once, to die again.

**Fix.** `pages::checkpoint::setbacks` counts the generations in a row that end before their recovery, or with the log full. From the fourth
on, the member has nobody admitted (`Membership::hold_newcomers`) and asks for a checkpoint at full speed. Only so many can then leave, so both
end. The hold ends with the checkpoint, or 30 s after the last setback, since the checkpoint may be waiting for a disk.

**A failed attempt** looked at the full log alone. While no recovery ends nothing commits, so the log never filled.

**Test.** `churn::recoveries_and_checkpoints_end_however_often_members_come_and_go`, in the pages' simulation.

**Cost.** After a burst of failures the last instances rejoin one checkpoint later. No message or format changed: the hold is the flag by which
a member that is opening keeps newcomers out. Clients still wait through the four setbacks.
