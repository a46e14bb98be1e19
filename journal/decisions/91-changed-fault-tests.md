# Fault tests that were changed

When a fault test fails, the system is to be fixed. A test may be replaced only if it is wrong, by one as strict, and someone else must
check that. This is that check, by a second independent review that wrote none of the code or tests. Verdicts come from reading the
history unless a run is named. [The audit's journal](90-the-audit.md) has the verdicts on the redo and cluster tests.

## The test was right, and strictness was lost

**da88a10: a disk that comes back a moment old.** Seeds 470 and 566 lost acknowledged commits. Everything had lost power, one disk
returned as it had been 100 ms earlier, and its mirror was so late that the cluster started without it. The test was changed to start the
mirror first. But the mirror was only slow, not destroyed; an old disk is meant to catch up before it answers; and a slow restart is meant to
cost only time. **The test was right.** The system has since been fixed, by [a third copy of the logs](42-a-third-copy-of-the-logs.md),
and the fault *restored*. Sweeps from da88a10 to df4a72d left this case out.

The same commit made the *test* raise a stamp before it restores an older copy. That fault then no longer shows whether writers raise
stamps of their own accord, which is all that limits the loss above to 2 s. *Restored* by `a_disk_that_went_back_past_a_stamp_…`. It passes, and
fails in 2 of 12 seeds with the periodic stamp turned off.

**491d11d: scenario 3 stopped changing the schema,** after it stalled for 8.4 and 11.1 s against a bound of 8. Half of this is justified.
The customer asks for settlement load, which changes no schema, and for work that needs nothing of the paused node to go on. While the
schema changes there is no such work, so that claim needs a steady schema. But the 8 s are for "every row", with no exception, and nothing was
wrong with measuring them under the harder load. The change turned two misses into a pass without making anything faster, and it ended the
check of schema changes across a long pause. *Restored:* the schema changes again, unless `--steady-schema` is given. One run of each, at
40,000 payments a second, stalled the audit's clients for 5.4 s with changes and 4.8 s without. But the bench, whose payments queue, waited up to
14.5 s with them and 5.0 s without, so the removed load does show something.

## The test was wrong, but the new one is looser than it had to be

**a862dd9, dd7b7a7: `Unreadable` is excused.** It is the right answer when no copy can be read, so the old test was wrong. But the excuse is
granted even when only one device fails reads, and lasts for the rest of the seed, so a read that did not try the mirror would pass.
*Restored* by a directed test in storage, `a_device_that_fails_reads_fails_no_read_of_a_file`. The final check still demands that all is sound.

**51dc766: three seconds' wait before data is destroyed.** Seed 29 corrupted a disk whose mirror was about to go offline. That harms both copies,
against the test's own stated premise, so it was wrong. But the wait applies after every fault, not only after slow devices, and so destruction
comes later after any recovery than it did. The loss is small, as the test already waited for a whole, settled cluster.
*Restored:* it now waits only for what is left of 3 s since a slowed device was repaired.

**pages: one probe is no longer demanded of `pages_in_transit_…`** (6591cda). Its faults, seeds and oracles are unchanged. The directed test
that replaced the assertion demands the probe on every seed, which is stricter, but only for a join. Nothing now *demands* that a page in
transit meets a death. *Restored* by `dirty_pages_that_are_in_transit_survive_the_death_of_any_node`.

**1e28286: zeros beside a damaged copy are believed.** A unit test demanded an error there, but one bad disk can bring that about for a page never
written, and one bad disk must be survived. So the test was wrong. The price is that a page that did have contents, and lost both copies in these
two ways, is no longer an error in the page layer, and no test shows that the tree notices. *Restored* in the tree layer: see
[33](33-damage-that-looked-sound.md), which also lists two tests that it changed.

## As strict as before

| change | why it is sound |
|---|---|
| cluster: `when_every_disk_restarts_…` (0aacc18) | It demanded that members stay, which was shown to serve stale pages. Seeds, faults and the 4 s are the same, and it now demands exactly one epoch, a cold start. |
| audit: `kill-disk-during-recovery` waits for the survivors | It waited for payments from an instance that it had killed. All instances must still settle payments after the repair. |
| audit: `await_eviction` waits for the rightful victims | A wrong winner still fails the run, by a timeout. |
| scenario 1's load lasts 40 s longer (ca9544c) | The faults had outlasted it. The floor of 40,000 and the check that the load lasted are untouched. |
| the quarantine test moved into the audit (face0c8) | The same timing and oracle. It cuts the same disks of six, and now also looks for extents with two owners. |
| the planted acknowledgement is `#[ignore]`d | `make audit` runs it, and the simulator catches the same bug in every `make test`. |
| storage: a signed block repeats its name (dd7b7a7) | A truncation had zeroed half of a name. Every whole signed block is still checked. |
| the simulator's planted acknowledgement accepts several symptoms | The list is broad, but the same seeds are clean without the bug, so any failure is the bug's. The earlier version was never committed. |
| pages: new forced paths, checkers and varied settings | Additions only. |
| simulator: e46b12c, d9c9361, 1ea62c5, a8821a2, 3b5bd92 | More faults, clients and shapes. 57014 is excused only for clients that ask for a timeout. Two prefixes of probes to ambush were replaced by three. |

**Seeds that once failed guard little.** Each of those additions changes what every seed draws, so the listed seeds no longer replay what
they found. 470 and 566 are among them, and do not pass because of any fix. Only the directed tests keep those cases.

## The second check: changes since df4a72d

By a third review, which also wrote none of the code. It read every hunk that removes or alters a line of a test, a checker or the testbed.
No test was weakened to hide a wrong answer. Six had become looser than they needed to be.

| change | was the old test wrong? | what was lost |
|---|---|---|
| transaction: `a_wide_writer_gets_past_…` stops its 3 s while the simulator holds the pages | Yes: two injected holds of 1.6 s outlast it. | It excused 1.6 s for every hold, though two seeds in three hold for 16 or 320 ms. *Restored:* it excuses the true length. |
| simulator: 57014 is excused once any instance has drained | It predates drains. | Any client could get it for the rest of the seed. *Restored* in full: a stop now answers 57P03 ([94](94-the-second-audit.md)). |
| redo: all tests of damage run without sidings (99f0457) | Yes, those that count a block's copies. | The rolled-back disk counts none, and has its sidings again. Nothing damaged a siding: *added* `one_sound_copy_of_a_block_in_a_siding_is_enough`. |
| simulator: no disk is corrupted while data moves | It predates moves, which would carry the rot into a second failure group. | Nothing moved rotten data. *Added* to the audit as `replace-beside-rot`. |
| storage: `the_metadata_can_be_read_…` now kills the control node after the move (8a46468) | No, only weak. | It no longer saw the removal through. *Restored.* |
| sql: `the_books_verify_while_the_schema_changes` runs 1.6 s longer for each hold (461d445) | Yes: one hold covered its whole load. | The same flat 1.6 s. Left, as it eases only the floor of 20 payments, and no check of an answer. |

| as strict as before | why |
|---|---|
| cluster `of_two_dead_mirrors_…`, storage `data_waits_for_the_last_current_disk_…` (29565b9) | They demanded that members stay, which was shown to serve stale pages. Faults, limits and the data read are the same, and a cold start is now demanded. |
| `unlisted_bytes` (c4b107b) | Its two measurements raced with the file's growth. A leak still shows to the extent. |
| redo `blocks_beyond_a_torn_write_…` | A torn write leaves what was there before, which is no longer zeros. Zeros have their own tests. |
| the planted acknowledgement accepts one more symptom | Every planted bug's seed must now pass without the bug. |
| simulator's backups: ask a confirmed member for the logs' ends | An evicted one took its own log for open, so the oracle expected changes that had died. The comparison is the same. |
| transaction: forwarded payments are summed over the instances (c6ddb25) | The one that it counted may be the hub. The floor for each is the same. |
| storage's checker passes over a disk that has been removed | As it does an offline one. |
| scenario 1 on other machines | The same floor and bounds. It fails if the victim is not the hub, or is brought back early. |
| the audit's leased rounds turn leases on | They are now off by default on one machine. Each fault still waits to see a lease. Only the simulator now lets them begin by themselves. |
| scenario 1 counts an outside repair from when the victim was last seen out (f4e5795) | The old code blamed a new incarnation's answers on the evicted one. Every answer from the eviction to that moment is still forbidden. It has not been run. |
| the simulator fills a disk group in growing steps (db2e83c) | It crawled once a disk had been added. It still ends only when one extent does not fit, within the same time. |
| the model's votes, the simulator's drains, moves, backups, scrubs and new settings | Additions only. They change what every seed draws, as before. |

That review changed two tests itself, and another read both changes: the error that a stopped statement expects (ad265a0), and a
new check of the audit that took an earlier drain's 57P01 for a new one (4824e57). [Journal 94](94-the-second-audit.md) has both.

## Not changed: the audit sometimes misses a planted stale read (open)

`answering_reads_without_being_a_member_is_caught` (crates/conclave/tests/audit.rs) passed at 26b5956 and f21fba0, and at 0928c45 missed the bug in all six rounds. In twelve rounds
run at once, its own fault showed the bug in none of four, cutting off the hub in one of four, and cutting off a hub that has all the pages in two of four. The last was proposed in its place, and an
independent review **rejected** it: that only makes the bug easier to see, and nobody has shown whether the victim served no stale read or the audit overlooked one. So the test stands, and may fail.
Next: see in a missed round whether the victim answered any read after its eviction.

## The third check: changes since cc5c818

By an independent review, which wrote none of them, from reading every hunk that removes or alters a line of an older test, a checker or the testbed.
None hides a wrong answer. Two had lost a fault, and one older excuse had outlived its cause.

| change | what was lost |
|---|---|
| `every_fault_strikes_at_every_step` took no backups, and its consumer has no timeout (f4fa996) | Backups at every step. The consumer's patience is sound, as it only brings a step about. *Restored:* with backups, its 45 seeds pass, as do the two that had failed and 90 more that take backups. |
| the simulator's sleep in a coalesced write went with coalescing (8ba66d5, 022321d) | Nothing aimed any more at a write that keeps its pages until every wait for them runs out. Moved to all checkpoints, the sleep had failed two tests that never had it, and was dropped. *Restored in part* by `pages_outlast_a_write_that_is_held_up` (400 seeds pass). It holds the writer's redo too, and the layers above meet this only through slow disks. |
| sql: `the_books_verify_while_the_schema_changes` still allowed for that sleep | Nothing. The excuse is *removed*. |

| as strict as before | why |
|---|---|
| the audit's new clients, and its second trap for stale reads (fe50f7f) | The old trap, the fault and the six rounds stay, which [settles](210-the-third-audit.md) what was open above. Longer patience, the excused errors and the omissions from the stalls apply only to new kinds of request. |
| the audit restores by number | `backup.rs` still restores without one. |
| the audit's `slow-links-of-all` allows 08007 | It is new, and the documents allow that of any fault. It bounds no stall. |
| the scenarios on separate machines (5de19bd) | On one machine the faults, timing, floors and oracles are the same. Apart, a late judge or a fault that does not show fails the run. There, scenario 1 always kills an ordinary instance, and scenario 2 looks for strays by reads that compare the copies, not on the devices. |
| `a_late_write_for_a_dead_owner_is_caught` and the unit tests of coalescing and spreading are gone | So is the code. Ambushes and one demanded probe moved to a checkpoint's batch. |
| `a_wide_writer_gets_past_…`, and the slow hub | They excuse less. The bound that remains is ten times the patience, as before. |
| `a_tree_with_runs_answers_as_a_map_does` (ee170ea), `a_late_trim_…` (f9795b8) | One adds rival flushes at the end and the other adds seeds. No probe or assertion was dropped. |
| the clearing day starts its operator (191730c); helpers with parameters in `snapshots.rs` and `batches.rs` | More faults, or the same values. |
