//! Bytes that wait on the disks for a while: what a query has spilled, and before-images.
//!
//! The file of pages never shrinks. So whatever fills an extent goes into a run that nothing lists, whose
//! space comes back, and which leaves the disks' slack to writers. Only less than that is put in a fresh
//! tree. Both are reclaimed when they are dropped, or when this instance dies.

use conclave_runs::Purpose;
use conclave_types::{Direction, KeyRange};

use crate::bulk::Output;
use crate::{Database, FreshTree, IngestedRun, Result, Rows};

const LEAVES_AT_ONCE: usize = 128;

/// Takes pieces that fit a leaf, in ascending order of key.
pub struct ScratchWriter {
    database: Database,
    output: Output,
    tree: Option<FreshTree>,
}

pub struct Scratch {
    database: Database,
    place: Place,
}

enum Place {
    Tree(FreshTree),
    File(IngestedRun),
}

impl Database {
    pub async fn scratch(&self, expected_bytes: usize) -> Result<ScratchWriter> {
        let database = self.clone();
        if expected_bytes as u64 >= self.0.pages.group().extent_size() {
            self.0.runtime.probe("transaction: scratch space was a file");
            let output = Output::to_file(self, Purpose::Tidying);
            return Ok(ScratchWriter { database, output, tree: None });
        }
        let tree = self.create_tree().await?;
        let output = Output::to_leaves(self, self.0.forest.builder(tree.id()).for_scratch());
        Ok(ScratchWriter { database, output, tree: Some(tree) })
    }
}

impl ScratchWriter {
    pub async fn push(&mut self, key: &[u8], piece: &[u8]) -> Result<()> {
        self.output.push(key, piece).await
    }

    pub async fn finish(self) -> Result<Scratch> {
        let file = self.output.finish().await?;
        Ok(Scratch {
            database: self.database,
            place: self.tree.map_or(Place::File(file), Place::Tree),
        })
    }
}

impl Scratch {
    /// Appends the pieces of `range` to `bytes`, and returns how many there were. After this instance's
    /// eviction some may be missing.
    pub async fn read(&self, range: KeyRange, bytes: &mut Vec<u8>) -> Result<usize> {
        let mut count = 0;
        let mut take = |piece: &[u8]| {
            bytes.extend_from_slice(piece);
            count += 1;
        };
        match &self.place {
            Place::Tree(tree) => self.read_leaves(tree, range, &mut take).await?,
            Place::File(file) => {
                let mut reader = file.reader_of(range, Direction::Forward);
                while !reader.rest().is_empty() {
                    let pieces: Rows = reader.next(&self.database).await?;
                    pieces.iter().for_each(|(_, piece)| take(piece));
                }
            }
        }
        Ok(count)
    }

    async fn read_leaves(
        &self,
        tree: &FreshTree,
        KeyRange { mut low, high }: KeyRange,
        take: &mut (impl FnMut(&[u8]) + Send),
    ) -> Result<()> {
        let forest = &self.database.0.forest;
        while low < high {
            let copies = forest.borrow_leaves(
                tree.id(),
                &low,
                Some(&high),
                Direction::Forward,
                LEAVES_AT_ONCE,
            );
            for copy in copies.await? {
                let leaf = copy.leaf();
                leaf.range(&low, Some(&high)).for_each(|(_, piece)| take(piece));
                low = leaf.high().unwrap_or(&high).min(&high).into();
            }
        }
        Ok(())
    }
}
