# The figures of 0.4.0

What [docs/performance.md](../../docs/performance.md) rested on in that release: 28fce6e7 against 20d960c. The machine is virtual: 32 cores of an AMD EPYC, 128 GiB, and one device under all disks.
It ran nothing else, but its host has other tenants. Both programs are built by `cargo build --release --locked --package conclave`. `CONCLAVE` names the server; the newer bench drives both.
Every run is here, and none was repeated.

A line of `scripts/figures.py` gives the transfers settled a second, then p50/p99/longest wait in ms. "Verified" ends a cluster, and gives its time.

## A young ledger

In turn, three times each.

```sh
D='--warmup 2s --duration'; S='--warmup 1s --duration'; P='--connections 64 --pipeline'
R=("flat:$D 10s" "40k:--rate 40000 $S 4s" "mix:--rate 40000 --full-mix --bursts 3 --drift 50000 $D 5s")
for r in 120 140 160 180 200 220; do R+=("${r}k:--rate ${r}000 $S 5s"); done   # the old: 80 100 120 140
R+=("pflat:$P 100 $S 6s")
for r in 200 250 300; do R+=("p${r}k:$P 1000 --rate ${r}000 $S 4s"); done      # the new only
EXPLAIN=1 scripts/figures.py '' "${R[@]}"                                      # the old without EXPLAIN
scripts/figures.py '--case banks' "banks:$D 4s" "batch:--batch 100 --connections 64 $S 3s"
for l in text uuid functions legs wallets; do
    scripts/figures.py "--accounts 1000000 --ledger workload/ledgers/$l.sql" "$l:$D 3s"
done
```

```text
20d960c    first                     second                    third
flat       164545 17.8/34.6/83       163280 18.2/28.0/72       170482 17.4/26.6/83
40k        39852 6.1/14.8/22         40108 6.0/12.4/20         39976 5.9/11.9/18
mix        40096 101.9/220.2/236     39959 96.3/183.3/201      40019 91.6/169.0/180
80k        80251 7.7/16.1/27         80070 7.1/14.0/23         80127 7.3/14.0/30
100k       100061 9.4/21.9/32        99893 7.9/15.2/26         99987 8.0/14.9/32
120k       119933 11.3/84.0/103      120056 8.3/15.1/21        120304 8.4/15.4/30
140k       137526 122.9/208.9/231    140178 10.4/23.2/37       140150 13.4/31.9/47
pflat      13898 499.7/540.7/557     15731 438.3/489.5/510     14995 462.8/505.9/528
           verified 81s              verified 78s              verified 79s
banks      146062 20.5/27.9/45       156497 19.2/26.4/45       155193 19.2/27.3/43
batch      12400 518.1/630.8/668     14400 446.5/514.0/541     12700 507.9/589.8/606
           verified 14s              verified 14s              verified 14s
text       93357 32.0/40.4/84        97459 30.5/39.7/160       92998 32.0/46.8/184
           verified 12s              verified 11s              verified 11s
uuid       136379 22.0/28.9/37       135525 22.1/30.0/40       131973 22.7/31.0/50
           verified 12s              verified 11s              verified 12s
functions  170965 17.4/26.8/38       176050 16.9/27.0/41       169152 17.7/26.0/39
           verified 11s              verified 10s              verified 10s
legs       107780 27.8/36.6/46       112341 26.8/34.6/43       113759 26.4/34.3/43
           verified 12s              verified 11s              verified 11s

28fce6e7   first                     second                    third
flat       232518 12.4/24.2/66       251297 11.5/22.3/54       250362 11.5/22.1/52
40k        39954 4.9/9.4/14          39939 4.7/9.5/15          39987 4.5/9.0/14
mix        40124 34.8/121.3/151      40128 30.7/88.1/109       39954 20.7/77.3/96
120k       120181 5.8/11.3/21        119847 5.6/10.8/22        119857 5.8/11.5/19
140k       140077 6.1/12.7/26        139927 6.6/26.2/41        140047 6.5/18.4/38
160k       159984 7.4/19.6/40        160524 7.5/17.8/34        159974 17.4/372.7/522
180k       180371 7.4/22.8/38        179632 6.7/29.1/48        179831 7.7/21.8/35
200k       200274 233.5/407.6/457    199987 7.3/29.2/48        198710 8.8/35.1/62
220k       217901 25.7/85.5/110      218646 14.2/50.2/68       214267 45.8/188.4/216
pflat      302079 22.0/37.1/183      309923 21.2/33.8/279      301517 22.5/34.3/53
p200k      199710 11.4/33.8/65       200594 14.9/55.3/98       199943 11.5/37.6/121
p250k      249538 13.8/38.7/111      248630 13.5/102.4/201     245681 17.8/108.5/150
p300k      275794 299.0/618.5/823    287172 276.5/469.0/504    288509 299.0/528.4/705
           verified 110s             verified 107s             verified 107s
banks      220257 13.1/25.0/42       254480 11.5/20.5/33       257711 11.3/20.5/32
batch      56300 117.2/137.2/141     61967 105.5/122.9/129     67133 97.3/109.6/112
           verified 14s              verified 15s              verified 15s
text       176338 16.6/29.4/42       189071 15.5/27.9/40       190781 15.4/26.6/40
           verified 13s              verified 12s              verified 12s
uuid       1205 1630.2/5996.5/6160   197306 14.7/27.3/37       197408 14.8/26.0/45
           verified 12s              verified 12s              verified 12s
functions  247885 11.6/22.1/35       266118 10.8/20.7/30       273808 10.5/20.9/35
           verified 11s              verified 11s              verified 11s
legs       186579 15.7/27.9/42       187637 15.7/27.0/38       195142 15.0/25.9/40
           verified 12s              verified 12s              verified 12s
```

The µs of a commit in the hub, the other instances, the disk servers and the bench (user+kernel), and where a request's ms go:

```text
flat   31+7 22+17 4+6 4+14 lost=6 redo_flus=6.3 hub_queu=2.0 forw=1.4 proc_queu=0.8 othe=0.2
       29+6 20+16 4+5 4+13 lost=6 redo_flus=6.4 hub_queu=1.5 forw=1.2 proc_queu=0.7 othe=0.1
       29+6 21+16 4+5 4+13 lost=6 redo_flus=6.1 hub_queu=1.5 forw=1.2 proc_queu=0.8 othe=0.1
200k   36+8 30+19 7+10 4+14 lost=5 redo_flus=5.9 hub_queu=1.6 forw=1.4 proc_queu=0.7 othe=0.2
       32+8 28+19 6+8 5+14 lost=4 redo_flus=2.7 forw=0.7 hub_queu=0.6 proc_queu=0.5 othe=0.1
       34+8 29+20 6+9 5+15 lost=5 redo_flus=3.1 forw=0.8 hub_queu=0.7 proc_queu=0.5 othe=0.1
pflat  31+6 13+3 6+7 1+0 lost=6 hub_queu=10.9 proc=5.9 redo_flus=4.6 proc_queu=1.5 disk_read=1.4 forw=0.6
       31+5 14+3 5+7 1+0 lost=6 hub_queu=11.6 proc=5.8 redo_flus=4.8 disk_read=1.0 proc_queu=0.8 forw=0.5
       31+6 13+3 6+7 1+0 lost=6 hub_queu=10.6 proc=5.5 redo_flus=4.8 disk_read=1.2 proc_queu=0.9 forw=0.6
```

- `wallets` failed all six times: `cannot open the accounts: out of memory (SQLSTATE 53200)`. It had been tried beforehand only with 2,000 accounts.
- **The first `uuid` of the new program stalled.** No logs were kept, so the cause is not known.
- The processors waited for the host for 21, 5 and 4 s in all in the old rounds, and 46, 8 and 10 s in the new.
- At 200,000 a commit costs 120 to 128 µs in all, which is 24 to 26 of the 32 processors.
- The full mix is worse than the 29 to 40 ms of [474](../decisions/474-the-figures-of-a-wider-hub.md), which had fewer accounts and shorter runs.

## Faults

On a fresh machine of the same kind, as is all that follows. In turn, three times each, and the last two lines once. Each has its own cluster, whose books verified.

```sh
f() { scripts/figures.py '--accounts 1000000' "$@"; }
f "40kKILL:--rate 40000 $D 6s"; f "40kSTOP:--rate 40000 $D 7s"
f "150kKILL:--rate 150000 $D 7s"; f "150kSTOP:--rate 150000 $D 10s"
```

```text
20d960c    first                     second                    third
40kKILL    39934 5.2/169.0/311       40138 5.2/96.3/223        40034 5.2/96.8/225
40kSTOP    40046 5.4/643.1/2114      39811 5.4/639.0/2114      40000 5.6/573.4/2146

28fce6e7
40kKILL    40016 4.2/158.7/272       39970 4.3/126.0/244       39989 4.3/163.8/295
40kSTOP    40037 4.3/671.7/2163      39875 4.4/679.9/2163      39947 5.0/761.9/2146
150kKILL   150008 7.1/227.3/344
150kSTOP   150281 7.8/811.0/2277
```

## Ten minutes on a history

The new program alone, once. 150,000 was chosen as a rate that should hold, since 200,000 had not kept 25 ms above.

```sh
scripts/timeline.py "$TMPDIR/*/data" 25 &
scripts/figures.py '--history 100000000' '150k:--rate 150000 --duration 600s'
```

`scripts/timeline.py` explains its columns. The waits are cut to three letters here: `redo_flush`, `forwarding`, `hub_queue`, `processor` (or its queue), `space`, `page_transfer` and `disk_read`.
It leaves out a period in which no second has 1,000 commits, so the times of the last lines are uncertain.

```text
143k 48 red59,for14 d4 r3/0 w502/7 h1 c19/0/15
150k 41 red60,for16 d6 r3/0 w440/8 h1 c19/0/14
150k 32 red64,for14 d6 r4/0 w450/12 h1 c21/0/14
150k 46 red61,for15 d6 r5/0 w386/6 h1 c21/0/16
150k 39 red60,for16 d6 r3/0 w373/6 h1 c20/0/17
150k 32 red64,for14 d6 r3/0 w454/13 h1 c21/0/14
150k 40 red68,for12 d7 r5/0 w514/10 h1 c23/0/16
150k 32 red58,for17 d6 r3/0 w343/10 h1 c20/0/14
150k 35 red63,for14 d7 r4/0 w437/10 h1 c22/0/17
150k 35 red63,for14 d7 r4/0 w406/10 h1 c22/0/14
150k 44 red69,for11 d8 r5/0 w561/11 h1 c24/0/15
142k 71 red71,hub10 d9 r6/0 w510/16 h1 c23/0/18
150k 150 red63,hub15 d9 r9/1 w492/13 h1 c25/0/17
115k 4866 red51,pro12 d7 r5/2 w462/27 h1 c21/0/16
51k 2902 spa54,pag23 d6 r5/3 w425/17 h1 c14/0/14
27k 2983 spa51,pag41 d5 r3/4 w409/7 h1 c12/0/14
28k 2121 pag74,spa18 d4 r1/7 w306/6 h1 c12/0/16
23k 817 pag93,red3 d4 r0/8 w228/4 h1 c11/0/14
18k 1456 pag96,red3 d4 r0/8 w226/5 h1 c11/0/13
17k 8481 pag92,dis3 d4 r0/10 w237/5 h1 c11/0/13
1k 9962 dis36,pag29 d4 r0/6 w57/10 h1 c7/0/11
1k 9958 pro29,pag28 d4 r0/5 w52/4 h1 c7/0/14
5k 9960 pag41,dis11 d4 r3/9 w104/3 h1 c15/0/16
150k 94207 1089.5/219152.4/225444 unsent=33457102 depth=4
verified 728s
```

**It collapsed after about 50 million payments, and this time the host cannot be blamed.** The processors waited 9 s for it in all, and the device was fast while the rate was lowest.
[452](../decisions/452-the-collapse-that-did-not-return.md) had guessed at the machine, but none of its attempts went beyond 40 million. Whether this is the fault of 0.3.0's run, which came at 13 million, is not known.

**The cause was not found.** Reads of pages begin one period before the fall, and rise to 10,000 a second. Then payments wait for `space`, which is room in the log or free pages, and then for pages.
A guess is that flushes fall behind, the trees outgrow the hub's cache, and checkpoints and flushes then get slower still.
Next: repeat it with the logs kept, and with the trees' sizes and the log's fill in the timeline. Smaller caches may show it sooner.

## Sites, homes and retention

The new program alone, once each. Every script succeeded, and `homes.py` does so only if the books verify.

```sh
scripts/sites.py $CONCLAVE
scripts/homes.py scaling $CONCLAVE --rounds 1 --seconds 10
for i in 2 8; do
    scripts/homes.py once $CONCLAVE --case tenants --traffic '--connections 3000 --crossing 3' --instances $i --seconds 10
done
scripts/retire.sh 20
```

```text
site 2 is lost, and the hub is at site 2
any site could be lost again 24.7 s after the return
warming up from 0 s longest 25 ms; p99 kept the limit
all sites up from 5 s longest 18 ms; p99 kept the limit
the loss from 19 s longest 2851 ms; p99 did NOT come back, and over the limit for 14.75 s in all
on the far vote from 35 s longest 82 ms; p99 was back 2.25 s after that, and over the limit for 53 s in all
votes moved from 95 s longest 26 ms; p99 kept the limit
the return from 110 s longest 164 ms; p99 was back 0 s after that, and over the limit for 0.25 s in all
books verified: 5,401,552 transfers (5,201,931 known to be acknowledged), 10,803,104 entries

2 instances 63,832 a second, p99 107.5, p99.9 118.3, longest 122.4 ms; the map settled in 3 s
8 instances 202,947 a second, p99 60.4, p99.9 160.8, longest 204.8 ms; the map settled in 7 s
ratio of the medians: 3.18

2 of 2 homes 63,953 a second, p99 108.0, p99.9 115.7, longest 133.1 ms; in thousands 71 66 47 64 60 64 68 76 77 78 74 73 74 72 65 66 63 67 64 65 61 68 64 61 59
8 of 8 homes 160,343 a second, p99 100.4, p99.9 124.4, longest 159.7 ms; in thousands 76 83 69 72 84 92 131 174 195 192 152 175 173 177 162 160 161 159 162 157 159 (cut)

the longest rise of the horizon: 15 ms
payments' p99_ms: 14.847
payments' max_ms: 71.679
money is conserved, and each kept transfer has two entries: t
All is sound.
span 1: at most 78 MiB in 4 layers; for each payment 0.012 reads, 239 bytes of runs written, 112 us
span 2: at most 132 MiB in 5 layers; for each payment 0.030 reads, 679 bytes of runs written, 122 us
span 3: at most 140 MiB in 4 layers; for each payment 0.034 reads, 832 bytes of runs written, 133 us
span 4: at most 130 MiB in 5 layers; for each payment 0.037 reads, 875 bytes of runs written, 131 us
```
