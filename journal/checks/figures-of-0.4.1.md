# The figures of 0.4.1

What [docs/performance.md](../../docs/performance.md) rested on until 0.6.0: c606aecd against 20d960c, built and driven as for [0.4.0](figures-of-0.4.0.md), on a machine of the same kind. No run was repeated.

## A young ledger

**The host was busy.** The processors waited for it for 541, 301 and 120 s in the old rounds of 152 s, and for 432, 355 and 166 s in the new ones of 190 s. So these cannot be compared with those of 0.4.0.

```sh
D='--warmup 2s --duration'; S='--warmup 1s --duration'; P='--connections 64 --pipeline'
R=("flat:$D 8s" "40k:--rate 40000 $S 4s" "mix:--rate 40000 --full-mix --bursts 3 --drift 50000 $D 5s")
for r in 200 240 280; do R+=("${r}k:--rate ${r}000 $S 10s"); done        # the old: 120 140
R+=("pflat:$P 100 $S 6s" "p16:--connections 16 --pipeline 300 $S 4s")     # the old ends with pflat
for r in 300 400; do R+=("p${r}k:$P 1000 --rate ${r}000 $S 5s"); done
EXPLAIN=1 scripts/figures.py '' "${R[@]}"                                 # the old without EXPLAIN
scripts/figures.py '--case banks' "banks:$D 4s" "batch:--batch 100 --connections 64 $S 3s"
for l in text uuid legs wallets; do scripts/figures.py "--accounts 1000000 --ledger workload/ledgers/$l.sql" "$l:$D 3s"; done
PG_CONNECTIONS=64 scripts/compare.sh postgres --accounts 1000000 $S 4s
```

Transfers settled a second, and p50/p99/longest in ms. All books verified.

```text
20d960c   first                      second                     third
flat      81075 34.0/93.7/177        114538 25.7/41.7/86        137633 21.5/34.0/84
40k       39902 9.1/22.8/37          40002 7.3/15.5/25          40085 7.0/13.6/23
mix       39972 201.7/446.5/473      40018 197.6/415.7/430      39978 160.8/307.2/328
120k      91082 1540/2884/2966       103761 905/1720/1794       119669 15.8/49.9/65
140k      72634 3146/5800/5898       99295 2228/3523/3604       113120 1212/2359/2441
pflat     11492 573/741/770          12084 573/631/647          11628 602/651/684
banks     60887 45.8/102.9/139       101730 28.9/47.1/80        116960 25.5/36.6/52
batch     7833 807/942/950           9200 676/770/778           8633 721/872/889
text      44594 65.5/111.1/145       64941 45.1/68.6/338        75430 39.4/51.5/139
uuid      73871 39.2/70.1/115        83194 35.3/58.6/73         100555 29.3/48.4/60
legs      56994 52.5/79.4/95         80346 37.1/51.5/74         87742 34.0/43.3/54

PostgreSQL 6374 1.6/158.7/647        6816 1.5/146.4/412         7082 1.5/140.3/459

c606aecd
flat      144148 20.0/38.4/111       156951 18.3/35.3/112       176877 16.3/30.8/112
40k       39840 5.1/11.5/18          40050 5.0/10.0/17          40048 4.9/8.8/18
mix       39938 67.1/187.4/210       40176 80.4/205.8/232       39915 38.1/144.4/163
200k      176733 385/1401/1442       164322 971/2130/2212       186891 133/746/803
240k      164812 2146/3801/3867      162449 2114/3883/4030      158339 2261/3998/4063
280k      158176 3162/5243/5341      181992 2425/4325/4424      188304 2261/3867/4014
pflat     328381 18.8/35.3/90        343999 17.9/35.1/100       323709 18.3/41.7/401
p16       190210 20.6/94.2/618       193958 21.1/45.3/578       229075 20.1/35.8/147
p300k     288670 158/504/967         269398 47/1638/1745        231851 832/1499/1655
p400k     203896 2966/3326/3588      327105 1237/5374/5702      213935 545/3572/3686
banks     181112 16.1/30.6/43        207918 14.0/25.5/42        202802 14.3/25.7/38
batch     66833 95.2/119.8/125       54833 119.3/133.1/137      53700 121.3/201.7/205
text      140410 20.9/38.9/57        149921 19.3/36.1/49        173520 16.9/30.2/42
uuid      159026 18.4/33.3/45        167399 17.5/31.4/55        187379 15.7/27.8/41
legs      149113 19.7/34.0/49        173402 16.8/30.8/42        174007 16.8/30.2/44
wallets   52877 40.2/317.4/766       74677 38.7/65.5/95         72833 38.7/64.3/97
```

A pipelined commit cost the hub 22 or 23 µs in user space and 3 in the kernel, where 0.4.0 took 31 and 6. The longest wait of both forms is for the log, at 9 to 11 ms.

Once the host was quiet, one run of 8 s with two million accounts settled 260,000 a second at a p99 of 24 ms. Release 0.1.0 settles 165,000 on a quiet host.

## Ten minutes on a history

`scripts/figures.py '--history 100000000' 'long:--rate R --duration 600s'`, once each. The processors waited 29 and 8 s for the host, and the books verified.
Below are the periods of 25 s of `scripts/timeline.py`, without the first and the last.

```text
200,000: 125055 12583/221250/228590, and 44,926,066 were never sent
thousands   200 200 200 200 200 197 203 200 174 191 174 163 156  113  100   40   88  49  39  18   9  10  12
worst p99   111  20  62  20  23  30  50  41 229  36  73  96 398 2964 1960 3930 2424 961 768 996 996 992 784
depth         5   6   8   7   7   7   7   8   9   9  10  10   9    7    7    7    5   4   4   5   4   5   5
page reads    0   0   0   0   0   0   0   0   0   0   0   0   1    2    1    5    5   6   6   7   7   8   9 (thousands)

160,000: 160003 9.2/2424.8/3097
thousands   160 160 160 160 160 159 160 160 160 156 164 150 160 170 160 147 170 163 160 160 160 160
worst p99    22  24  26  15  17  52  23  12  15  38  58 217 123  59 135 103  69 229 162  58  72  49
depth         6   6   7   6   6   7   7   7   8   9   9  10   9   9   9  10  10  10  10   9  10   8
```

**[The mend of the collapse](../decisions/540-the-collapse.md) was not enough.** At 200,000 the cluster was overloaded from the fourth minute on, and page reads began two minutes later.
In the end nine tenths of the waiting was for `disk_read`, with ten processors busy. So the trees probably still outgrow the cache while payments go flat out, and flushes do not win it back. That was not traced.
The option that was not built, slowing all commits while flushes are behind, is the next to try.

## The rest

Once each, on a quiet host. The results follow below; those that missed their target are in bold. The greatest lags of the standby were cut off the output; the archive's was 1.45 s, and the payments' p99 then 37 ms.

```sh
scripts/stalls.py $CONCLAVE --log-mib 500 silence kill
scripts/stream.py $CONCLAVE --brief --rounds 1 --seconds 8 --rate 200000 --bench '--accounts 2000000' \
    --primary '--instances 8 --disks 24' --standby '--instances 2 --disks 6' --far-scratch /dev/shm
scripts/feed.py $CONCLAVE 100000 3
for i in 2 8; do scripts/homes.py once $CONCLAVE --case tenants --traffic '--connections 3000 --crossing 3' --instances $i --seconds 10; done
scripts/sites.py $CONCLAVE
scripts/homes.py scaling $CONCLAVE --rounds 1 --seconds 10
```

## Faults, more instances and the stream

Each ran once.

| | result | target |
|---|---|---|
| The hub and three disks fall silent at 40,000 a second | A survivor's client waits 0.73 s. The hub's own give it up after 2 s. | 1 s |
| The hub is killed, and its heir 1 s later; both rejoin | **1.3 s; 0.12 s** | 0.5 s; 0.1 s |
| The hub's [site](../../docs/sites.md) loses power at 40,000 a second; 2 ms between the sites, and 30 to the third | The longest wait is 2.9 s, and p99 is back 13 s later. | 10 s |
| Eight ledgers flat out for 10 s, on 2 and on 8 instances of two cores ([homes](../../docs/homes.md)) | 86,000 and 247,000 a second: **2.9 times** | 3 times |
| Tenants in shared tables, of whose payments 3% cross, likewise | 75,000 and 200,000: **2.7 times** | 3 times |
| An archive and a standby cluster on the same machine | They cost 9.6% of the highest rate. At 200,000 a second they are typically 0.8 and 0.3 s behind. | 10%; 2 s and 1 s |
| One slot sends a backlog to a client that discards it | 342,000 payments a second | 100,000 |

## On separate machines

They are virtual, 1 to 3 ms apart, and differ in speed by up to 2.8 times. An instance has 8 cores. [Every run is in the journal](separate-machines-0.4.md).

| | result | target |
|---|---|---|
| Power cuts of homes, hosts of disks, sites and everything | No acknowledged payment was lost in three series. A fourth was not verified. | none lost |
| The longest wait when the hub loses power; a site | **1.5 to 25 s;** 4.5 s | 1 s; 10 s |
| Beside a starved host of disks | **A full log twice stopped all payments, for 28 s and over 40 s.** | |
| 32 ledgers in pipelines on 4 and 16 instances, medians of three runs of 20 s | 396,000 and 1,005,000 a second: **2.5 times. It halves once flushes begin,** and no rate kept 25 ms. | 3 times |
| Tenants, likewise | 186,000 and 300,000: **1.6 times** | 3 times |

## Retention and repair

[Single runs on a saturated machine](large-data-and-the-stream.md), with release 0.4.0. With 1.9 GiB kept, the runs took 1.12 to **1.18** times the kept rows, against 1.15.
Extrapolated to 12 TB, a host's resync takes **5.8 hours,** a restore **6.2** and a check **26,** against 2, 2 and 6.
