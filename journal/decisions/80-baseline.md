# The baseline: commit b52e9f8

This is the first commit on which `settle` ran from start to finish under `conclave bench`. Nothing had
been tuned. It is not the plain design alone: forwarding to a hub was already written, and on.

**Setting.** One 32-core machine (AMD EPYC) that ran nothing else, the bench included on it. Conclave had
8 instances with 1 GiB of cache, 24 mirrored disks and 3,000 connections. PostgreSQL 15 was set up by
`scripts/postgres.sh`, with durable commits, and tried with 16, 32 and 64 connections. Ledgers had no
history. Each rate was run once, for 5 s (PostgreSQL 4 s), so the figures are rough.

| transfers/s | even | customers | banks |
|---|---|---|---|
| Conclave, highest rate found within p99 25 ms | 15,000 (a) | 15,000 (a) | 38,000 (b); none (c) |
| its p99 there | 20.1 ms | 10.9 ms | 10.6 ms |
| PostgreSQL, the same, at its best connections | 18,000 (32) | 9,000 (16, 32) | 4,300 (32) |
| its p99 there | 16.2 ms | 14.3 ms | 21.0 ms |
| Conclave, closed loop on the fresh ledger | **33** | **85** | **18** |
| PostgreSQL, the same, with 32 connections | 22,400 | 8,700 | 2,200 |

(a) **Lower bounds: do not count a gain against them without measuring this commit again.** The search
began at 16,000, which missed (p99 0.3 s and 6 s), so it tried nothing higher; 15,500 then missed at
27 ms. Going by (b), a gentle start would have found more, at least for *customers*.

(b) A search from 500 a second on a fresh cluster, on a second machine of the same kind,
minutes later. 32,000 had 23 ms, 36,000 had 11 ms, 40,000 had 47 ms; offered 48,000 or 64,000, it
settled about 48,000.

(c) After the closed loop, 16,000, 8,000 and 4,000 a second all had a p99 of 6 s, and the search was
stopped for time. That machine's processors were also kept waiting by its host during this run.

The books verified after every run but (c), which was stopped before that step, and `conclave check`
passed on every cluster.

**What it showed.** With a gentle start the hub works. But when 3,000 connections begin at once on a
fresh ledger, in which `entries` and `transfers` are one leaf each, the cluster collapses: requests
waited up to 39 s, and thousands had to be sent again. That, not the highest rate, was the first thing to fix.

```sh
conclave up --detach --instances 8 --disks 24 --cache 1GiB
conclave bench --case CASE --warmup 10s --duration 10s                              # closed loop
conclave bench --case CASE --steps run,verify --search --rate 16000 --warmup 2s --duration 5s  # (a), (c)
conclave bench --case banks --search --rate 500 --warmup 2s --duration 5s           # (b)
conclave bench --case CASE --url "$(scripts/postgres.sh start DIR 21000)" --connections N \
    --search --warmup 1s --duration 4s
```
