# 105. DataFusion for reports?

## The problem

At bd4fd95 six of the 17 reports in `workload/reports` finished on 4 million transfers, and ten of TPC-H's 22 within
20 s. Before writing a planner, spills and workers, we tried an engine that has them. A snapshot only reads, so it could
have been handed to one.

## The trial

DataFusion 55.0.0, from its Python wheel, with 8 partitions, on Arrow batches already in memory. So it paid nothing for
reading pages or decoding rows, which is most of what our scans cost. One run each, on a busy 32-core machine.

All 17 reports ran, also within a pool of 384 MiB: 0.03 s for the totals, 0.4 to 0.9 s for the large groups and joins,
1.9 s for running balances and 2.4 s for one window over everything. That is up to three times as fast as ours
became ([106](106-long-queries.md)), and more on plain scans.

Then its arithmetic, with default settings:

| expression | DataFusion | PostgreSQL |
|---|---|---|
| `sum` of the `bigint`s 9223372036854775807 and 1 | -9223372036854775808 | 9223372036854775808 |
| 9223372036854775807 + a column that is 1 | -9223372036854775808 | 22003 |
| 4000000000 squared | -2446744073709551616 | 22003 |
| `avg` of 9007199254740993, twice | 9007199254740992.0 | 9007199254740993 |
| `0.1 + 0.2` | 0.30000000000000004 | 0.3 |
| `sum` of two `decimal(38,0)` of 38 nines | -140282366920938463463374607431768211458 | exact |
| 2.00 / 3.00 | 0.666666 | 0.66666666666666666667 |

None of those is an error there. Some have a setting, which we did not try; its decimals have a fixed width in any case.

## The choice

No. Amounts wrap and are rounded in silence. To be safe we would give it our own operators, casts and aggregates over
opaque values, which loses the vectorised arithmetic that makes it fast. A query would also change engines in the middle
of its life, when it moves to a snapshot, and the two would have to agree on every answer and every error. And its
threads, clocks and files are its own, so the simulator could not replay it.

## To repeat

`pip install datafusion`, copy the ledger's tables out as CSV, register them with `register_record_batches`, and give
`SessionContext.sql` the queries of `workload/reports/ledger-queries.sql` and the expressions above.
