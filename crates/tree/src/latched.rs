//! Changing leaves: all at once, in one redo record, with whatever splits that takes.

use conclave_pages::{
    BiasedLatch, CommitHeader, Lsn, Mode, PageId, Reservation, WriteLatch, record_size,
};
use smallvec::SmallVec;

use crate::announce::{Boundary, News};
use crate::edit::{self, Edit};
use crate::key::{Key, Side};
use crate::latches::{Changes, Latches, Wanted};
use crate::node::{Node, Shape, child_value};
use crate::row::{Describe, NoRows, PlainRows};
use crate::spares::{Allowance, Spares};
use crate::split::Split;
use crate::upkeep::{Cause, UNDERFULL_SIZE};
use crate::{Forest, Leaf, Result, Source, TreeId, Want, change};

/// Roughly, beyond those that its page knows of. More are posted without the usual delay.
const SPLITS_A_CACHED_NODE_HOLDS: usize = 16;

/// Sets or removes one key, within the limits [`crate::KEY_SIZE_MAX`] and [`crate::ENTRY_SIZE_MAX`].
#[derive(Clone, Copy, Debug)]
pub struct Write<'a> {
    /// The index of a want whose leaf covers the key and was latched exclusively.
    pub want: usize,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
}

/// What the log is to say of a commit, beyond what recovery needs.
pub struct Logging<'a> {
    pub header: CommitHeader,
    pub rows: &'a dyn Describe,
    /// They take effect before the rows.
    pub attachments: &'a [Vec<u8>],
    /// It is left out if it is empty.
    pub note: &'a [u8],
    /// Likewise.
    pub before_images: &'a [u8],
}

/// What [`Latched::apply`] lacked. It changed nothing.
#[derive(Clone, Copy, Debug)]
#[must_use = "pass it to `Forest::provide` and try again"]
pub struct Needs {
    pub(crate) spare_pages: usize,
    pub(crate) log_bytes: usize,
}

impl Needs {
    /// Rather more pages than the splits are likely to take, if entries of these sizes are added.
    pub fn to_insert(sizes: impl Iterator<Item = usize>) -> Self {
        const ENTRY_OVERHEAD: usize = 6;
        let bytes: usize = sizes.map(|size| size + ENTRY_OVERHEAD).sum();
        Self { spare_pages: bytes / (conclave_types::BLOCK_SIZE / 3), log_bytes: 0 }
    }
}

/// Spare pages and log space, set aside for one commit. Begin with the default, which is nothing
/// and is nearly always enough. Dropping it gives back what is left.
#[derive(Default)]
pub struct Supplies {
    pub(crate) spares: Spares,
    reservation: Option<Reservation>,
    only_deletes: bool,
}

impl Supplies {
    /// Says that the commit only deletes, so that its tombstones may have pages of the reserve.
    pub fn note_only_deletes(&mut self) {
        self.only_deletes = true;
    }

    /// For a commit that is about to wait for another, which may need that room to end.
    pub fn give_back_log_room(&mut self) {
        self.reservation = None;
    }
}

/// The leaves of a list of wants, all held at once. It must not be kept across an `await`.
pub struct Latched<'a> {
    forest: &'a Forest,
    /// The first want's leaf, if it has no ordinary latch.
    kept: Option<BiasedLatch<'a>>,
    pub(crate) latches: Latches<'a>,
    /// For each want, its leaf as it is now.
    leaves: Vec<Seen>,
    is_as_seen: bool,
    /// The entry before which the leaf that is changed is to be split in any case.
    pub(crate) cut: Option<usize>,
}

/// The state in which a leaf was seen to be the right one, and the mode in which it is to be latched.
#[derive(Clone, Copy)]
pub struct Seen {
    source: Source,
    mode: Mode,
    /// Once it is latched: the index of that latch, and whether `source` had to be brought up to date.
    latch: u32,
    has_changed: bool,
}

impl Seen {
    #[inline]
    pub fn new(source: Source, mode: Mode) -> Self {
        Self { source, mode, latch: u32::MAX, has_changed: false }
    }
}

impl Forest {
    /// Latches all the wanted leaves, or none if any is not cached here in its mode.
    pub fn latch(&self, wants: &[Want]) -> Option<Latched<'_>> {
        self.latch_at(wants, |want| want.near.or_else(|| self.guess(*want)))
            .or_else(|| self.find_and_latch(wants))
    }

    /// The same if one is known to be no longer where it was. A busy leaf is not looked at, since its writers would
    /// have to be waited for twice, and might split it in between.
    pub fn find_and_latch(&self, wants: &[Want]) -> Option<Latched<'_>> {
        let find = |want: &Want| Some(self.find_cached(want)?.page());
        let spare_busy = |want: &Want| {
            let mut guessed = want.near(self.guess(*want));
            if self.is_busy(&mut guessed) { guessed.near } else { find(&guessed) }
        };
        self.latch_at(wants, spare_busy).or_else(|| self.latch_at(wants, find))
    }

    fn latch_at(
        &self,
        wants: &[Want],
        locate: impl Fn(&Want) -> Option<PageId>,
    ) -> Option<Latched<'_>> {
        let unseen =
            wants.iter().map(|want| Some(Seen::new(Source::unseen(locate(want)?), want.mode)));
        self.latch_seen(unseen.collect::<Option<_>>()?, false, || wants.iter().copied())
    }

    /// The same, given the state in which each leaf was seen. The `wants` are looked at only
    /// if one has changed since, and no other page is tried.
    ///
    /// With `keeps_first`, the first leaf must be unchanged, and is only kept so: it cannot be [shown](Latched::leaf).
    #[inline]
    pub fn latch_seen<'w, Wants: Iterator<Item = Want<'w>>>(
        &self,
        mut leaves: Vec<Seen>,
        keeps_first: bool,
        wants: impl FnOnce() -> Wants,
    ) -> Option<Latched<'_>> {
        let (others, mut is_as_seen) = (&mut leaves[keeps_first.into()..], true);
        let mut wanted = SmallVec::<[_; 16]>::from_elem(Wanted::default(), others.len());
        let wanted = &mut wanted[..];
        for (number, (wanted, seen)) in wanted.iter_mut().zip(&*others).enumerate() {
            *wanted = Wanted::new(number, seen.source.page, seen.mode);
        }
        let latches = Latches::take(self.pages(), wanted, |number, latch, version| {
            let seen = &mut others[number];
            seen.latch = latch as u32;
            if seen.source.version != version {
                (seen.source.version, seen.has_changed, is_as_seen) = (version, true, false);
            }
        })?;
        let is_right = |(seen, want): (&Seen, Want)| {
            !seen.has_changed || want.found_in(latches.state_at(seen.latch as usize).0).is_some()
        };
        (is_as_seen || leaves.iter().zip(wants()).all(is_right)).then_some(())?;
        let kept = match leaves.first().filter(|_| keeps_first) {
            Some(Seen { source, .. }) => Some(self.pages().try_keep(source.page, source.version)?),
            None => None,
        };
        Some(Latched { forest: self, kept, latches, leaves, is_as_seen, cut: None })
    }

    /// Waits until `supplies` meet `needs`. That may take a while, so let go of claims first.
    pub async fn provide(&self, needs: Needs, supplies: &mut Supplies) -> Result<()> {
        // The spares must all be cached at once, beside the leaves.
        if needs.spare_pages as u64 > self.pages().statistics().cache_capacity / 3 {
            return Err(conclave_pages::Error::TooLarge.into());
        }
        // Fetching spares may itself need the log, so none of that is held meanwhile.
        supplies.reservation = None;
        self.0.pool.top_up(&mut supplies.spares, needs.spare_pages).await?;
        if needs.log_bytes > 0 {
            supplies.reservation = Some(self.pages().reserve(needs.log_bytes).await?);
        }
        Ok(())
    }

    /// Sets or removes keys of one tree in one record, without looking at what is there.
    pub async fn write(&self, tree: TreeId, rows: &[(&[u8], Option<&[u8]>)]) -> Result<Lsn> {
        let mut wants = Vec::with_capacity(rows.len());
        let mut writes = Vec::with_capacity(rows.len());
        for (want, &(key, value)) in rows.iter().enumerate() {
            wants.push(Want::new(tree, key, Side::At, Mode::Exclusive));
            writes.push(Write { want, key, value });
        }
        self.commit(&mut wants, |latched, supplies| latched.apply(&writes, supplies)).await
    }

    /// Acquires, latches and provides until `attempt` succeeds.
    pub(crate) async fn commit<R>(
        &self,
        wants: &mut [Want<'_>],
        mut attempt: impl FnMut(Latched, &mut Supplies) -> Result<R, Needs>,
    ) -> Result<R> {
        let (mut claim, mut supplies) = (self.claim(), Supplies::default());
        loop {
            let outcome = self.latch(wants).map(|latched| attempt(latched, &mut supplies));
            match outcome {
                None => self.acquire(&mut claim, wants).await?,
                Some(Ok(result)) => return Ok(result),
                Some(Err(needs)) => {
                    claim.release();
                    self.provide(needs, &mut supplies).await?;
                }
            }
        }
    }
}

/// What a record does to the shape of trees, to be acted on once it is committed.
#[derive(Default)]
struct Effects {
    news: Vec<News>,
    underfull: Vec<Boundary>,
}

impl<'a> Latched<'a> {
    /// The leaf of the want with this index.
    #[inline(always)]
    pub fn leaf(&self, want: usize) -> Leaf<'_> {
        let place = self.leaves[want].latch as usize;
        let (body, version, logged_at) = self.latches.state_at(place);
        Leaf { node: Node::new(body), page: self.latches.page_at(place), version, logged_at }
    }

    /// The state of that leaf.
    #[inline]
    pub fn source(&self, want: usize) -> Source {
        self.leaves[want].source
    }

    /// Whether that leaf is latched exclusively, and has no change that is yet to be written.
    pub fn is_clean(&self, want: usize) -> bool {
        self.latches.is_clean(self.leaves[want].latch as usize)
    }

    /// Whether no leaf has changed since it was seen.
    #[inline]
    pub fn is_as_seen(&self) -> bool {
        self.is_as_seen
    }

    /// See [`Leaf::logged_at`].
    pub fn logged_at(&self, want: usize) -> Lsn {
        match &self.kept {
            Some(latch) if want == 0 => latch.logged_at(),
            _ => self.latches.state_at(self.leaves[want].latch as usize).2,
        }
    }

    /// Makes `writes` and logs them as the rows of one commit. They may come in any order; of two with
    /// the same key, the later counts. Returns the position to wait for.
    pub fn apply(mut self, writes: &[Write], supplies: &mut Supplies) -> Result<Lsn, Needs> {
        self.apply_as(&self.plain_commit(), &mut self.edits_of(writes), supplies, drop)
    }

    /// The same for entries that are no rows. They are logged for recovery alone.
    pub(crate) fn apply_quietly(
        mut self,
        writes: &[Write],
        supplies: &mut Supplies,
    ) -> Result<Lsn, Needs> {
        self.apply_with(
            (Changes::default(), None),
            &mut self.edits_of(writes),
            None,
            supplies,
            drop,
        )
    }

    /// Like [`Latched::apply`], for `edits` that have those of each leaf together. It gives `logged` its
    /// result while the leaves are still latched, and then lets go of them.
    #[inline]
    pub fn apply_as(
        &mut self,
        commit: &Logging,
        edits: &mut [Edit],
        supplies: &mut Supplies,
        logged: impl FnOnce(Lsn),
    ) -> Result<Lsn, Needs> {
        self.apply_with((Changes::default(), None), edits, Some(commit), supplies, logged)
    }

    pub(crate) fn plain_commit(&self) -> Logging<'static> {
        let pages = self.forest.pages();
        let header = pages.commit_header(pages.clock().tick());
        Logging { header, rows: &PlainRows, attachments: &[], note: &[], before_images: &[] }
    }

    /// Like [`Latched::apply`], in a record that already holds `changes`, perhaps to one `spare` page.
    #[inline]
    pub(crate) fn apply_with(
        &mut self,
        (mut changes, spare): (Changes, Option<WriteLatch<'a>>),
        edits: &mut [Edit],
        commit: Option<&Logging>,
        supplies: &mut Supplies,
        logged: impl FnOnce(Lsn),
    ) -> Result<Lsn, Needs> {
        let (forest, leaves) = (self.forest, &self.leaves[..]);
        let rows = commit.map_or::<&dyn Describe, _>(&NoRows, |it| it.rows);
        let latch_of = |edit: &Edit| leaves[edit.want].latch as usize;
        let is_whimsical = forest.0.runtime.buggify("tree: a leaf is taken for contended");
        let (mut effects, mut splits, mut log_bytes) = (Effects::default(), Vec::new(), 0);
        for edits in edits.chunk_by_mut(|one, other| latch_of(one) == latch_of(other)) {
            let latch = latch_of(&edits[0]);
            let node = Node::new(self.latches.state_at(latch).0);
            let is_contended = edits.len() == 1
                && (self.latches.take_contention(latch)
                    || is_whimsical && forest.0.runtime.random_in(0..16) == 0);
            let cut =
                if is_contended { forest.cut_for_contention(node, &edits[0]) } else { self.cut };
            if cut.is_none()
                && let Some(plan) = edit::plan(node, edits, rows)
            {
                log_bytes += record_size(1, plan.log_bytes);
                if plan.node_size < node.size() {
                    effects.note_shrinking(node, plan.node_size);
                }
            } else {
                let (page, split) =
                    (self.latches.page_at(latch), Split::new(node, edits, rows, cut));
                let pushes_down = split.piece_count() > 1 && page == forest.root_of(node.tree());
                splits.push(Splitting { page, split, pushes_down });
            }
        }
        let spares = match splits.is_empty() {
            true => Vec::new(),
            false => forest.give_pages_to(splits, supplies, &mut effects, &mut changes)?,
        };

        let (spare_pages, log_bytes) = (spares.len(), log_bytes + changes.log_size(commit));
        let reservation = forest.reserve(&mut supplies.reservation, log_bytes);
        let mut record =
            self.latches.begin(reservation.ok_or(Needs { spare_pages, log_bytes })?, commit);
        for edits in edits.chunk_by(|one, other| latch_of(one) == latch_of(other)) {
            if edits.iter().any(Edit::is_planned) {
                let latch = self.latches.exclusive_at(latch_of(&edits[0]));
                record.change_by(latch, |body, output| edit::make(body, edits, output));
            }
        }
        if spare_pages > 0 || spare.is_some() {
            self.latches.extend(spares.into_iter().chain(spare));
        }
        let position = self.latches.commit(record, &changes, logged);
        supplies.spares.spend(spare_pages);
        self.kept = None;
        if !effects.news.is_empty() || !effects.underfull.is_empty() {
            effects.publish(forest);
        }
        Ok(position)
    }

    /// Makes `changes`, which need no new page. `before` sees the leaves once nothing can fail.
    pub(crate) fn rewrite(
        mut self,
        changes: &Changes,
        supplies: &mut Supplies,
        before: impl FnOnce(&Self),
    ) -> Result<Lsn, Needs> {
        let log_bytes = changes.log_size(None);
        let reservation = self.forest.reserve(&mut supplies.reservation, log_bytes);
        let reservation = reservation.ok_or(Needs { spare_pages: 0, log_bytes })?;
        before(&self);
        Ok(self.latches.rewrite(reservation, changes))
    }

    /// In order of leaf and key, and only the last for each key.
    fn edits_of<'w>(&self, writes: &[Write<'w>]) -> Vec<Edit<'w>> {
        let edit = |&Write { want, key, value }: &Write<'w>| Edit::new(want, key, value, None);
        let mut edits = Vec::from_iter(writes.iter().rev().map(edit));
        edits.sort_by_key(|edit| (self.leaves[edit.want].latch, edit.key));
        edits.dedup_by_key(|edit| (self.leaves[edit.want].latch, edit.key));
        edits
    }
}

impl Forest {
    /// Where to cut a leaf whose writers keep waiting for each other. Cuts beside the rows that they
    /// update soon leave each of the busiest alone on its leaf.
    #[cold]
    fn cut_for_contention(&self, node: Node, edit: &Edit) -> Option<usize> {
        if edit.value.is_none()
            || node.level() > 0
            || node.count() < 2
            || node.tree() == TreeId::ROOT
        {
            return None;
        }
        // An update that needs no space must not wait for any, nor fail in a full disk group.
        let index = edit.search(node).ok().filter(|_| self.0.pool.has_ready())?;
        self.0.runtime.probe("tree: a contended leaf was split");
        Some(index.max(1))
    }

    /// Latches the spare pages that `splits` need, and adds their changes.
    #[inline(never)]
    fn give_pages_to(
        &self,
        splits: Vec<Splitting>,
        supplies: &mut Supplies,
        effects: &mut Effects,
        changes: &mut Changes,
    ) -> Result<Vec<WriteLatch<'_>>, Needs> {
        let spare_pages = splits.iter().map(Splitting::new_page_count).sum();
        // Nothing can be dropped or emptied without a change to these.
        let is_vital = |it: &Splitting| TreeId::FIXED.contains(&it.split.node().tree());
        supplies.spares.allowance = if supplies.only_deletes || splits.iter().all(is_vital) {
            Allowance::Reserve
        } else {
            Allowance::Ordinary
        };
        let spares = self.latch_spares(&mut supplies.spares, spare_pages);
        let spares = spares.ok_or(Needs { spare_pages, log_bytes: 0 })?;
        let mut new_pages = spares.iter().map(|latch| latch.page());
        for splitting in splits {
            let new_pages = new_pages.by_ref().take(splitting.new_page_count());
            effects.note_split(splitting, new_pages, changes);
        }
        Ok(spares)
    }
}

struct Splitting<'a> {
    page: PageId,
    split: Split<'a>,
    /// A root that splits moves all its pieces to new pages; another node keeps the first.
    pushes_down: bool,
}

impl Splitting<'_> {
    fn new_page_count(&self) -> usize {
        self.split.piece_count() - usize::from(!self.pushes_down)
    }
}

impl Effects {
    fn note_shrinking(&mut self, node: Node, size: usize) {
        let emptied = size == node.shape().size(std::iter::empty());
        if emptied || (size < UNDERFULL_SIZE && node.size() >= UNDERFULL_SIZE) {
            self.underfull.extend(Boundary::around(node.shape()));
        }
    }

    fn note_split(
        &mut self,
        Splitting { page, split, pushes_down }: Splitting,
        new_pages: impl Iterator<Item = PageId>,
        changes: &mut Changes,
    ) {
        let (tree, level) = (split.node().tree(), split.node().level());
        let kept = (!pushes_down).then_some(page);
        let homes: Vec<PageId> = kept.into_iter().chain(new_pages).collect();
        if kept.is_some() {
            changes.add(page, |output| split.shrink(&homes, output));
        } else {
            // The other pieces are posted like any split, so there is no limit to their number.
            let child = child_value(homes[0]);
            let entries = [(Key { prefix: &[], suffix: &[] }, &child[..])].into_iter();
            changes
                .add(page, |output| change::image(Shape::whole(tree, level + 1), entries, output));
            changes.add(homes[0], |output| split.image(0, &homes, output));
            self.news.push(News::Grew { tree, level, child: homes[0] });
        }
        for piece in 1..homes.len() {
            changes.add(homes[piece], |output| split.image(piece, &homes, output));
            let boundary = Boundary { tree, level, fence: split.low(piece).to_vec() };
            self.news.push(News::Split { boundary, left: homes[piece - 1], right: homes[piece] });
        }
    }

    fn publish(self, forest: &Forest) {
        let is_large = self.news.len() > SPLITS_A_CACHED_NODE_HOLDS;
        for news in self.news {
            if let News::Split { boundary, right, .. } = &news {
                forest.0.chores.post(boundary.clone(), *right);
            }
            forest.announce(news);
        }
        if is_large {
            forest.0.chores.hurry();
        }
        self.underfull
            .into_iter()
            .for_each(|boundary| forest.0.chores.merge(boundary, Cause::Deletes));
    }
}
