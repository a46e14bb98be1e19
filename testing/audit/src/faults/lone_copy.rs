//! A page that is damaged on one disk while the mirror, which has it whole, is away.
//!
//! Only one row is at stake, which nobody else touches. So the rest of the round can be judged however
//! this ends.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use conclave_storage::{FileMap, Location, Settings};
use conclave_testbed::Process;
use conclave_types::BLOCK_SIZE;

use super::disks;
use crate::Claim;
use crate::draws::{chance, fill, random_range};
use crate::record::Outcome;
use crate::stage::{Stage, list_files};

pub const CHECKPOINT_SECONDS: u32 = 3;

/// Of ballast, to make the file of pages grow.
const BATCHES_MAX: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    LostWrite,
    Zeros,
    Garbage,
}

/// One copy of a page, or of an extent.
pub struct Place {
    disk: u16,
    device: File,
    position: u64,
}

/// While the mirror is away the row may be an error, but never old. Afterwards it must be there.
pub fn damage(stage: &mut Stage, damage: Damage) {
    let (cluster, table) =
        (stage.cluster, format!("audit_dormant_{}", stage.crowd.now().as_secs()));
    let [old, new] = ["old", "new"].map(|age| format!("the {age} row of {table}"));
    stage.insist(&format!("CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY, text text)"));
    stage.insist(&format!("INSERT INTO {table} VALUES (1, '{old}') ON CONFLICT DO NOTHING"));
    let mut copies = cluster.await_until("the row is on a disk", || find(stage, &old));
    copies.rotate_left(usize::from(chance(0.5)));
    let (bad, mirror) = (&copies[0], copies[1].disk);
    let mut block = cluster.await_until("it is on both", || bad.holding(&old));
    stage.insist(&format!("UPDATE {table} SET text = '{new}' WHERE id = 1"));
    for copy in &copies {
        cluster.await_until("the change is on a disk", || copy.holding(&new));
    }
    // By then no log has the change.
    sleep(Duration::from_secs(3 * u64::from(CHECKPOINT_SECONDS)));

    cluster.kill(Process::Disk(mirror));
    disks::outlast(stage, mirror);
    match damage {
        Damage::LostWrite => {}
        Damage::Garbage => fill(&mut block[..]),
        Damage::Zeros => {
            block.fill(0);
            grow(stage);
        }
    }
    stage.strike(&Vec::from_iter(stage.instances()), None);
    cluster.kill_all(&cluster.instances());
    bad.write(&block);
    cluster.instances().into_iter().for_each(|instance| cluster.launch(instance));
    cluster.await_all_serving();
    let read = |stage: &Stage| stage.crowd.attempt(1, &format!("SELECT text FROM {table}"));
    let is_new = |rows: &[Vec<Vec<String>>]| rows.concat().concat() == [new.clone()];
    if let (Outcome::Committed, rows) = read(stage)
        && !is_new(&rows)
    {
        stage.crowd.object(Claim::Fresh, format!("after {damage:?}, {new} was read as {rows:?}"));
    }

    stage.repair();
    cluster.launch(Process::Disk(mirror));
    stage.await_whole();
    cluster.run(["check", "--repair"], &[]);
    let conclusive = || Some(read(stage)).filter(|(outcome, _)| !outcome.is_inconclusive());
    let (outcome, rows) = cluster.await_until("the row is read", conclusive);
    if outcome != Outcome::Committed || !is_new(&rows) {
        let evidence = format!("after {damage:?} and the mirror's return, {new} gave");
        stage.crowd.object(Claim::Durable, format!("{evidence} {outcome:?} {rows:?}"));
    }
}

fn pages(stage: &Stage) -> Arc<FileMap> {
    let files = list_files(stage.cluster);
    files.into_iter().find(|file| file.name == "db/pages").expect("there is a file of pages")
}

fn grow(stage: &Stage) {
    let (size, first) = (pages(stage).size, random_range(0..1 << 20) << 20);
    for batch in (first..first + BATCHES_MAX).take_while(|_| pages(stage).size == size) {
        stage.write_ballast(1, batch, 0);
    }
}

/// The copies of the page that has `text`.
fn find(stage: &Stage, text: &str) -> Option<Vec<Place>> {
    pages(stage).extents().find_map(|copies| {
        let bytes = Place::at(stage, &copies[0], 0).read(Settings::default().extent_size as usize);
        let within = bytes.chunks(BLOCK_SIZE).position(|block| has(block, text))? * BLOCK_SIZE;
        Some(copies.iter().map(|copy| Place::at(stage, copy, within as u64)).collect())
    })
}

fn has(block: &[u8], text: &str) -> bool {
    block.windows(text.len()).any(|window| window == text.as_bytes())
}

impl Place {
    pub fn at(stage: &Stage, copy: &Location, within: u64) -> Self {
        let (disk, extent_size) = (copy.disk.0, Settings::default().extent_size);
        let device = OpenOptions::new().read(true).write(true).open(stage.cluster.disk_path(disk));
        let position =
            conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * extent_size + within;
        Self { disk, device: device.expect("a disk"), position }
    }

    pub fn read(&self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.device.read_exact_at(&mut bytes, self.position).expect("a disk can be read");
        bytes
    }

    pub fn write(&self, bytes: &[u8]) {
        self.device.write_all_at(bytes, self.position).expect("a disk can be written");
    }

    /// Its block, if that has `text`.
    fn holding(&self, text: &str) -> Option<Vec<u8>> {
        Some(self.read(BLOCK_SIZE)).filter(|block| has(block, text))
    }
}
