# Recovery: share the reading, open the pages at once, rebuild on demand

**Problem.** Every row must be writable within 2 s of a kill, though the dead member may be the hub,
with nearly all pages and all the cluster's redo.

| option (reasoned) | why not |
|---|---|
| Keep an index of the redo ready on other members | Every commit pays, for ever, for a rare event. |
| Each director reads all logs for itself | Seven times the reading. |
| Each survivor indexes a part and is asked page by page | Seven messages for each lost page. |
| **Each reads a part, and sends each change to its page's director** | Chosen. |

A rebuilt page is always dirty, even if nothing was replayed: its owner may have died between mirrors,
or before a flush. A page whose redo has a gap is overwritten with a block that can never pass its
checks; otherwise the old copy would look current once the redo had been cut.

**Measured** with `traffic --hub --kill-at N`: eight processes, 200,000 pages, kill -9 of the only
writer. Single runs on a 32-core machine busy with other work (load 40 to 100). "Open" is from the new
epoch until all lost pages can be asked for.

| traffic | commit | redo | open | first commits |
|---|---|---|---|---|
| even | 3088adf | 898 MB | 1.1 s | within 2.0 s |
| two changes in five on ten pages | 843f736 | 916 MB | 2.3 s | after 2.8 s |
| the same | 64dd8f2 | 671 MB | 0.6 s | after 0.8 s |

**The wrong guess** was that a hash spreads recovery evenly. It spreads pages, not changes. Ten busy pages
put two fifths of the log on one survivor, which grew to 900 MB before it had cached much, and replayed
millions of changes on one thread. Now a page that has had 2,048 changes since it was last written is
logged whole, and readers go through the log backwards and drop what an image replaces. That adds two
bytes a change, on busy pages only. Logging "this version is on disk" would be smaller, but recovery would
then rely on a write that no stamp covers yet.

**Fresh memory was the largest cost:** a third of the samples in a recovery were the kernel zeroing pages.
The redo used to be copied again to group it by page; now it is indexed where it arrived. The step from
"read" to "open" fell from 0.15 to 0.25 s to about 0.04 s.

**Under settlement** (`conclave bench`, 40,000 a second, 8 instances, 24 disks, kill -9 of the hub, at
6591cda or just before): nothing was settled for 0.26 s on *banks* (107 MB of redo) and 0.58 s on
*customers* (306 MB). The longest waits, backlog included, were 1.2 s and 1.7 s, and the books verified.
After a silent pause of the hub, 2.0 s and 3.3 s. At loads above 100, reading under 50 MB once took 0.8 s.

**What bounds it.** Reading runs at about 1 GB/s on that machine, so the cluster aims to keep at most 1 GiB
of redo, and less if the survivors could not hold it. More than fits is recovered in several passes. That
needs free cores: at loads of 107 and 150 on 32 cores, 1.1 GB took 2.6 s and 1.7 GB took 3.0 s, both over the
bound (f0f824c). With about 100 MB, 22 kills opened in 0.2 to 0.85 s; one other run, at load 96, had not
opened when it ended 2 s after the kill, left no log, and could not be repeated. Chunks of 512 KiB instead of
2 MiB changed neither time nor memory. With the allocator's huge pages off, a survivor's peak fell from about
400 MB to 225 MB (one run).

**Not solved.** When a director dies, all pages of its shares that the logs mention and nobody caches are
read and written again, though most were written long ago. With data far larger than the caches, that adds
seconds of disk work behind the traffic.
