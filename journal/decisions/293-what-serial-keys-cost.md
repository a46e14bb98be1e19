# What serial keys cost

Three serial keys in a payment should cost under 10%. `scripts/locks.sh settle serial` gave 155,000 payments a second
without them and 105,000 with, and a longest wait of 0.4 to 2.5 s. Release 20d960c had 165,000 and 145,000.

**The long waits are mostly mended. The 10% are not shown to be met:** in a debug build the hub still spends a third
more processor time on such a payment.

## What it was

The first guess was reruns, of draws that lay outside their locks' tenure. That was wrong: in 104,000 payments only 17
draws came after six such losses. The second guess was the one mutex around the slots. Removing it gained nothing that
could be told from the noise. `perf` showed no peak: 1.0% in `is_surely_free`, and 0.4% in `next_value`.

Counting the slow paths, by instance and second, showed a convoy. A draw under a row lock, away from the lock's master,
takes that lock for real. The payments that began before `accounts` was known to be hot did so, and were never routed
again. Each in turn kept a hot row over a remote draw, another lock, page transfers and often a rerun. One instance was
still working off that queue after 7 s. Behind it the hub's payments queued for passes, 1,300 to 1,800 times a second.

## What was changed

1. **A default's sequence is found without allocating.** Its name is no longer copied or parsed into a new string, and
   three of the five shared reference counts are not touched. It is still one lookup by name.
2. **Commits and draws share the slots,** and exclude each other only on those whose endings they use.
3. **A waiter is rerouted, once,** if it is whole, has shown nothing, and waits for a real lock on a row of a hot table
   that another instance owns. It looks every 200 ms.

Debug build, 3 instances, 1,000 connections, 100,000 accounts, 3 s of warm-up and 4 s measured, in turn. The machine's
load was 50 to 106 on 32 cores, so the rates are rough. Processor time includes the warm-up. All books were verified.

| | payments a second | longest wait, ms | the hub's µs a payment |
|---|---|---|---|
| serial, before | 14,460; 15,342; 12,825 | 1,057; 1,278; 3,162 | 230; 251; 343 |
| serial, 1 and 2 (with counters) | 18,792; 10,927; 21,427 | 2,195; 4,145; 2,605 | 263; 343; 240 |
| serial, 1 to 3 | 21,332; 24,285; 20,234 | 184; 154; 403 | 150; 157; 145 |
| no serial keys, 1 to 3 | 22,733; 24,565; 30,670 | 178; 138; 102 | 110; 120; 110 |

Changes 1 and 2 were not measured apart, nor 3 without them. They are kept because they remove work that all the hub's
threads share, which should matter more at a release build's rates. That is a guess.

## What is left

- The first second under sudden load still has waits of about 1 s. While the rows' domain has no master, draws on the hub
  take real locks too. They could wait for the master, and then only watch.
- A draw still takes a shared lock on the map of sequences and its master's mutex, and boxes a future. Under a row lock it
  takes the slots' shared lock twice. The tape, the supplies, the watches and `currval` each allocate.
- Binding the sequence when planning was not built. It would now save one hashed lookup.
