//! A standby's control node takes what relays deliver, and applies it.

mod batch;
mod bookmark;
mod inbox;
mod room;
mod through;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use conclave_cluster::{Change, RoleChange};
use conclave_runs::RunMeta;
use conclave_runtime::Bug;
use conclave_storage::Flaws;
use conclave_stream::{Commit, Flaw, Link, Segment, Slice, Time, Writer};
use conclave_transaction::{
    Attachment, Database, TreeId, UNFINISHED_KEY, UNFINISHED_ROOT_KEY, tree_kept_by,
};
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;

use self::bookmark::BOOKMARK_KEY;
pub use self::bookmark::Bookmark;
use self::bookmark::read_root_row;
use self::inbox::{Inbox, Place};
use self::through::Periods;
use crate::digest::Watches;
use crate::{Error, Result, decode, for_now, refused};

type RootChanges = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// How far a standby has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub applied: Link,
    /// It has all commits up to this time.
    pub through: Time,
    /// The attached run whose slice from this key on it needs next. Otherwise it needs the next segments.
    pub(crate) wants: Option<((TreeId, RunMeta), Vec<u8>)>,
}

/// After any error it must be opened anew.
pub(crate) struct Follower {
    database: Database,
    batch_bytes: usize,
    /// Held exclusively while a batch keeps readers out.
    gate: Arc<RwLock<()>>,
    pub bookmark: Bookmark,
    inbox: Inbox,
    writer: Writer,
    masters: Option<TreeId>,
    staged: Option<Staged>,
    periods: Periods,
    pub watches: Watches,
}

/// Segments that are in the inbox, and wait for their attachments.
struct Staged {
    segments: Vec<Segment>,
    wanted: VecDeque<(TreeId, RunMeta)>,
    from: Vec<u8>,
    /// That of the segments alone, and with the slices so far.
    head: Place,
    place: Place,
}

/// The tree in which this cluster keeps the masters of its locks.
pub(crate) async fn masters_tree(database: &Database) -> Result<Option<TreeId>> {
    read_root_row(database, conclave_masters::TREE_KEY).await?.map(|it| decode(&it)).transpose()
}

/// Whether each cluster has this row of the root tree for itself (invariant 5).
pub(crate) fn is_local_row(key: &[u8]) -> bool {
    [BOOKMARK_KEY, UNFINISHED_KEY, UNFINISHED_ROOT_KEY, conclave_masters::TREE_KEY].contains(&key)
        || tree_kept_by(key).is_some_and(TreeId::is_local)
}

/// Looks at every copy of what counts in a file of the change stream or of the inbox. Of the latter it reads only these `blocks`.
pub async fn check_stream_file(
    database: &Database,
    (name, blocks): (&str, Range<u64>),
    repair: bool,
) -> Result<Flaws> {
    if !name.starts_with(inbox::PREFIX) {
        return conclave_stream::check_file(database, name, repair).await;
    }
    let group = database.forest().pages().group();
    match Bookmark::read(database).await?.and_then(|it| it.unfinished()) {
        Some(batch) => batch.check(group, (name, blocks), repair).await.map_err(for_now),
        None => Ok(Flaws::default()),
    }
}

fn flawed(link: Link) -> impl Fn(Flaw) -> Error + Copy {
    move |flaw| {
        refused(format_args!("segment {} of stream {:016x} {flaw}", link.number, link.stream))
    }
}

impl Bookmark {
    fn is_in_base(&self, commit: &Commit) -> bool {
        self.base.as_ref().is_some_and(|(cursors, _)| cursors.covers(commit.member, commit.end))
    }
}

impl Follower {
    pub async fn open(
        database: &Database,
        gate: Arc<RwLock<()>>,
        batch_bytes: usize,
    ) -> Result<Self> {
        let mut inbox = Inbox::of(database.forest().pages().group());
        let bookmark = match Bookmark::read(database).await? {
            Some(bookmark) => bookmark,
            None => {
                let first = Bookmark::decode(&inbox.first_bookmark().await?)?;
                first.commit(database, &RootChanges::new()).await.map(|()| first)?
            }
        };
        inbox.clear(bookmark.unfinished()).await?;
        let writer = Writer::open(database).await.map_err(for_now)?;
        // The last follower may have died just before this.
        crate::service::announce_trees(database).await?;
        Ok(Self {
            database: database.clone(),
            batch_bytes,
            gate,
            bookmark,
            inbox,
            writer,
            masters: masters_tree(database).await?,
            staged: None,
            periods: Periods::default(),
            watches: Watches::default(),
        })
    }

    /// Whether it has a batch that it could not finish, and no relay is bringing that.
    pub fn is_stuck(&self) -> bool {
        !self.bookmark.is_whole() && self.staged.is_none()
    }

    /// Whether a batch has been begun on trees that readers can see.
    pub async fn keeps_readers_out(&self) -> Result<bool> {
        Ok(read_root_row(&self.database, UNFINISHED_KEY).await?.is_some())
    }

    /// Before a switchover.
    pub async fn try_room_for_spool(&self) -> Result<()> {
        self.inbox.try_room_for_spool().await
    }

    /// After a promotion.
    pub async fn empty_inbox(&mut self) -> Result<()> {
        self.inbox.clear(None).await
    }

    pub fn progress(&self) -> Progress {
        let wants = self.staged.as_ref().map(|it| (it.wanted[0].clone(), it.from.clone()));
        Progress { applied: self.bookmark.applied, through: self.bookmark.through, wants }
    }

    /// Applies the rest of a batch that was begun. If the inbox is damaged, only a relay can bring that.
    pub async fn finish_batch(&mut self) -> Result<()> {
        if self.bookmark.is_whole() {
            return Ok(());
        }
        self.database.runtime().probe("standby: a batch was finished from the inbox");
        let (place, _) = (self.bookmark.batch, self.staged.take());
        let mut reading = self.inbox.read(place).await?;
        let is_due = |bytes| self.those_that_follow(bytes).ok().filter(|it| !it.is_empty());
        let segments = reading.next(is_due).await?;
        self.apply(segments, (place, reading)).await?;
        let missing = self.bookmark.applied.number + 1;
        let error =
            || refused(format_args!("segment {missing} is missing from the standby's inbox"));
        self.bookmark.is_whole().then_some(()).ok_or_else(error)
    }

    /// `bytes` are the segments that follow `after`. No later one has a commit of the time `closed`.
    pub async fn take_segments(
        &mut self,
        after: Link,
        bytes: Bytes,
        closed: Option<Time>,
    ) -> Result<()> {
        let is_outdated = after.stream == self.bookmark.applied.stream
            && after.number < self.bookmark.applied.number;
        if is_outdated || self.staged.is_some() {
            self.database.runtime().probe("standby: another relay had come first");
            return Ok(());
        }
        let segments = self.those_that_follow(bytes.clone())?;
        let last = segments.last().map_or(after, Segment::link);
        if let Some(closed) = closed {
            self.compare_clocks(
                segments.last().map_or(self.periods.present, Segment::since),
                closed,
            );
        }
        if !segments.is_empty() {
            self.pass_over_lives(&segments).await?;
            let wanted = self.attached_to(&segments)?;
            let is_needed = !self.bookmark.is_whole() && self.keeps_readers_out().await?;
            let place =
                self.inbox.begin(&bytes, self.bookmark.unfinished().filter(|_| is_needed)).await?;
            self.database.runtime().probe("standby: segments were staged");
            self.go_on_with(Staged { segments, wanted, from: Vec::new(), head: place, place })
                .await?;
        }
        if let Some(closed) = closed.filter(|_| self.bookmark.applied == last) {
            self.reach(closed);
        }
        Ok(())
    }

    /// One that is not wanted has come from another relay already.
    pub async fn take_slice(&mut self, bytes: Bytes) -> Result<()> {
        let Some(staged) = &self.staged else { return Ok(()) };
        let run = staged.wanted[0].1.id;
        let slice = match Slice::open(&bytes, run, &staged.from) {
            Err(Flaw::Malformed) => return Ok(()),
            slice => slice.map_err(|flaw| refused(format_args!("a slice of run {run} {flaw}")))?,
        };
        let mut staged = self.staged.take().expect("it was just there");
        staged.place = self.inbox.append(&bytes).await?;
        self.database.runtime().probe("standby: a slice was staged");
        staged.wanted.pop_front_if(|_| slice.next.is_none());
        staged.from = slice.next.unwrap_or_default();
        self.go_on_with(staged).await
    }

    async fn go_on_with(&mut self, staged: Staged) -> Result<()> {
        if staged.wanted.is_empty() {
            let slices = self.inbox.read_after(staged.head).await?;
            return self.apply(staged.segments, (staged.place, slices)).await;
        }
        self.staged = Some(staged);
        Ok(())
    }

    /// The segments among `bytes` that have yet to be applied.
    fn those_that_follow(&self, mut bytes: Bytes) -> Result<Vec<Segment>> {
        let (mut segments, mut link) = (Vec::new(), self.bookmark.applied);
        let is_blind = self.database.runtime().planted(Bug("StandbyIgnoresLinks"));
        while !bytes.is_empty() {
            let segment = Segment::take(&mut bytes).map_err(|flaw| {
                refused(format_args!("the segment after number {} {flaw}", link.number))
            })?;
            let own = segment.link();
            if own.stream == link.stream && own.number <= link.number {
                continue;
            }
            link = if is_blind { own } else { segment.link_after(link).map_err(flawed(own))? };
            if self
                .bookmark
                .base
                .as_ref()
                .is_some_and(|it| it.1.number == own.number && it.1 != own)
            {
                let number = own.number;
                return Err(refused(format_args!(
                    "segment {number} is of another history than the backup"
                )));
            }
            segments.push(segment);
        }
        Ok(segments)
    }

    fn attached_to(&self, segments: &[Segment]) -> Result<VecDeque<(TreeId, RunMeta)>> {
        let mut attached = VecDeque::new();
        for segment in segments.iter().filter(|it| !it.attached().is_empty()) {
            let flawed = flawed(segment.link());
            for commit in Commit::all_of(&segment.unpack().map_err(flawed)?) {
                let commit = commit.map_err(flawed)?;
                let wanted =
                    commit.attachments.iter().filter(|_| !self.bookmark.is_in_base(&commit));
                for Attachment::Runs { tree, runs, .. } in wanted {
                    attached.extend(runs.iter().map(|run| (*tree, run.clone())));
                }
            }
        }
        Ok(attached)
    }

    async fn pass_over_lives(&self, segments: &[Segment]) -> Result<()> {
        let (membership, followed) = (self.database.membership(), self.bookmark.followed);
        let lives = segments.last().expect("there are some").latest_lives().clone();
        if membership.view().is_clear_of(&lives)
            || self.database.runtime().planted(Bug("StandbyRepeatsMembers"))
        {
            return Ok(());
        }
        let change = Change::Role(RoleChange::PassOver { followed, lives });
        membership.propose(change).await.map_err(for_now)?;
        Err(for_now("the standby's instances are joining anew"))
    }
}
