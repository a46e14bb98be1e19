# The figures of 0.3.0

What [docs/performance.md](../../docs/performance.md) rested on in that release. The machine is virtual: 32 cores of an AMD EPYC, 128 GiB, and one device under all 24 disks.
It ran nothing else, but its host has other tenants. Both programs are built by `cargo build --release --locked --package conclave`.

A line of `scripts/figures.py` gives the transfers settled a second, then p50/p99/longest wait in ms. "Verified" ends a cluster, and gives its time.

## A young ledger

20d960c against 2036e5c6, in turn, three times each. `CONCLAVE` names the server; the newer bench drives both.

```sh
f() { scripts/figures.py "$@"; }
D='--warmup 2s --duration'; S='--warmup 1s --duration'; M='--accounts 1000000'
G='--connections 16 --pipeline'; P='--connections 64 --pipeline'
X="mix:--rate 40000 --full-mix --bursts 3 --drift 50000 $D 5s"
# the old only
f '' "flat:$D 12s" "40k:--rate 40000 $D 5s" "c16flat:$G 100 $S 2s" "$X"
# the new only
f '' "flat:$D 12s" "40k:--rate 40000 $D 5s" "$X" "pflat:$P 100 $S 12s" "200k:--rate 200000 $D 20s" \
    "p300k:$P 1000 --rate 300000 $S 10s" "c16:$G 1000 --rate 100000 $S 7s"
# both
f '--case banks' "banks:$D 5s" "batch:--batch 100 --connections 64 $S 3s"
f "$M" "40kKILL:--rate 40000 $D 6s"
for l in text uuid functions; do f "$M --ledger workload/ledgers/$l.sql" "$l:$D 4s"; done
# the new only
f "$M" "150kKILL:--rate 150000 $D 7s"
f "$M" "40kSTOP:--rate 40000 $D 7s"
f "$M" "150kSTOP:--rate 150000 $D 10s"
```

```text
20d960c    first                     second                    third
flat       154075 18.9/35.8/71       155935 18.9/29.6/82       153988 19.2/32.0/66
40k        39852 6.3/12.6/20         40081 5.7/11.2/17         40045 6.1/12.5/20
c16flat    5842 282.6/337.9/350      7669 222.2/240.6/247      6747 252.9/280.6/287
mix        40084 124.4/228.4/249     39950 99.3/205.8/220      40128 101.4/223.2/230
           verified 65s              verified 61s              verified 63s
banks      146063 20.6/28.2/44       151620 19.7/27.3/39       153398 19.5/26.9/48
batch      11133 561.2/684.0/692     13267 477.2/565.2/590     12000 532.5/667.6/668
           verified 15s              verified 15s              verified 15s
40kKILL    39892 5.6/132.1/248       40063 5.1/97.8/225        39853 5.5/92.7/225
           verified 12s              verified 12s              verified 12s
text       91623 32.6/41.2/105       80916 36.4/52.7/115       91513 32.5/41.5/127
           verified 13s              verified 13s              verified 13s
uuid       124230 24.2/31.0/47       111606 26.9/37.4/58       129808 23.2/30.7/45
           verified 13s              verified 13s              verified 13s
functions  (nothing)                 153803 19.5/28.8/40       162132 18.6/25.7/34
                                     verified 12s              cut off

2036e5c6   first                     second                    third
flat       228907 12.7/23.7/58       199039 14.4/28.4/63       190515 15.0/29.4/76
40k        40074 4.6/8.8/15          40076 5.4/10.0/15         39901 5.6/10.8/19
mix        39894 51.5/128.5/138      40015 61.2/150.5/170      39894 58.4/132.1/143
pflat      338750 18.4/33.0/95       299208 20.9/38.1/117      309758 20.1/36.1/56
200k       200240 14.3/272.4/348     189906 897.0/1523.7/1573  193556 712.7/1171.5/1229
                                     unsent=62407
p300k      302035 21.0/230.4/1352    299721 29.6/97.8/145      299868 37.6/224.3/1360
c16        100010 10.1/24.3/45       99904 13.3/47.6/76        100108 11.7/24.6/45
           verified 114s             verified 119s             verified 117s
banks      223670 13.2/21.8/37       208423 14.2/24.1/35       224480 13.2/22.4/38
batch      50600 129.5/155.6/159     39667 164.9/190.5/196     49867 129.5/150.5/154
           verified 15s              verified 16s              verified 16s
40kKILL    40091 4.6/132.1/268       40051 5.1/176.1/307       39993 4.6/119.3/257
           verified 12s              verified 12s              verified 12s
text       145300 20.4/30.3/40       150845 19.8/28.3/41       151718 19.7/28.3/43
           verified 13s              verified 13s              verified 13s
uuid       179258 16.5/25.7/38       175397 16.9/28.7/42       178746 16.8/24.7/35
           verified 13s              verified 13s              verified 13s
functions  240752 12.2/20.4/31       221197 13.2/24.1/35       238209 12.4/20.5/32
           verified 13s              verified 13s              verified 13s
150kKILL   149864 8.9/247.8/322      150024 9.1/247.8/367      149980 9.1/256.0/381
           verified 16s              verified 16s              verified 16s
40kSTOP    39992 5.0/700.4/2163      39954 5.4/663.6/2146      39972 5.0/630.8/2163
           verified 13s              verified 13s              verified 13s
150kSTOP   149749 10.4/802.8/2228    150025 10.3/798.7/2195    150178 9.3/688.1/2195
           verified 20s              verified 20s              verified 20s
```

- The old program's rounds had 135 s, which was too little: the first lost `functions`, and the third its verification.
- The processors waited for the host for 5, 18 and 10 s in all in the old rounds, and 2, 13 and 24 s in the new. The new rate flat out falls in the same order.
- A new log writes fillers for its first 6.5 million payments. Only `200k`, `p300k` and `c16` lie wholly beyond that.
- **Two wrong guesses.** Earlier runs of 4 s, with 3 million accounts and 6,000 connections, had held 200,000 at a p99 of 21 ms, and runs of 3 s had settled 370,000 to 416,000 in pipelines.
  So 200,000 single calls and 300,000 pipelined ones were expected to keep 25 ms. With 10 million accounts, later and for longer, both lie at what the cluster does flat out. Which of those differences matters was not examined.

## A history, and the rest

fc41b670 alone, once, on a fresh machine of the same kind, with 1,130 s for everything.

```sh
D=--duration; H='--history 100000000'
scripts/figures.py "$H" "120k:--rate 120000 $D 210s" "150k:--rate 150000 $D 60s" "200k:--rate 200000 $D 20s" "flat:$D 30s"
UP_FLAGS='--instances 8 --disks 24 --cache 256MiB' scripts/figures.py "--case even --accounts 1000000 $H" "even:--rate 40000 $D 60s"
scripts/instructions.py target/release/conclave
scripts/homes.py scaling target/release/conclave --rounds 1 --seconds 10
```

```text
120k 66991 38010.9/94896.1/98042 unsent=11403981 depth=8
150k 10459 30670.8/58720.3/60031 unsent=8713191 depth=8
200k 7756 11075.6/20971.5/21234 unsent=3998908 depth=8
flat 7233 19.8/1753.1/2114 depth=3
verified 653s
```

120,000 was chosen as a rate that would surely hold. It did not, and the cluster stayed slow to the end, even in a closed loop whose median wait was 20 ms.
**The cause was not found,** since no logs, timeline or `top` were kept. In those 664 s the processors worked for 8,256 s and waited for the host for 1,003 s,
against at most 24 s in a round above. So the host or its device may be to blame, or compaction, or caches that have filled.
Next: repeat it in turn with 20d960c, keeping `--chart`, `conclave top` and the device's latencies.

| the rest, in order | result |
|---|---|
| *even* behind 256 MiB | Cut off after 280 s, before its run had ended. It is not known whether its load had. |
| a timeout of 25 ms under overload | Not run: the machine lacks psycopg. |
| the hub killed with 600 MB of redo; *even* on 2 million accounts, 6 instances, 6 disks, caches of 96 MiB | It had no standby. A survivor's client waited **901 ms**, where 500 are allowed. Recovery read 518 MB of logs (`opened=567ms`), and rebuilt 3,346 pages in 231 ms. |
| `scripts/instructions.py` | Not run: it needs psycopg too. The manual quotes the limits in `scripts/instruction-limits.json`. |
| `scripts/homes.py scaling` | Cut off after 81 s, and no figure kept. [412](../decisions/412-homes-for-groups-of-trees.md) has earlier single runs. |
| `scripts/retire.sh 20`; a young ledger at 150,000, and at 200,000 in pipelines; *banks* on the history | No time was left. |
