# 900. What has run decides where work goes

## The problem

Routing believed the prediction. A table that payments wrote without that having been predicted never became hot, so the payments, or their readers, stayed at
their origins and fought over pages. The bench hid it, since its `transfers` misses its leaves and so is hot. It takes a key that rises for each connection.
Nine variants of our ledger showed it, each with one more ingredient: `IF FOUND`, a looked-up account, a trigger, a loop, accounts that are only locked, and reads beside them.

## What was built

1. **Unknown keys go by their trees.** The walk notes the tree where it has no key. Such trees count as demand, make the work hot, and vote for a home if no key does.
2. **Fetches are recorded** (`transaction/src/fetches.rs`). A miss in a tree without a predicted key counts towards heat, and the plan learns the tree for 10 s.
3. **A transaction that seemed cold stops** before it fetches a leaf that is hot elsewhere, and is routed again. The stop is an ordinary conflict, happens once, and is
   disarmed by the first confirmation. So it can cost a run, but no answer.
4. **A tree that commits mostly write together with a hot one is hot.** The hub already had the footprints, so no message has changed. A row lock counts as a write there.
5. **A home keeps a long writer** for up to a second, if it has 4 KiB of reads and writes for each pause. The line that declined purges was the first pause, which asked for the session.
6. **A scan of a whole hot table goes to a snapshot at once.** `top` found this one: `SELECT sum(balance)` over seven leaves was too short for a snapshot, took all of them, and
   raised the payments' mean time from 2.8 to 4.3 ms, or to 6.2.
7. A read of cold rows joins the chain that it follows.
8. Only then the walk was mended: `FOUND`, triggers, `RETURNING`, `SELECT INTO`, preludes, inlined functions, loops over listed rows, and the indexes of updates.
   A value that a query gives only if it finds a row makes keys, but decides no condition. Otherwise `IF v IS NULL` would have been the next `FOUND`.

## Options that were not taken

- **Homes report their writes on behalf of the origins,** as first planned. That needs a new message, and a tree would then keep itself hot for ever, even with one user.
  Heat by company lasts only while some tree is hot in its own right. It needs an eighth of the tree's writes, so a table that origins mostly write by themselves stays with them.
- **Only the trees of the plan.** They miss `EXECUTE`, and whatever a wrong guard hides. **Only learnt trees** would do for whole transactions, but an open one cannot be stopped.
- **Reports at the home.** There they lose to the writers, and need a snapshot all the same.
- **Undoing a move after which row queues grow** was not built. Counting locks as writes removed the one known cause.

## Measurements

Four instances and their clients on 8 cores, which other work also used; runs of 2 s, and the books are not checked. The plain ledger's own rate varied by half between runs,
so a share tells a cliff, and no difference of a fifth. Each is a share of the plain ledger in the same run, with 128 single connections or 16 pipelines.

| three runs each, the last two in turn | before | without the mended walk | with it |
|---|---|---|---|
| plain, thousands a second in pipelines | 76, 195, 194 | 104, 204, 243 | 202, 195, 210 |
| `IF FOUND`, pipelines | 4, 2, 2% | 87, 91, 79% | 98, 104, 105% |
| a looked-up account, pipelines | 5, 2, 2% | 125, 100, 79% | 97, 95, 93% |
| a trigger, pipelines | 9, 2, 2% | 103, 114, 80% | 89, 104, 93% |
| a trigger beside reads, pipelines | 15, 11, 13% | 82, 102, 100% | 88, 116, 99% |
| only locked, singly | 18, 80, 10% | 93, 102, 68% | 87, 89, 88% |
| only locked, pipelines | 7, 2, 86% | 69, 82, 52% | 70, 78, 59% |
| a loop, pipelines (one run) | 7% | 96% | 82% |

The ledger that only locks misses the aim of 70% in pipelines in half of its runs, also in those in which no page moves. It does more for each leg: a lock, a backward scan and a draw.

Pages moved at 3,000 to 22,000 a second in the low cases of the old build. Steps 1 to 5 and 7 end the cliffs by themselves. The mended walk gains nothing that these runs can show:
it is for prefetches and findings where rows lie in runs, and for tenants' ranges. That gain was not measured.

The ten tuning ledgers, on *banks* with rising keys, settled 18,000 to 32,000 a second singly and 33,000 to 116,000 in pipelines, with the books verified (one run of 3 s each).
In all of them the payments took the fast path. Step 6 by itself: in the full mix, `statement` and `exchange` had a p99 of 15 to 20 ms in three runs without it, and 8 to 10 in four with it.
Their payments had waited for up to 11,600 pages a second, and then for none. Those runs were not made in turn, and the machine was calmer for the later ones.

The simulator draws routines (`simulation/routines.rs`), and demands fewer than one moved page for 50 commits. With `RoutingIgnoresFetches` the routine that uses `EXECUTE` fails that.

## The limit, and what stands in the way

The least is no page moved and one forwarding for each payment, and steady traffic nearly reaches that. What is left is mostly the hub's processor time for each kind of SQL. Also:

- A payment none of whose keys follows from its parameters goes to the hub if its tables are divided. Its tenants are then gathered.
- A block in `READ COMMITTED` or `REPEATABLE READ`, and `DO`, run at their origin whatever they touch.

Two cliffs that this left are gone: [locks through one instance, and a purge by listed rows](901-locks-follow-their-sole-user.md).

## One false fight

On 16 instances, 172 pages at a home that had just got its ranges counted as a fight, and all eleven homes were gathered for 30 s. Now a home is not judged in its first four seconds while it still
fetches, and the first fight takes only its own ranges. A second within 30 s gathers all, as before: if each member were tried in turn, a real fight would never end. Only the planner's tests show this; it was not run on 16 instances again.
