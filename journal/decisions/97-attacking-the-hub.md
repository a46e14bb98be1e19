# Attacking leases, the understudy and work on the hub

Within one hour the hub gained leases, an understudy, interactive guests, a deadline and split leaves, and snapshots began
to spill. An independent review read each protocol against its invariants and against the others, ran them, and broke their
rules to see whether the tests would notice. **It found no way to lose a commit or to pay twice.**

## What it found

| fault | found by | test |
|---|---|---|
| **A sound database was reported corrupt.** Splits were announced before they were durable. After a crash, other instances had hints of pages whose first change had died too, and a blank page [counts as lost](33-damage-that-looked-sound.md). Scans on a snapshot and checks failed. News now waits for its redo. | at least 3 of 3,000 runs aimed at the hub; none of 8,000 ordinary ones | tree, `damage.rs` |
| **A transaction that had only read got 40001 at COMMIT** if it had moved to the hub, for two reasons. The hub checked its confirmed reads again; and it began the transaction anew whenever the text of a statement was new to it. | reading; the second when the test went on failing | sql, `visits.rs` |
| A leased page did not count as an arrival, so an evicted instance could have shown it beside older pages, for 50 ms. Reasoned: the wrong answer itself was not produced. | reading | pages, `leases.rs` |
| The control node crashed, instead of joining again, if its eviction failed the checkpoint that begins a move of the metadata. | one ordinary run | That run passes with the fix. Three directed tests did not hit the moment. One of the log itself now does: `a_checkpoint_that_an_eviction_has_failed…`. |
| An update in place could wait for a spare page, or fail in a full disk group, because its leaf was contended. Reasoned. | reading | none |

Two tests were wrong. The oracle of backups could ask an evicted instance where the logs had ended (3 of 8,000 runs; each
"missing" change lay beyond its log's sealed end). And a writer's time limit counted stalls that the simulator injects.

## Faults at random seldom hit a lease

Only 2% of the whole stack's runs found a dead hub's changes to a leased page, and 9% rebuilt a page from its shadow. So
`hubs.rs` has the same load and oracles with all faults aimed at the hub, its understudy and its lessors, often two in a row.
Those figures become 57% and 71%. It also kills the hub between the others' cuts and its own, which catches an old shadow
being trusted within 40 seeds; 400 ordinary ones had not.

## Breaking the rules

Each rule was broken in turn, under 64 ordinary seeds, 40 aimed ones (before the kill at a cut) and the layer's own tests.

| caught by | rule broken |
|---|---|
| the whole stack | A lease leaves, or returns, before its redo; is not marked dirty; loses a dead tenant's changes; outlasts a census. An understudy skips records, takes owned pages, or locks shared ones exclusively. A forwarded commit that is unknown is called "no effect". An answer does not wait for its row's redo, or a forwarded read for any. A snapshot misses old rows that are spilled, frozen or unfiled. A replay ignores its seal. |
| a layer's tests, and at most one of those seeds | A tenant is a round behind; a lease does not carry the clock; an old shadow is trusted; a forwarded read does not ask the vote disks. |
| at most one of those seeds, so each now has a directed test | A commit that meets its deadline is called "no effect". An understudy ignores its holes. |
| **still nothing** | A transaction reuses its proof of membership although pages have arrived since. |

## What it could not break

- After the first three fixes, 900 aimed runs and 1,400 ordinary ones were clean.
- Leases and understudies had never met real threads in a test. With leases of 2 ms, they came through 1,800 deaths
  (`crates/pages/tests/threads.rs`).
- The audit held on four 8-core machines at 715f6ea, through twelve faults each, most of them at the hub, and 2.5 million commits.
- By reading alone: leases with rounds, backups and the snapshots' clock; shadows through an interrupted recovery; sidings with
  cuts and sealing; the weights of the row queues; holds and fresh trees when a deadline drops a request; the two-core load.
