//! Writing a backup's runs, and then its pages, into a disk group that is being formatted.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_pages::PageId;
use conclave_pages::export::Import;
use conclave_runtime::{Bug, Instant, Runtime, Watched};
use conclave_storage::{DiskGroup, File, Options, Priority, Purpose};
use conclave_stream::{Applier, Link};
use conclave_types::{BLOCK_SIZE, Incarnation, NodeId, codec};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::rebuild::next_batch;
use crate::run::{BLOCK, Piece, Run};
use crate::{Contents, Error, Progress, Result, Settings, Tally, archive, outcome_of};

/// Exists from before the first page is restored until after the last. It gets a second block before an archive changes
/// any page. That stays empty: a disk may drop a write, but not the size of a file.
const BOOKMARK_FILE: &str = "db/restore";

/// How far a restore has come. On disk it is one block: a CRC-32C of the rest, and this.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bookmark {
    /// The id of what is being restored, if it is known.
    pub backup: Option<u64>,
    /// An index into the backup's runs.
    next_run: usize,
    next_page: PageId,
    /// Once all pages are there: the segment of the archive up to which all has been applied.
    pub(crate) applied: Option<Link>,
}

impl Bookmark {
    /// That of the unfinished restore in `group`, if there is one.
    pub async fn find(group: &DiskGroup) -> Result<Option<Self>> {
        let file = match group.open_file(BOOKMARK_FILE).await {
            Err(conclave_storage::Error::NotFound(_)) => return Ok(None),
            file => file?,
        };
        let copies = file.read_copies(0, BLOCK_SIZE, Priority::Read).await?;
        let sound = copies.current.iter().filter_map(|block| Self::decode(block));
        let furthest =
            sound.max_by_key(|it| (it.applied.map(|link| link.number), it.next_run, it.next_page));
        Ok(Some(furthest.unwrap_or_default()))
    }

    fn decode(block: &[u8]) -> Option<Self> {
        let (checksum, rest) = block.split_at(size_of::<u32>());
        let is_sound = checksum == crc32c::crc32c(rest).to_le_bytes();
        Some(codec::decode_prefix(rest).ok().filter(|_| is_sound)?.0)
    }
}

/// Makes the database's files in `group`, which must have only logs, or this backup's [`Bookmark`]. It is
/// refused unless `spare_bytes` of the disks remain free. It may be dropped at any point.
pub async fn restore<'a>(
    runtime: &Runtime,
    contents: Contents<'a>,
    (group, spare_bytes): (&DiskGroup, u64),
    settings: &Settings,
    progress: &'a Watched<Progress>,
) -> Result<Restoration<'a>> {
    let manifest = contents.manifest;
    let (bookmark, file) = match Bookmark::find(group).await? {
        Some(bookmark) => {
            assert_eq!(
                bookmark.backup,
                Some(contents.id()),
                "the disks hold a part of another backup"
            );
            runtime.probe("backup: a restore went on from an earlier run");
            (bookmark, group.open_file(BOOKMARK_FILE).await?)
        }
        None => {
            require_room(group, contents, spare_bytes).await?;
            let size = size_of_file(group, contents.page_count());
            Import::create(group, size).await?;
            let bookmark = Bookmark { backup: Some(contents.id()), ..Bookmark::default() };
            (bookmark, group.create(BOOKMARK_FILE, BLOCK, Options::database()).await?)
        }
    };
    let (saved_at, save_period) = (runtime.now(), settings.save_period);
    let mut place = Place {
        runtime: runtime.clone(),
        group: group.clone(),
        bookmark,
        file,
        saved_at,
        save_period,
    };
    place.save().await?;
    let found = manifest.runs[..bookmark.next_run].iter().map(|run| run.blocks).sum();
    progress.set(Progress {
        done_pages: bookmark.next_page.0,
        total_pages: contents.page_count(),
        resumed_pages: bookmark.next_page.0,
        run_blocks: Tally { done: found, total: manifest.run_blocks(), found },
        ..Progress::default()
    });
    let restore = Restore { runtime, contents, group, settings, progress };
    if bookmark.applied.is_none() {
        if place.file.size() == BLOCK {
            restore.write_runs(&mut place).await?;
            restore.write_pages(&mut place).await?;
        }
        if let Some(route) = contents.route {
            // From here on the pages change, and none may be written again.
            group.raise_stamp().await?;
            group.extend(BOOKMARK_FILE, 2 * BLOCK).await?;
            place.bookmark.applied = Some(route.anchor.0);
            place.save().await?;
        }
    }
    Ok(Restoration { contents, place, progress, lives: manifest.latest_lives.clone() })
}

/// A restore that has written its backup.
pub struct Restoration<'a> {
    contents: Contents<'a>,
    place: Place,
    progress: &'a Watched<Progress>,
    lives: BTreeMap<NodeId, Incarnation>,
}

impl Restoration<'_> {
    /// Applies the route of its contents, through an applier on the restored database.
    pub async fn roll_forward(&mut self, applier: Applier) -> Result<()> {
        let (runtime, Contents { store, route, .. }) = (self.place.runtime.clone(), self.contents);
        let (source, target) =
            ((store, route.expect("it has a route")), (applier, &mut self.place));
        let lives = archive::roll_forward(&runtime, source, target, self.progress).await?;
        if !runtime.planted(Bug("RestoreRepeatsMembers")) {
            self.lives.extend(lives);
        }
        Ok(())
    }

    /// Returns the last members that the data may name.
    pub async fn finish(self) -> Result<BTreeMap<NodeId, Incarnation>> {
        self.place.runtime.probe("backup: a restore has written everything");
        self.place.group.raise_stamp().await?;
        self.progress.update(|progress| progress.done_pages = self.contents.page_count());
        self.place.group.delete(BOOKMARK_FILE).await?;
        Ok(self.lives)
    }
}

struct Restore<'a> {
    runtime: &'a Runtime,
    contents: Contents<'a>,
    group: &'a DiskGroup,
    settings: &'a Settings,
    progress: &'a Watched<Progress>,
}

/// The bookmark, which may be ahead of its file.
pub(crate) struct Place {
    runtime: Runtime,
    group: DiskGroup,
    pub bookmark: Bookmark,
    file: File,
    saved_at: Instant,
    save_period: Duration,
}

impl Place {
    async fn save(&mut self) -> Result<()> {
        // A disk that comes back without the pages before it must be recognised.
        self.group.raise_stamp().await?;
        let mut rest = codec::encode(&self.bookmark);
        rest.resize(BLOCK_SIZE - size_of::<u32>(), 0);
        let block = [&crc32c::crc32c(&rest).to_le_bytes()[..], &rest].concat();
        self.file.write(0, block.into(), Priority::Read).await?;
        self.saved_at = self.runtime.now();
        if self.bookmark.applied.is_some() {
            self.runtime.probe("archive: a restore noted how far it had applied");
        }
        Ok(())
    }

    pub async fn save_if_due(&mut self) -> Result<()> {
        if self.runtime.now() - self.saved_at >= self.save_period {
            self.save().await?;
        }
        Ok(())
    }
}

impl Restore<'_> {
    async fn write_runs(&self, place: &mut Place) -> Result<()> {
        let files = self.contents.store.list().await?;
        let runs = self.contents.manifest.runs[place.bookmark.next_run..].to_vec();
        let write = |run: Run| self.write_run(run, run.pieces(&files));
        let (written, mut to_note) = futures::channel::mpsc::unbounded();
        let at_once = self.group.status().await?.disks.len();
        let writing = async move {
            let mut writes = stream::iter(runs).map(write).buffered(at_once);
            while writes.try_next().await?.is_some() {
                _ = written.unbounded_send(());
            }
            Ok::<_, Error>(())
        };
        // The writes must go on meanwhile: one of them may hold what the bookmark's write waits for.
        let noting = async {
            while to_note.next().await.is_some() {
                place.bookmark.next_run += 1;
                place.save_if_due().await?;
            }
            Ok(())
        };
        futures::future::try_join(writing, noting).await.map(drop)
    }

    async fn write_run(&self, run: Run, pieces: Vec<Piece>) -> Result<()> {
        let (name, size) = (run.id.file_name(), size_of_file(self.group, run.blocks));
        // What was backed up may have reached into its headroom.
        let group = self.group.for_purpose(Purpose::Rescuing);
        let file = match group.create(&name, size, run.id.file_options()).await {
            Err(conclave_storage::Error::AlreadyExists(_)) => self.group.open_file(&name).await?,
            file => file?,
        };
        let end = pieces.last().map_or(0, |last| last.blocks.end);
        if end < run.blocks {
            return Err(Error::Damaged(format!("a file of run {} has gone", run.id)));
        }
        // Each batch is a task, so that all threads decrypt and verify.
        let file = Arc::new(file);
        let write = |(piece, blocks): (Piece, Range<u64>)| {
            let (store, file, progress) =
                (self.contents.store.clone(), file.clone(), self.progress.clone());
            outcome_of(self.runtime.spawn_owned(async move {
                let bytes = piece.read(&*store, blocks.clone()).await?;
                file.write(blocks.start * BLOCK, bytes, Priority::Read).await?;
                progress.update(|progress| progress.run_blocks.done += blocks.end - blocks.start);
                Ok(())
            }))
        };
        let batches =
            Vec::from_iter(pieces.iter().flat_map(|it| it.batches(self.settings.batch_pages)));
        stream::iter(batches)
            .map(write)
            .buffer_unordered(self.settings.writes.div_ceil(4))
            .try_collect()
            .await
    }

    async fn write_pages(&self, place: &mut Place) -> Result<()> {
        let Self { runtime, contents, settings, .. } = *self;
        let import = Arc::new(Import::open(self.group).await?);
        let mut source = contents.pages_from(place.bookmark.next_page, settings);
        let mut writes = VecDeque::new();
        loop {
            while writes.len() < settings.writes {
                let (pages, import) = (next_batch(&mut source, settings).await?, import.clone());
                let Some(next_page) = pages.last().map(|last| last.page().next()) else { break };
                let write = async move { Ok(import.write(pages).await?) };
                writes.push_back((next_page, runtime.spawn_owned(write)));
            }
            let Some((next_page, write)) = writes.pop_front() else { return Ok(()) };
            outcome_of(write).await?;
            self.progress.update(|progress| progress.done_pages = next_page.0);
            place.bookmark.next_page = next_page;
            place.save_if_due().await?;
        }
    }
}

fn size_of_file(group: &DiskGroup, blocks: u64) -> u64 {
    (blocks * BLOCK).next_multiple_of(group.extent_size())
}

async fn require_room(group: &DiskGroup, contents: Contents<'_>, spare_bytes: u64) -> Result<()> {
    let files =
        contents.manifest.runs.iter().map(|run| run.blocks).chain([contents.page_count(), 1]);
    let size: u64 = files.map(|blocks| size_of_file(group, blocks)).sum();
    let free = group.status().await?.free_bytes();
    let witness = Import::witness_bytes(group, size_of_file(group, contents.page_count()));
    let needed = size * u64::from(Options::database().copies) + witness + spare_bytes;
    if needed > free { Err(Error::NoRoom { needed, free }) } else { Ok(()) }
}
