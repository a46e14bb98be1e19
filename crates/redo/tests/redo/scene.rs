//! A log of node 2, whose copies a test damages one by one, and which node 1 then recovers.

use std::ops::Range;

use bytes::Bytes;
use conclave_cluster::testing::{PATIENCE, Shape, disk_address};
use conclave_cluster::{LogEnd, VoteSlot};
use conclave_disk::RESERVED_BYTES;
use conclave_redo::{Error, Lsn, Redo, log_block_claim};
use conclave_simulator::{Outcome, Process, World};
use conclave_storage::{Mirrors, NewDisk, Reshape};
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};

use crate::{Cluster, EXTENT_BYTES, SECOND, commit, read_all, ring_of, start_as};

pub type Records = Vec<(Lsn, Vec<u8>)>;

/// Blocks of the ring's file.
pub const DIRECTORY: Range<u64> = 0..2;
pub const CUT_MARK: Range<u64> = 2..4;
pub const REACH: u64 = 4;

pub const ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];
pub const GARBAGE: [u8; BLOCK_SIZE] = [0xa5; BLOCK_SIZE];

pub struct Scene {
    pub cluster: Cluster,
    /// What node 2 has committed, and not cut.
    pub written: Records,
    extents: Vec<Mirrors>,
    /// In the ring's file.
    pub blocks: u64,
}

impl Scene {
    pub async fn set(world: &World, vote_slots: u16) -> Self {
        Self::with(world, vote_slots, u16::MAX, 1 << 20).await
    }

    /// The first disks have the `vote_slots` and nothing else, so that any of them can leave.
    pub async fn with(
        world: &World,
        vote_slots: u16,
        failure_groups: u16,
        ring_bytes: u64,
    ) -> Self {
        let shape = Shape::new(2, vote_slots + 2);
        let shape =
            Shape { vote_disks: vote_slots, vote_only_disks: vote_slots, failure_groups, ..shape };
        let cluster = start_as(world, shape, ring_of(ring_bytes)).await;
        let blocks = ring_bytes / BLOCK_SIZE as u64;
        let mut scene = Self { cluster, written: Vec::new(), extents: Vec::new(), blocks };
        scene.look_up_ring().await;
        scene.commit(b"first").await;
        scene
    }

    pub async fn look_up_ring(&mut self) {
        let files = self.cluster.next_life(1).await.layers.group.list().await.unwrap();
        let ring = files.iter().find(|file| file.name == "db/redo-2").unwrap();
        self.extents = ring.extents().collect();
    }

    pub async fn writer(&self) -> Redo {
        self.cluster.next_life(2).await.layers.redo
    }

    pub async fn vote_slots(&self) -> Vec<VoteSlot> {
        self.cluster.next_life(1).await.membership.view().vote_slots()
    }

    /// Waits until every vote disk that is well has the record too. Returns where in the file it ends.
    pub async fn commit(&mut self, record: &[u8]) -> u64 {
        // The empty block that follows a change of vote slots comes first.
        self.cluster.world.sleep(SECOND / 10).await;
        let position =
            self.cluster.world.within(PATIENCE, commit(&self.writer().await, record)).await;
        self.written.push((position.unwrap(), record.to_vec()));
        self.cluster.world.sleep(SECOND / 10).await;
        self.last_block()
    }

    pub async fn cut(&mut self) {
        let redo = self.writer().await;
        redo.cut(redo.end()).await.unwrap();
        self.written.clear();
    }

    /// Where in the file the latest log block on any vote disk is.
    pub fn last_block(&self) -> u64 {
        let newest = |&block: &u64| {
            self.disks()
                .into_iter()
                .filter_map(|disk| log_block_claim(&self.peek(disk, block)))
                .max()
        };
        (0..self.blocks).max_by_key(newest).unwrap()
    }

    /// Where the log goes on after `block`.
    pub fn after(&self, block: u64) -> u64 {
        ((block + 1) % self.blocks).max(REACH + 1)
    }

    /// Those that have a copy of the ring.
    pub fn disks(&self) -> Vec<u16> {
        self.extents[0].iter().map(|copy| copy.disk.0).collect()
    }

    /// Where `disk` has a `block` of the ring's file.
    pub fn offset(&self, disk: u16, block: u64) -> u64 {
        let offset = block * BLOCK_SIZE as u64;
        let copies = &self.extents[(offset / EXTENT_BYTES) as usize];
        let copy = copies.iter().find(|copy| copy.disk == DiskId(disk)).expect("a vote disk");
        RESERVED_BYTES + u64::from(copy.extent) * EXTENT_BYTES + offset % EXTENT_BYTES
    }

    pub fn peek(&self, disk: u16, block: u64) -> Bytes {
        self.cluster.drive(disk).peek(self.offset(disk, block), BLOCK_SIZE)
    }

    pub fn poke(&self, disk: u16, block: u64, contents: &[u8]) {
        self.cluster.drive(disk).poke(self.offset(disk, block), contents);
    }

    pub fn image(&self, disk: u16) -> Vec<Bytes> {
        (0..self.blocks).map(|block| self.peek(disk, block)).collect()
    }

    /// Makes `disk` drop every write to the ring since its `image` was taken. Its server notices nothing.
    pub fn put_back(&self, disk: u16, image: &[Bytes]) {
        (0..).zip(image).for_each(|(block, contents)| self.poke(disk, block, contents));
    }

    /// Makes `disk` show a filler for the last block of a first lap.
    pub fn drop_write(&self, disk: u16, block: u64) {
        self.poke(disk, block, &self.peek(disk, block + 20));
    }

    pub async fn stop(&self, disks: &[u16]) {
        disks.iter().for_each(|&disk| self.cluster.disk(disk).kill());
        self.await_vote_slots(|vote_slot| !vote_slot.online || !disks.contains(&vote_slot.disk.0))
            .await;
    }

    pub async fn bring_back(&self, disks: &[u16]) {
        disks.iter().for_each(|&disk| self.cluster.disk(disk).revive());
        self.await_vote_slots(|vote_slot| vote_slot.online || !disks.contains(&vote_slot.disk.0))
            .await;
    }

    pub async fn make_blank(&self, disk: u16) {
        self.stop(&[disk]).await;
        self.cluster.drive(disk).wipe();
        self.bring_back(&[disk]).await;
    }

    /// Orders that disk `old` be replaced by `new`, in the same failure group.
    pub async fn order_move(&self, old: u16, new: u16) {
        let life = self.cluster.next_life(1).await;
        self.cluster.start_disk(new);
        let add = Some(NewDisk {
            id: DiskId(new),
            address: disk_address(new),
            failure_group: life.membership.view().disks[&DiskId(old)].failure_group,
            capacity_bytes: self.cluster.shape.disk_capacity,
            holds_data: false,
        });
        let order = Reshape { add, remove: Some(DiskId(old)), ..Reshape::default() };
        life.layers.group.reshape(order).await.unwrap();
    }

    /// The same, and it returns once the old disk is gone.
    pub async fn move_vote_slot(&mut self, old: u16, new: u16) {
        self.order_move(old, new).await;
        self.await_removal(old).await;
        self.look_up_ring().await;
    }

    /// Ends the dead writer's recovery as a checkpoint would, and with it the wait of disk `old` for that log.
    pub async fn retire_and_await_removal(&self, old: u16) {
        let redo = self.cluster.next_life(1).await.layers.redo;
        for log in redo.sealed_logs().await.unwrap() {
            redo.retire(log.member).await.unwrap();
        }
        self.await_removal(old).await;
    }

    pub async fn await_removal(&self, old: u16) {
        let life = self.cluster.next_life(1).await;
        let is_gone = || !life.membership.view().disks.contains_key(&DiskId(old));
        self.cluster.world.until(PATIENCE, is_gone).await;
        // The vote slot may have gone to another disk first, and move again.
        let end_of_moves = async {
            while life.layers.group.status().await.unwrap().rebalancing.is_some() {
                self.cluster.world.sleep(SECOND / 100).await;
            }
        };
        self.cluster.world.within(PATIENCE, end_of_moves).await;
    }

    async fn await_vote_slots(&self, is_so: impl Fn(&VoteSlot) -> bool) {
        let view = || self.cluster.life(1).map(|life| life.membership.view());
        let all_are = || view().is_some_and(|view| view.vote_slots().iter().all(&is_so));
        self.cluster.world.until(PATIENCE, all_are).await;
    }

    /// Nobody seals its log until that is asked for.
    pub async fn kill_writer(&self) {
        self.cluster.node(2).kill();
        self.cluster.world.within(PATIENCE, self.cluster.members([1])).await;
    }

    pub fn cut_all_power(&self) {
        self.cluster.world.processes().iter().for_each(Process::cut_power);
    }

    /// All but the writer.
    pub async fn restart_everything(&self) {
        self.cut_all_power();
        self.cluster.disks().iter().chain([&self.cluster.node(1)]).for_each(Process::revive);
        self.cluster.world.within(PATIENCE, self.cluster.members([1])).await;
    }

    /// The records of node 2's sealed logs. `None` if recovery waits.
    pub async fn recover(&self) -> Option<Result<Records, Error>> {
        let attempt = async || {
            let (redo, mut found) = (self.cluster.next_life(1).await.layers.redo, Vec::new());
            for span in
                redo.sealed_logs().await?.into_iter().filter(|it| it.member.node == NodeId(2))
            {
                found.extend(read_all(&redo, span, 4 * BLOCK_SIZE).await?);
            }
            Ok(found)
        };
        let recovery = async {
            loop {
                match attempt().await {
                    Err(Error::Evicted) => self.cluster.world.sleep(SECOND / 100).await,
                    found => return found,
                }
            }
        };
        self.cluster.world.runtime().timeout(20 * SECOND, recovery).await.ok()
    }

    pub fn outcome_of(&self, found: &Option<Result<Records, Error>>) -> Outcome {
        match found {
            Some(Ok(found)) if found.starts_with(&self.written) => Outcome::Whole,
            Some(Ok(_)) => Outcome::Silent,
            Some(Err(Error::Corrupt { .. })) | None => Outcome::Stops,
            Some(Err(error)) => panic!("recovery fails with `{error}`"),
        }
    }

    pub async fn expect(&self, outcome: Outcome) {
        let found = self.recover().await;
        let (actual, error) = (self.outcome_of(&found), found.and_then(Result::err));
        assert!(actual == outcome, "the outcome is {actual:?}, with the error {error:?}");
    }

    /// Does as the operator whom a recovery's error advises.
    pub async fn give_up(&self) {
        let error = self.recover().await.unwrap().unwrap_err().to_string();
        let end = LogEnd::quoted_in(&error).expect("the error names what can be given up");
        self.cluster.restart_with(1, |settings| settings.given_up_log_ends = vec![end]);
    }
}
