# 1321. The weight of a definition

## The problem

A role's quota counted the stored bytes of its objects, after they had been built. What an instance keeps can be far larger: 57 MiB for a check of 290 bytes, 550 bytes for a column that is stored in 12, and 4 GB to encode one type of 3 MB.

## What was chosen

| cost | measured by | limit |
|---|---|---|
| encoding | `codec::length_within`, which takes no memory | 32 MiB for anyone, and 32 KiB for a role's type |
| formulas | the fuel that binding them burns, and their constants | 8 MiB for a table or a domain, at which binding stops |
| the time to load one object | its formulas, twice its stored bytes but for a routine's body, and 512 for each constraint, index or trigger | 2 MiB for a role's; it also rests a microsecond for each |
| columns | 400 bytes each | the role's 32 MiB |
| listings | their size, for as long as they are kept | the role's share of the clients' memory |
| a role's compiled routines | their size | 64 MiB are kept for each owner ([why](../bugs/what-a-test-of-the-role-fixes-found.md)) |

The limits apply only to what is written or added. A stored catalog loads whatever it holds, and a table that is over a limit can still be altered.

## Options, and wrong guesses

- **The size of the bound tree** was the first measure. It misses a nest of constants, which folds to one node and takes as long to bind. Fuel counts both, and can stop the binder midway.
- **Counting only formulas** left three ways to stall a load: defaults and views, which are parsed for their names; a large type in many columns; and thousands of foreign keys to one parent, each of which copied the list of the others. The search for names now expands no shorthand, and a parent is edited once.
- **A check after `prepare`** comes too late: one statement may hold hundreds of checks, each of a million parts.
- **Fitting a domain's bound checks into the 32 KiB that a type counts as** would refuse a domain of 250 currency codes. A domain's owner is in another object, so the checks are charged when the second of the two arrives.
- **Binding a formula at its first use** would spare the instances that never write the table. It would move a failure from the load into a payment, and it bounds nothing on the instance that does write.
- **Charging each query for a shared listing** would refuse a pool of connections that all reflect the schema at once. So the one that makes the rows pays.

A domain and a table with lists of 2,000 codes, and a table with 400 checked columns, are within a role's limits (`the_limits_leave_room_for_real_schemas`).

## What is left

- A view is bound again whenever what it names changes, and that costs whoever makes the change.
- One transaction may still change thousands of objects, as `DISCARD TEMP` does, and every instance reads those in one piece.
- Versions of types are never freed, and identifiers are never used again.
