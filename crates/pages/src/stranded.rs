//! The redo of *stranded* pages: those for which a recovery has found no copy to apply it to.
//!
//! Such a copy may yet turn up, as a disk returns or a sector heals. To wait for that would stop every
//! checkpoint, and to drop the redo would lose the page. So it moves from the logs to a file, with as many
//! copies as a log. Each incarnation appends to one of its own, and any member reads them all.
//!
//! A file is a row of records, each a list of [`Stranded`]. The last may be torn, but then its redo is still in the logs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_storage::{
    BlockFormat, DiskGroup, Error, File, Flaws, Options, Purpose, Verdict, room_for_record,
};
use conclave_types::{Incarnation, Member, NodeId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::context::Context;
use crate::file::DataFile;
use crate::page::{Block, PageId, Version};
use crate::queue::Queue;
use crate::witness::Mark;

/// Begins the name of each such file. The number is the version of the format.
pub const STRANDED_PREFIX: &str = "db/stranded1-";

/// What one recovery knew of one page.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stranded {
    pub page: PageId,
    /// It is about to be raised, and may be all that vouches for a copy which is set aside.
    pub mark: Mark,
    pub last_version: Version,
    pub entries: Vec<u8>,
}

type Reply<T> = oneshot::Sender<Result<T, Error>>;

/// A page that waits here has a frame, which bounds the queues.
pub(crate) struct StrandedRedo {
    context: Context,
    group: DiskGroup,
    to_keep: Queue<(Stranded, Reply<()>)>,
    to_find: Queue<(PageId, Reply<Vec<Stranded>>)>,
}

impl StrandedRedo {
    pub fn start(context: &Context, group: &DiskGroup) -> Arc<Self> {
        // Without this space no log could be cut, so nothing has a better claim to it.
        let group = group.for_purpose(Purpose::Rescuing);
        let (to_keep, to_find) = Default::default();
        let redo = Arc::new(Self { context: context.clone(), group, to_keep, to_find });
        context.runtime.spawn(redo.clone().keep_in_batches());
        context.runtime.spawn(redo.clone().find_in_batches());
        redo
    }

    /// Returns once it is as safe as it was in the logs.
    pub async fn keep(&self, stranded: Stranded) -> Result<(), Error> {
        let (reply, outcome) = oneshot::channel();
        self.to_keep.push((stranded, reply));
        outcome.await.unwrap_or(Err(Error::Evicted))
    }

    /// All that anybody has kept of `page`, as far as it can be read now.
    pub async fn find(&self, page: PageId) -> Result<Vec<Stranded>, Error> {
        let (reply, outcome) = oneshot::channel();
        self.to_find.push((page, reply));
        outcome.await.unwrap_or(Err(Error::Evicted))
    }

    async fn keep_in_batches(self: Arc<Self>) {
        loop {
            let (parcel, replies): (Vec<_>, Vec<_>) = self.to_keep.take().await.into_iter().unzip();
            let outcome = self.append(&parcel).await;
            replies.into_iter().for_each(|reply| drop(reply.send(outcome.clone())));
        }
    }

    async fn find_in_batches(self: Arc<Self>) {
        loop {
            let requests = self.to_find.take().await;
            let found = self.find_all(requests.iter().map(|(page, _)| *page).collect()).await;
            for (page, reply) in requests {
                let of_page = |all: &Vec<Stranded>| {
                    all.iter().filter(|it| it.page == page).cloned().collect()
                };
                reply.send(found.as_ref().map(of_page).map_err(Error::clone)).ok();
            }
        }
    }

    async fn find_all(&self, pages: BTreeSet<PageId>) -> Result<Vec<Stranded>, Error> {
        let mut found = Vec::new();
        for name in self.group.names(STRANDED_PREFIX).await? {
            read(&self.group, &name, |it| found.extend(pages.contains(&it.page).then_some(it)))
                .await?;
        }
        Ok(found)
    }

    /// No other file that has lain on these disks has the same.
    fn seed_of(&self, name: &str) -> u32 {
        crc32c::crc32c_append(self.group.identity(), name.as_bytes())
    }

    async fn append(&self, parcel: &[Stranded]) -> Result<(), Error> {
        let (name, record) = (name_of(self.context.me), codec::encode(&parcel));
        let (file, offset) = self.make_room(&name, room_for_record(record.len())).await?;
        file.write_record(offset, &record).await?;
        self.group.raise_stamp().await
    }

    /// Adds some `bytes` to this member's file, and returns their offset.
    async fn make_room(&self, name: &str, bytes: u64) -> Result<(File, u64), Error> {
        match self.group.open_file(name).await {
            Err(Error::NotFound(_)) => {
                let format = BlockFormat::WriteOnce { seed: self.seed_of(name) };
                let options = Options::on_vote_disks(format);
                Ok((self.group.create(name, bytes, options).await?, 0))
            }
            file => {
                let file = file?;
                let size = file.size();
                self.group.extend(name, size + bytes).await?;
                Ok((file, size))
            }
        }
    }

    /// Looks at every copy of a file. What it has lost shows as a page that cannot be rebuilt.
    pub async fn check(&self, name: &str, repair: bool) -> Result<Flaws, Error> {
        let file = self.group.open_file(name).await?;
        let blocks = 0..file.size() / conclave_types::BLOCK_SIZE as u64;
        Ok(Flaws { has_gap: false, ..file.check_copies(blocks, repair).await? })
    }

    /// Deletes the files of former members, if every page in them is on all its mirrors again.
    pub async fn tidy(&self, pages: &DataFile) -> Result<(), Error> {
        for name in self.group.names(STRANDED_PREFIX).await? {
            if !self.may_grow(&name) && self.is_needless(&name, pages).await? {
                self.group.raise_stamp().await?;
                match self.group.delete(&name).await {
                    Ok(()) | Err(Error::NotFound(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Not once its writer is known to have been fenced.
    fn may_grow(&self, name: &str) -> bool {
        let view = self.context.membership.view();
        let Some(writer) = writer_of(name) else { return true };
        let has_joined = view.latest_lives.get(&writer.node) >= Some(&writer.incarnation);
        !has_joined || view.contains(writer)
    }

    async fn is_needless(&self, name: &str, pages: &DataFile) -> Result<bool, Error> {
        let mut last_versions: BTreeMap<PageId, Version> = BTreeMap::new();
        let note = |it: Stranded| {
            let last = last_versions.entry(it.page).or_default();
            *last = it.last_version.max(*last);
        };
        if !read(&self.group, name, note).await? {
            return Ok(false);
        }
        for (page, last) in last_versions {
            let stored = pages.read_page(page).await?;
            let stored = stored.page(page);
            let has_all =
                matches!(stored.blocks[..], [Block::Sound(version, _)] if version >= last);
            if !(has_all && stored.is_complete) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Visits what the whole records of a file hold. Returns false if damage may hide more.
async fn read(
    group: &DiskGroup,
    name: &str,
    mut visit: impl FnMut(Stranded),
) -> Result<bool, Error> {
    let read = async {
        let (mut records, mut is_whole) =
            (group.open_file(name).await?.records(0, <[u8]>::len), true);
        loop {
            match records.next(|it| Some(codec::decode_prefix::<Vec<Stranded>>(it).ok()?.0)).await?
            {
                Verdict::Sound(parcel) => parcel.into_iter().for_each(&mut visit),
                verdict => {
                    is_whole &= matches!(verdict, Verdict::Unwritten);
                    if !records.skip().await? {
                        return Ok(is_whole);
                    }
                }
            }
        }
    };
    match read.await {
        // It is deleted only once nothing in it is needed.
        Err(Error::NotFound(_)) => Ok(false),
        outcome => outcome,
    }
}

fn name_of(writer: Member) -> String {
    format!("{STRANDED_PREFIX}{}-{}", writer.node.0, writer.incarnation.0)
}

fn writer_of(name: &str) -> Option<Member> {
    let (node, incarnation) = name.strip_prefix(STRANDED_PREFIX)?.split_once('-')?;
    let (node, incarnation) = (NodeId(node.parse().ok()?), Incarnation(incarnation.parse().ok()?));
    Some(Member { node, incarnation })
}

#[cfg(test)]
mod tests {
    use conclave_types::BLOCK_SIZE;

    use super::*;

    #[test]
    fn a_bad_block_costs_only_its_parcel() {
        conclave_simulator::simulate(0..9, |world| async move {
            let shape = conclave_cluster::testing::Shape::new(1, 3);
            let cluster =
                crate::testing::start(&world, shape, crate::testing::Setup::small(64), |_, _| ())
                    .await;
            let (group, bad) =
                (cluster.next_life(1).await.layers.group().clone(), world.seed() % 9);
            let options = Options::on_vote_disks(BlockFormat::WriteOnce { seed: 7 });
            let file = group.create(STRANDED_PREFIX, 9 * BLOCK_SIZE as u64, options).await.unwrap();
            let mut offset = 0;
            for page in [1, 2, 3].map(PageId) {
                let entries = vec![7; 2 * BLOCK_SIZE];
                let stranded =
                    Stranded { page, mark: Mark::default(), last_version: Version(1), entries };
                offset = file.write_record(offset, &codec::encode(&vec![stranded])).await.unwrap();
            }
            let files = group.list().await.unwrap();
            for copy in files
                .iter()
                .find(|it| it.name == STRANDED_PREFIX)
                .unwrap()
                .extents()
                .next()
                .unwrap()
            {
                let start =
                    conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * group.extent_size();
                cluster.drive(copy.disk.0).corrupt(start + bad * BLOCK_SIZE as u64);
            }
            let mut found = Vec::new();
            assert_eq!(read(&group, STRANDED_PREFIX, |it| found.push(it.page.0)).await, Ok(false));
            assert!(found.into_iter().eq((1..=3).filter(|page| *page != bad / 3 + 1)));
        });
    }
}
