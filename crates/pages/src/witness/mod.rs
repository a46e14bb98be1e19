//! The witness: a second file, on the vote disks, with a *mark* of each page's last write.
//!
//! A page that a disk has put back, or has never written, passes every checksum. A mirror shows that
//! up only while it is online, and only until a resync has made the two alike. The witness always does.
//!
//! One block, a *sheet*, has the marks of many pages, whose owners differ. So the control node writes
//! them all: it keeps its role until it is fenced. Every member reads them from the disks.

mod book;
mod memo;
mod sheet;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Membership, MissingDisks, Need, VoteSlot};
use conclave_mesh::Channel;
pub use conclave_storage::WITNESS_FILE;
use conclave_storage::{DiskGroup, File, Priority, Purpose};
use conclave_types::{BLOCK_SIZE, codec};
use futures::future::BoxFuture;
use tokio::sync::oneshot;

pub(crate) use self::book::Book;
pub(crate) use self::memo::MarkMemo;
pub(crate) use self::sheet::Mark;
use self::sheet::Sheet;
pub use self::sheet::{OPTIONS as WITNESS_OPTIONS, SHEET_PAGES, sheet_of_marks};
use crate::context::Context;
use crate::error::Error;
use crate::page::{PageId, Version, label_of};
use crate::queue::Queue;

/// So many sheets are written together for a stale vote slot. Marks may have to wait behind them.
const RENEWAL_SHEETS: usize = 16;

/// The pause before sheets that no disk could give are tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// How long a move or a resync waits for a mark.
const COPIERS_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) type Marks = Vec<(PageId, Mark)>;

/// The size of the witness of a data file of `data_bytes`.
pub(crate) fn size_for(group: &DiskGroup, data_bytes: u64) -> u64 {
    let sheets = (data_bytes / BLOCK_SIZE as u64).div_ceil(SHEET_PAGES);
    (sheets * BLOCK_SIZE as u64).next_multiple_of(group.extent_size())
}

pub(crate) async fn create(
    group: &DiskGroup,
    data_bytes: u64,
) -> Result<(), conclave_storage::Error> {
    group.create(WITNESS_FILE, size_for(group, data_bytes), sheet::OPTIONS).await.map(drop)
}

/// What the witness says of some neighbouring pages.
pub(crate) struct Testimony(Vec<Sheet>);

impl Testimony {
    fn sheet_of(&self, page: PageId) -> &Sheet {
        &self.0[(page.0 / SHEET_PAGES - self.0[0].number) as usize]
    }

    pub fn mark(&self, page: PageId) -> Mark {
        self.sheet_of(page).mark(page)
    }

    /// Whether the copies of the sheet with this page's mark differ, or are damaged.
    pub fn is_flawed(&self, page: PageId) -> bool {
        self.sheet_of(page).is_flawed
    }

    pub fn has_bad_copy(&self, page: PageId, version: Version) -> bool {
        self.sheet_of(page).has_bad_copy(page, version)
    }

    /// Whether that sheet is in doubt, and a disk that is away may settle it.
    pub fn is_awaited(&self, page: PageId) -> bool {
        self.sheet_of(page).is_awaited
    }
}

#[derive(Clone)]
pub(crate) struct Witness {
    context: Context,
    group: DiskGroup,
    file: File,
}

type Request = (Marks, oneshot::Sender<()>);
/// Each member has only so many writes of pages under way, which bounds this.
type Requests = Queue<Request>;

impl Witness {
    /// Also answers the others, should this member be or become the control node.
    pub async fn open(context: &Context, group: &DiskGroup) -> Result<Self, Error> {
        let file = group.open_file(WITNESS_FILE).await.map_err(|error| match error {
            conclave_storage::Error::NotFound(_) => Error::Storage(format!(
                "the database has no {WITNESS_FILE:?}, so it has an older format; restore a backup of it"
            )),
            other => other.into(),
        })?;
        let requests = Arc::new(Requests::default());
        context.spawn(keep(context.clone(), Book::new(group, file.clone()), requests.clone()));
        let membership = context.membership.clone();
        context.membership.mesh().serve_calls(Channel::Witness, move |_, request| {
            let (membership, requests) = (membership.clone(), requests.clone());
            let (epoch, marks) = codec::decode(&request).expect("members speak one protocol");
            async move {
                let is_done = answer(&membership, &requests, epoch, marks).await.is_ok();
                codec::encode(&is_done)
            }
        });
        let witness = Self { context: context.clone(), group: group.clone(), file };
        let renewer = witness.clone();
        group.renew_marks_by(move || Box::pin(renewer.clone().renew()));
        Ok(witness)
    }

    /// Writes every sheet again, in half of the witness's time.
    async fn renew(self) -> Result<(), conclave_storage::Error> {
        let (runtime, count) = (&self.context.runtime, self.sheet_count().await?);
        for first in (0..count).step_by(RENEWAL_SHEETS) {
            let (sheets, began) = ((first..count).take(RENEWAL_SHEETS), runtime.now());
            // These marks say nothing.
            let marks = sheets.map(|it| (PageId(it * SHEET_PAGES), Mark::default())).collect();
            self.record(&marks).await.map_err(|_| conclave_storage::Error::Evicted)?;
            runtime.sleep(runtime.now() - began).await;
        }
        Ok(())
    }

    pub async fn read(
        &self,
        pages: Range<u64>,
        priority: Priority,
    ) -> Result<Testimony, conclave_storage::Error> {
        let numbers = pages.start / SHEET_PAGES..pages.end.div_ceil(SHEET_PAGES);
        // A check must see every copy, and nobody is waiting for it.
        let heard = match priority {
            Priority::Background => self.file.read_editions(numbers.clone(), priority).await?,
            _ => self.file.read_editions_soonest(numbers.clone(), priority).await?,
        };
        Ok(Testimony(numbers.zip(heard).map(|(number, heard)| Sheet::new(number, heard)).collect()))
    }

    /// How many sheets there are. Most are for pages that the data file does not have yet.
    pub async fn sheet_count(&self) -> Result<u64, conclave_storage::Error> {
        Ok(self.file.refresh().await? / BLOCK_SIZE as u64)
    }

    /// Whether `block`, which is sound, is the marked write of its page.
    pub fn names(&self, block: &[u8]) -> BoxFuture<'static, bool> {
        let (witness, page, mark) = (self.clone(), label_of(block).0, Mark::of(block));
        Box::pin(async move {
            // The vote disks may be waiting for the very resync that asks.
            let read = witness.read(page.0..page.0 + 1, Priority::Read);
            let heard = witness.context.runtime.timeout(COPIERS_PATIENCE, read).await;
            matches!(heard, Ok(Ok(testimony)) if testimony.mark(page) == mark)
        })
    }

    /// Whether a mark for `page` would have to wait for a disk, by `testimony`.
    pub fn awaits(&self, page: PageId, testimony: &Testimony) -> bool {
        testimony.is_awaited(page) && expects_disks(&self.context.membership)
    }

    /// Returns once the sheets of `marks` are on every copy that counts, with these marks or later ones.
    pub async fn record(&self, marks: &Marks) -> Result<(), Error> {
        let membership = &self.context.membership;
        loop {
            let view = membership.view();
            let request = codec::encode(&(view.epoch, marks));
            let reply = membership.mesh().call(view.control, Channel::Witness, &request).await;
            if reply.is_ok_and(|it| codec::decode(&it).expect("members speak one protocol")) {
                return Ok(());
            }
            // One of the two has been evicted, and the next view will tell which.
            membership.view_after(view.epoch).await?;
        }
    }

    /// Comes before the data file grows to `data_bytes`, so that no write of a page needs space.
    pub async fn cover(
        &self,
        data_bytes: u64,
        purpose: Purpose,
    ) -> Result<(), conclave_storage::Error> {
        let size = size_for(&self.group, data_bytes);
        if size > self.file.size() {
            match self.group.for_purpose(purpose).extend(WITNESS_FILE, size).await {
                Ok(()) | Err(conclave_storage::Error::WouldShrink { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// Not if the operator has started the cluster without all the vote disks that are away.
fn expects_disks(membership: &Membership) -> bool {
    let (view, word) = (membership.view(), &membership.settings().given_up_disks);
    let is_given_up = |word: &MissingDisks, vote_slot: &VoteSlot| {
        // The word does not hold for a later absence.
        word.disks.contains(&vote_slot.disk)
            && vote_slot.changed <= word.epoch.next().min(view.founded)
    };
    word.as_ref()
        .is_none_or(|word| view.vote_slots().iter().any(|it| !it.online && !is_given_up(word, it)))
}

/// The sender saw in `epoch` that this member is the control node, so any earlier one is fenced.
async fn answer(
    membership: &Membership,
    requests: &Requests,
    epoch: conclave_types::Epoch,
    marks: Marks,
) -> Result<(), Error> {
    let mut view = membership.view();
    while view.epoch < epoch {
        view = membership.view_after(view.epoch).await?;
    }
    assert_eq!(view.control, membership.me(), "pages invariant 9: the witness has two writers");
    let (sender, recorded) = oneshot::channel();
    requests.push((marks, sender));
    recorded.await.map_err(|_| Error::Evicted)
}

/// Records all that has been asked for meanwhile in one go, as a log does its commits.
/// A request that has to wait for a sheet holds up no other.
async fn keep(context: Context, mut book: Book, requests: Arc<Requests>) -> Result<(), Error> {
    let (runtime, membership) = (&context.runtime, &context.membership);
    let (mut waiting, mut retry_at, mut _wait) = (Vec::new(), runtime.now(), None);
    loop {
        let mut batch = match waiting.is_empty() {
            true => requests.take().await,
            false => runtime.timeout_at(retry_at, requests.take()).await.unwrap_or_default(),
        };
        if runtime.now() >= retry_at {
            batch.append(&mut waiting);
            retry_at = runtime.now() + RETRY_PAUSE;
        }
        waiting.extend(record_batch(&mut book, batch, expects_disks(membership)).await?);
        let note = || membership.note_wait(Need::SoundData, membership.view().disks_away());
        _wait = (!waiting.is_empty()).then(note);
    }
}

/// Answers the requests that it can, and returns the others.
async fn record_batch(
    book: &mut Book,
    batch: Vec<Request>,
    expects_disks: bool,
) -> Result<Vec<Request>, Error> {
    let marks = Vec::from_iter(batch.iter().flat_map(|(marks, _)| marks).copied());
    let is_awaited = |marks: &Marks, awaited: &BTreeSet<u64>| {
        marks.iter().any(|(page, _)| awaited.contains(&sheet::number_of(*page)))
    };
    let (left, done): (Vec<_>, Vec<_>) = match book.record(&marks, expects_disks).await {
        Ok(awaited) => batch.into_iter().partition(|(marks, _)| is_awaited(marks, &awaited)),
        Err(conclave_storage::Error::Unreadable) => (batch, Vec::new()),
        Err(error) => return Err(error.into()),
    };
    if !left.is_empty() {
        tracing::error!("a sheet of the witness is sound on too few vote disks; trying again");
    }
    done.into_iter().for_each(|(_, sender)| _ = sender.send(()));
    Ok(left)
}
