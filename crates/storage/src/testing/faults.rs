//! Faults of disks, drawn from a [`Budget`].

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_cluster::{Published, View};
use conclave_disk::RESERVED_BYTES;
use conclave_simulator::{Budget, DiskFault, Drive, Process, Snapshot, World};
use conclave_types::{BLOCK_SIZE, DiskId};
use parking_lot::Mutex;

use crate::register::span_of;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Away,
    Blank,
    FlippedBits,
    Garbage,
    Zeros,
    BadSectors,
    DroppedWrites,
    RolledBack,
}

impl Fault {
    fn is_of_a_whole_disk(self) -> bool {
        matches!(self, Self::Away | Self::Blank | Self::RolledBack)
    }
}

struct Target {
    id: DiskId,
    group: u16,
    server: Process,
    drive: Drive,
    images: Vec<Snapshot>,
}

struct Account {
    budget: Budget,
    faulty: BTreeSet<DiskId>,
    /// Those of them that have come back blank or old.
    replaced: BTreeSet<DiskId>,
    /// Every pair that there has been.
    pairs: BTreeSet<Vec<DiskId>>,
}

/// Strikes the disks of a cluster, and also counts those that fall behind for other reasons.
pub struct DiskFaults {
    world: World,
    targets: Vec<Target>,
    /// In fewer than five failure groups any two faulty ones can stop a recovery, so a lie also counts as showing.
    do_lies_show: bool,
    /// No disk is struck whose mirror has had a fault.
    pub spares_mirrors: bool,
    /// No disk is taken away or replaced.
    pub strikes_only_blocks: bool,
    /// A disk is rolled back only if there is room for one more fault that shows.
    pub keeps_rollbacks_within: bool,
    account: Arc<Mutex<Account>>,
}

impl DiskFaults {
    /// `budget` is given the number of failure groups that vote, and `machine` finds a disk's server and drive.
    pub fn new(
        world: &World,
        view: &View,
        budget: impl FnOnce(usize) -> Budget,
        machine: impl Fn(u16) -> (Process, Drive),
    ) -> Self {
        let groups = span_of(view.vote_slots().iter().map(|vote_slot| vote_slot.group));
        let (budget, do_lies_show) = (budget(groups), groups < 5);
        let are_groups_few = span_of(view.disks.values().map(|disk| disk.failure_group)) < 3;
        let group_of = move |view: &View, id: DiskId| {
            if are_groups_few { id.0 } else { view.disks[&id].failure_group }
        };
        let pairs = view.mirror_sets.iter().cloned().collect();
        let (faulty, replaced) = Default::default();
        let account = Arc::new(Mutex::new(Account { budget, faulty, replaced, pairs }));
        let shared = account.clone();
        world.observe(move |_, Published { view, .. }| {
            let mut account = shared.lock();
            account.pairs.extend(view.mirror_sets.iter().cloned());
            let is_used =
                |id: &DiskId| view.disks[id].vote || view.mirror_sets.concat().contains(id);
            for disk in view.disks_away().filter(is_used) {
                if account.faulty.insert(disk) {
                    account.budget.spend(DiskFault::Shows, group_of(view, disk));
                }
            }
        });
        let target = |&id: &DiskId| {
            let (server, drive) = machine(id.0);
            Target { id, group: group_of(view, id), server, images: vec![drive.snapshot()], drive }
        };
        Self {
            world: world.clone(),
            targets: view.disks.keys().map(target).collect(),
            do_lies_show,
            spares_mirrors: false,
            strikes_only_blocks: false,
            keeps_rollbacks_within: false,
            account,
        }
    }

    pub fn budget(&self) -> Budget {
        self.account.lock().budget.clone()
    }

    /// Whether both disks of some pair have had a fault, and so may have lost every copy that took a write.
    pub fn has_hit_a_whole_pair(&self) -> bool {
        let Account { faulty, pairs, .. } = &*self.account.lock();
        pairs.iter().any(|pair| pair.iter().all(|disk| faulty.contains(disk)))
    }

    /// Whether one of those has also come back blank or old. If it was the last online, the cluster waits for its contents.
    pub fn may_have_lost_a_pair(&self) -> bool {
        let Account { faulty, replaced, pairs, .. } = &*self.account.lock();
        let mut hit = pairs.iter().filter(|pair| pair.iter().all(|disk| faulty.contains(disk)));
        hit.any(|pair| pair.iter().any(|disk| replaced.contains(disk)))
    }

    /// Lets the disks go back to this moment later.
    pub fn remember(&mut self) {
        self.targets.iter_mut().for_each(|it| it.images.push(it.drive.snapshot()));
    }

    /// Makes one fault, if the budget allows any. Those of single blocks are limited to those that are `at_risk`.
    /// A disk that is away stays so until it is revived.
    pub fn strike(&self, at_risk: impl Fn(&[u8]) -> bool) {
        self.strike_among(&Vec::from_iter(&self.targets), at_risk);
    }

    /// The same, for a disk that mirrors `disk`.
    pub fn strike_a_mirror_of(&self, disk: DiskId, at_risk: impl Fn(&[u8]) -> bool) {
        let pairs = self.account.lock().pairs.clone();
        let is_mirror =
            |id| id != disk && pairs.iter().any(|it| it.contains(&id) && it.contains(&disk));
        self.strike_among(
            &Vec::from_iter(self.targets.iter().filter(|it| is_mirror(it.id))),
            at_risk,
        );
    }

    fn strike_among(&self, targets: &[&Target], at_risk: impl Fn(&[u8]) -> bool) {
        use Fault::{
            Away, BadSectors, Blank, DroppedWrites, FlippedBits, Garbage, RolledBack, Zeros,
        };
        let world = &self.world;
        if targets.is_empty() {
            return;
        }
        let draw = |_| {
            let (kind, faults) = match world.chance(0.4) {
                true => (DiskFault::Lies, &[DroppedWrites, DroppedWrites, RolledBack][..]),
                false => (
                    DiskFault::Shows,
                    &[Away, Away, Blank, FlippedBits, Garbage, Zeros, BadSectors][..],
                ),
            };
            let (target, mut account) = (*world.choose(targets), self.account.lock());
            let mut budget = account.budget.clone();
            let mut mirrors = account.pairs.iter().filter(|it| it.contains(&target.id)).flatten();
            if self.spares_mirrors
                && mirrors.any(|it| *it != target.id && account.faulty.contains(it))
            {
                return None;
            }
            let fault = *world.choose(faults);
            let needs_room =
                self.do_lies_show || fault == RolledBack && self.keeps_rollbacks_within;
            let is_allowed = !(self.strikes_only_blocks && fault.is_of_a_whole_disk())
                && budget.try_spend(kind, target.group)
                && (!needs_room || budget.try_spend(DiskFault::Shows, target.group));
            is_allowed.then(|| {
                // A disk that is seen to have gone back is also behind.
                if fault == RolledBack {
                    budget.spend(DiskFault::Shows, target.group);
                }
                account.budget = budget;
                account.faulty.insert(target.id);
                (target, fault)
            })
        };
        let Some((Target { id, server, drive, images, .. }, fault)) = (0..50).find_map(draw) else {
            return;
        };
        tracing::info!(disk = %id, ?fault, "a disk is struck");
        let image = world.choose(images).clone();
        if fault.is_of_a_whole_disk() {
            server.kill();
            if fault != Away {
                self.account.lock().replaced.insert(*id);
                drive.restore(if fault == Blank { Snapshot::default() } else { image });
                server.revive();
            }
            return;
        }
        let (old, share) = (world.drive("an earlier image"), *world.choose(&[0.3, 1.0]));
        old.restore(image);
        for offset in drive.used_blocks().into_iter().filter(|it| *it >= RESERVED_BYTES) {
            let block = drive.peek(offset, BLOCK_SIZE);
            match fault {
                _ if !at_risk(&block) || !world.chance(share) => {}
                FlippedBits => drive.corrupt(offset),
                BadSectors => drive.spoil_sector(offset),
                // That would be a blank block, which shows.
                DroppedWrites
                    if !self.do_lies_show
                        && old.peek(offset, BLOCK_SIZE) == [0; BLOCK_SIZE][..] => {}
                DroppedWrites => drive.poke(offset, &old.peek(offset, BLOCK_SIZE)),
                Zeros => drive.poke(offset, &[0; BLOCK_SIZE]),
                _ => drive.poke(offset, &[0xa5; BLOCK_SIZE]),
            }
        }
    }
}
