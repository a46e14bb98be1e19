# Members that each lacked a disk of their own waited for ever

**How it showed.** An independent review of the [verdicts on data lanes](hub-that-cannot-write-stops-everyone.md) cut each member's blocks
from a different disk, and left the heartbeats alone. Writes stopped for as long as the cuts lasted. Two bad links are enough in a cluster of two.

**Cause.** That fix made it. No disk was lacked by most members, so none went. A member went only in favour of one that lacked no disk at
all, so that two could not put each other out, and there was no such member.

**Fix.** A member whose blocks wait now also goes in favour of one whose blocks do not wait, or that has a lower number. So one always
stays, and its word alone then takes its disk offline (`Court::evict_those_without_blocks`).

**A failed attempt** broke the tie by number alone. The lowest member then waited for ever beside others that had nothing to write to their disks.

**Test.** `lanes::when_every_member_lacks_another_disk_one_of_them_goes_on`, in the storage manager's simulation. **Cost:** none.
