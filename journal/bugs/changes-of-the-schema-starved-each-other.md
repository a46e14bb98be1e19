# Changes of the schema starved each other

**Who found it.** The audit, and an independent test of 0.6.0 at its limits.

**How it showed.** With a hundred sessions that used temporary tables, or two dozen that loaded and indexed tables of their own, single transactions took over 30 s, or got 40001 or 57P03.

**Cause.** Every change wrote the next schema version, and took the next identifier, as it was made. So any two conflicted.

**The fix,** and what it cost: [1440](../decisions/1440-changes-of-the-catalog-are-numbered-at-their-commit.md).

**Tests.** `catalog_races`. One test has each of 55 kinds of DDL outlast the same change of other objects. Another races drawn pairs on the same objects, and requires the outcome of one of the two serial orders.
All 3,025 pairs were run once. Two more race many sessions with an instance's death.

**Found beside it.** The edit that was to shut out a table lock in doubt removed an object that never exists, and so always failed. It now reserves no identifiers, which only raises the version.
