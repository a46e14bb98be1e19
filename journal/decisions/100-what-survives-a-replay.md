# 100. What survives a replay

## The problem

An independent audit of bd4fd95 committed wrong rows with no fault at all. A transaction that ran again took its earlier
bulk load as it was, whenever a hash of the load's *tables* was the same. So `currval` fell a million behind, and rows
computed from an old setting or view stood beside rows computed from the new one.

We then went through everything that `Work` and its steps keep from one run to the next, and wrote a test for each
(`sql/tests/simulation/replays.rs`). Eight of nine failed, and five of those were not in the audit:

| what was kept | what it committed |
|---|---|
| a load that had called `set_config` | the setting without that change |
| a load whose sequence had been restarted meanwhile | ids from the old sequence |
| a load whose source was untouched in one run and emptied in the next (the two hashed alike) | counts of deleted rows |
| the value of an earlier `setval` | that value, beside the newer one that it was given |
| a statement's arguments, read again for routing after a later `SET TIME ZONE` | a timestamp nine hours off |

The last needs no large statement: any interactive transaction that changed its zone and then met a conflict could do it.

## The options

None of the rejected ones was built.

- **Drop reuse.** It is the simplest, and was our first choice. But a large `COPY` does not keep its data, and every hold,
  finished load or `setval` is a change of schema that makes all open transactions run again. Two large `COPY`s in one
  transaction, or in two connections, would fail with 40001; and a long `INSERT` would never finish on a database whose
  schema changes more often than it takes. Curing that needs a spool for the data and a lock on the schema: more code
  than reuse, and slower.
- **Compute the rows again, and reuse the trees if the rows are the same.** Safe, but it saves only the writing, and does
  not help `COPY`.
- **Add settings, views and sequences to the hash.** The next feature would be forgotten too.
- **Compare what the evaluator is handed** (chosen, 0fb8530). An expression is a pure function of a plan, slots and a
  context; all else goes through a `Task`. So the hash covers the whole plan, by a derived encoding that a new field
  joins unasked; the arguments, context and configuration; and the run's place on the tape of draws. Tasks are admitted by
  a short list, and a statement with any other, or with a routine, is computed afresh. A mistake of omission now costs
  time, not rows.

A kept load used to erase its draws from the tape. Now they stay, as arithmetic series so that a million cost a few
bytes, and reuse skips over them. A load that is computed again therefore draws the same values.

`setval` is done again if its arguments differ. So `setval('s', max(id))` gets 40001 on a table that never stops
growing. We prefer that to an answer which was not asked for.

## The simulator

It had missed all this because its large statements used no session state. `instance/tests/simulation/batches.rs` draws
transactions from 17 kinds of step, with loads from 1 KiB on. Each takes the next place in a list, which gives the serial
order and forces replays; a model in Rust runs them in that order. Of 400 seeds, all loaded in bulk, 395 reused a load and
272 rewrote a table. The old rule is planted as `ReuseLoadByTables`, and is caught within the first dozen seeds.

    cargo test -p conclave-sql replays::
    CONCLAVE_SEEDS=0..400 cargo test -p conclave-instance batches_have -- --nocapture
