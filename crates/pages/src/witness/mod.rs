//! The witness: a second file, on as many failure groups as a log, with a *mark* of each page's last write.
//!
//! A page that a disk has put back, or has never written, passes every checksum. A mirror shows that
//! up only while it is online, and only until a resync has made the two alike. The witness always does.
//!
//! One block, a *sheet*, has the marks of many pages, whose owners differ. So the control node writes
//! them all: it keeps its role until it is fenced. Every member reads them from the disks.

mod book;
mod sheet;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_mesh::Channel;
use conclave_storage::{DiskGroup, File, Options, Priority, Purpose};
use conclave_types::{BLOCK_SIZE, codec};
use tokio::sync::oneshot;

pub(crate) use self::book::Book;
pub(crate) use self::sheet::Mark;
use self::sheet::{SHEET_PAGES, Sheet};
use crate::context::Context;
use crate::error::Error;
use crate::page::PageId;
use crate::queue::Queue;

/// The file of the disk group that holds the marks.
pub const WITNESS_FILE: &str = "db/witness";

/// The pause before sheets that no disk could read are tried again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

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
    let options = Options { format: sheet::FORMAT, ..group.log_options() };
    group.create(WITNESS_FILE, size_for(group, data_bytes), options).await.map(drop)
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
}

pub(crate) struct Witness {
    context: Context,
    group: DiskGroup,
    file: File,
}

/// Each member has only so many writes of pages under way, which bounds this.
type Requests = Queue<(Marks, oneshot::Sender<()>)>;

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
        Ok(Self { context: context.clone(), group: group.clone(), file })
    }

    pub async fn read(
        &self,
        pages: Range<u64>,
        priority: Priority,
    ) -> Result<Testimony, conclave_storage::Error> {
        let numbers = pages.start / SHEET_PAGES..pages.end.div_ceil(SHEET_PAGES);
        sheet::read(&self.file, numbers, priority).await.map(Testimony)
    }

    /// Returns once the sheets of `marks` are on every copy, with these marks or later ones.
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
        if size <= self.file.size() {
            return Ok(());
        }
        match self.group.for_purpose(purpose).extend(WITNESS_FILE, size).await {
            Err(conclave_storage::Error::WouldShrink { .. }) => Ok(()),
            outcome => outcome,
        }
    }
}

/// The sender saw in `epoch` that this member is the control node, so any earlier one is fenced.
async fn answer(
    membership: &conclave_cluster::Membership,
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
async fn keep(context: Context, mut book: Book, requests: Arc<Requests>) -> Result<(), Error> {
    loop {
        let (marks, senders): (Vec<Marks>, Vec<_>) = requests.take().await.into_iter().unzip();
        let marks = marks.concat();
        while let Err(error) = book.record(&marks).await {
            if error != conclave_storage::Error::Unreadable {
                return Err(error.into());
            }
            tracing::error!("the witness of the pages cannot be read just now; trying again");
            context.runtime.sleep(RETRY_PAUSE).await;
        }
        for sender in senders {
            sender.send(()).ok();
        }
    }
}
