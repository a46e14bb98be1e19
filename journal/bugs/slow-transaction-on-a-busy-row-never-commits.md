# A slow transaction on a busy row never committed

**How it showed.** A payment and a sleep of 50 ms got 40001 after 9 s. A block of 60,000 payments got 57P03, and one of
90,000 spun and could not be ended.

**Cause.** The measures against conflicts keep rivals off a leaf for a second at most, and a sleep drops them. A claim
kept a hot leaf for 40 ms, less than it takes to latch some hundred thousand wants. And the search for leaves had no
limit.

**Fix.** A request that is long by nature, and has lost for 4 s, holds the tables that it writes and runs again as an
ordinary transaction. If it loses on another table it becomes a draft, and a reader moves to a snapshot. A claim's hold
grows with what it names, and `Forest::acquire` is bounded. Making every such transaction a draft was rejected: each of
its reads would cost a round of messages.

**Test.** In `crates/sql/tests/simulation/large_work`: `a_slow_transaction_on_a_busy_row_commits`.

**Cost.** The writers of those tables wait for one run. A role is held to the limits of `execute/oversight.rs`.
