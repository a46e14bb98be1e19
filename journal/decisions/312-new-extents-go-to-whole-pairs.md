# New extents go to whole pairs

The allocator ignored whether a disk is online. An independent review stopped one disk of six for 90 s under payments: 15 of 50 new extents of runs had one
copy, and most older runs, which had two, were compacted into them and deleted.

Now a pair that lacks a disk is used only if the whole pairs have no room, and never for runs that replace others (`Purpose::Merging` and `Compacting`).
Those get "no space", and try again later. Refusing every allocation would let one disk stop payments. Flushes, loads and a restore therefore go on.

The first attempt refused all `Tidying`. That purpose also serves flushes, patches and spilled sorts, so merging got one of its own.
