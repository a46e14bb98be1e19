# Where the memory went

**Problem.** An instance may take its cache plus 512 MiB. With 1 GiB caches it peaked 740 to 1,020 MiB above them.

**How it was found.** A throwaway wrapper of the allocator sampled one block in 256 KiB with its stack, and wrote the live heap beside the resident size
every second. With a cache of 512 MiB the hub had **544 MiB live and 1,492 resident.** So the accounting of pages, filters, blocks and standby copies was right, and
the flush and compaction buffers that I had suspected were 20 to 50 MiB. The rest was the allocator's.

Four instances with TLS and caches of 512 MiB, 20 to 24 million past transfers, the full mix from 1,500 connections, on a busy 32-core machine. One run of 20 to 90 s each.

| | resident beyond what is live, MiB |
|---|---|
| mimalloc 3, as it was | 610 to 950 |
| without huge pages | 310 to 490 |
| without its pages of 4 MiB, and with blocks the size of a page (ba0fa7e) | 240 to 310, and 340 to 435 once the caches are full |
| and purging after 0.1 s instead of 1 | 340 |
| and also without huge pages | 280 |
| and keeping no full pages, and purging after 0.05 s | 215 |
| jemalloc as it comes | 220 to 260 |
| jemalloc with four arenas, purging after 1 s | 110 |

- mimalloc gives each thread a page of 4 MiB for each size from 84 to 512 KiB. Network buffers come in all those sizes, on twelve threads.
- A cached block of a run had its count of references in the same allocation, which made it 4,112 bytes and so 5,120. It could not use what a page had freed either.

That first step held for a while. On eight 8-core machines with 800 million transfers the peak was 440 MiB above the cache, but 30 minutes of the full mix took a standby to 564.

**Chosen: jemalloc with four arenas, behind the stack of [170](170-a-stack-of-freed-blocks.md)** (b7b27c3). In the test above, with full caches and huge pages, the peak is
**160 to 200 MiB above the cache, against 360 to 405.** Two clusters side by side on a saturated machine, four runs of 15 s each:

| µs a transfer | the hub | the other two |
|---|---|---|
| mimalloc | 41; 35; 36; 41 | 34; 29; 32; 34 |
| jemalloc | 40; 38; 38; 40 | 36; 33; 35; 36 |

So the origins pay about 8%. Half as much of the memory is on huge pages. It was not compared on a quiet machine.

**Not built.** Shrinking the caches when the resident size is too large: blocks that are freed here and there give nothing back. Keeping an eighth of the cache unused: the hub needs it.

**Wrong guesses.** That the slow rise was the kernel's refilling huge pages: turning them off changed little. That the one second before a purge held the buffers: a tenth of it changed nothing.

Nothing enforces the bound. Sorts, large transactions and before-images have budgets of their own beside the cache, and together those are more than 512 MiB.

```sh
conclave up --detach --instances 4 --disks 4 --disk-size 5GiB --cache 512MiB --redo 384MiB --tls on
conclave bench --accounts 3000000 --history 20000000 --rate 12000 --connections 1500 --duration 80s --full-mix
grep VmHWM /proc/PID/status
```
