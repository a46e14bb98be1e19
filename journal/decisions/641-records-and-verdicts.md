# Records, verdicts, and a note of what was shown

**The problem.** The spool, the list of readers, the inbox and stranded redo each read their copies in their own way, and three forgot that one may be away.

All now read through storage, which answers *sound*, *unwritten*, *lost* or *unknown*, and with a copy away only the first or the last. Stranded redo's blocks became the format of all records, since each stands by itself.

That makes the end of the spool unknown at every takeover beside an absent disk, which is an ordinary event: a host dies.

| option | against |
|---|---|
| Always wait for the mirror | The logs wrap meanwhile, so one dead host would break every reader. |
| Believe zeros | A dropped write leaves zeros. The segment would be made anew, and a reader that has the old one is forked. |
| Go on in a new file, and keep the old | The same fork. |
| Follow each segment with a seal | It doubles a quiet spool, and the disk may drop both. |
| **Chosen: note the end on the vote disks before any reader sees it** | One more write for each segment, off the commits' path. A collector then knows what it must find, and waits only if it does not. |

The note has the feed's position too, so a collector can pass over damage in the middle of a file. Only the readers that need it wait.

The readers are in the same register. One reader to a part would have made a change of several readers, or of a reader and the spool, no longer atomic. So the whole frame is written twice, one after the other.

A file for each batch of a standby would have cost several changes of the catalog 25 times a second. So batches follow each other in one file, and the bookmark says where the unfinished one is.

Below level 5 there is no note, and zeros at the end are believed as before. The scrub's and the restore's bookmarks stay opaque: without them work is only done again.
