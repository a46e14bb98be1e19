# 107. Spilling

## The problem

A group, a sort or a join held each row as a vector of 24-byte values, and failed with 53200 at 160 MiB: from about
500,000 groups on.

## The design

**Hold less.** A row is now a key whose bytes sort as its values do, and a payload of only the columns that something above
reads. Six million groups of three keys, each with a count and a sum, now fit without a spill. A sort of six million rows
spilled 310 MB and took 7.8 s (one run, on a busy machine).

**Spill to fresh trees.** They are reclaimed with their last handle, or by the control node when their instance dies, so
there is no new kind of garbage, and an instance needs no disk of its own. The price is that they go through the redo log. A
local file would be faster; we did not build it. Only `spill/spool.rs` knows, so runs can take their place.

| operator | beyond its memory |
|---|---|
| sort | sorted stretches, merged in as many passes as need be |
| group, `DISTINCT`, `INTERSECT`, `EXCEPT` | a small table adds rows up, and empties itself into 128 partitions, each of which is added up again |
| `count(DISTINCT)`, `string_agg`, sums of floats | the input is sorted into groups, since their parts do not add up |
| hash join | both sides are partitioned, up to four times; one key's rows that still do not fit are read from disk for each left row |
| a join whose order was promised | its rows are numbered, and sorted back |
| window | the partition is kept in blocks, of which six are decoded |

An operator spills at its own limit, or once it holds twice what it leaves free of the instance's budget. So the second
large operator of a query spills sooner, and does not fail.

Spills could fill the disks and so stop payments. They have a budget too, a sixteenth of the disks, shared among roles as
memory is.

## What does not spill

The rows of a routine, of `RETURNING` and of a recursive query, and the set of an `IN` that is not a condition of its own, or
of a `NOT IN` in a writer or of several columns. Those still end in 53200.

## To repeat

`EXPLAIN ANALYZE` says how much was spilled. `cargo test -p conclave-sql reports` runs 29 queries with 128 KiB and with
plenty, by rules and by cost, and compares the answers.
