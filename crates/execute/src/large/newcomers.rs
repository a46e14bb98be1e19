//! Keeps a draft's new relations and definitions from being missed between its place in history and its commit.
//!
//! A draft that reads tables without holding them comes before their later writers. Whoever comes after those must not be
//! told that its new table does not exist, or be shown the old definition of one that it holds. So **no answer that rests
//! on such an [`Absence`] leaves unless every draft that may end it knows of that.**
//!
//! Such a draft *announces* itself before its snapshot. Whoever then misses a name, or lists them all, leaves it a
//! *remark*, and goes on. If none is about its own names, it keeps its place. Otherwise it catches up, and *bars* the names
//! for its last round; or, if what it has read has changed, for all of another run. Only those who miss a barred name wait.
//!
//! That run is announced anew, for any further names. **A draft that waits for somebody keeps no names barred against
//! others,** or else whoever has a lock that it needs could stop all listings.
//!
//! All three are holds, on trees that do not exist. A report whose remark comes after the commit, or that has waited
//! for a bar, finds a *note* of the commit instead, and runs again.

use std::collections::BTreeSet;

use conclave_plan::catalog::{
    ABSENCES_MAX, Absence, Catalog, Change, Exclusion, Hold, Object, SchemaVersion, is_temporary,
    schema_name,
};
use conclave_plan::stop::{Flow, Stop};
use conclave_transaction::{Intent, Transaction, TreeId};
use conclave_types::codec;

use super::gaps::stay_in;
use crate::Engine;
use crate::activity::waiter_for;
use crate::executor::Executor;
use crate::locks::hold::{Holds, change_holds, removal};
use crate::work::Work;

/// In the root tree, beside the catalog's prefixes.
const NOTE_PREFIX: u8 = 10;
/// Names share so many notes, so that none needs to be removed.
const NOTES: u64 = 65521;
/// The one note of all commits with barred names.
const NOTE_OF_BARS: &[u8] = &[NOTE_PREFIX];

/// What a draft does about its new relations, before each run.
#[derive(Default)]
pub struct Newcomers {
    is_expected: bool,
    announcement: Option<Holds>,
    bars: Vec<TreeId>,
}

pub fn bar(absence: Absence) -> TreeId {
    TreeId::imaginary(absence.0)
}

fn announcement(token: u64) -> TreeId {
    TreeId::imaginary(token)
}

fn remark(token: u64, absence: Absence) -> TreeId {
    TreeId::imaginary(!token ^ absence.0)
}

fn note_key(absence: Absence) -> Vec<u8> {
    [&[NOTE_PREFIX][..], &((absence.0 % NOTES) as u16).to_be_bytes()].concat()
}

pub(crate) fn note_key_of_table(tree: TreeId) -> Vec<u8> {
    let add = |sum, &byte| (sum * 257 + u64::from(byte)) % NOTES;
    note_key(Absence(codec::encode(&tree).iter().fold(0, add)))
}

/// The names whose meanings the changes alter, with that of the listing which would show them.
pub fn altered_names(changes: &[Change]) -> Vec<Absence> {
    let is_seen = |change: &&Change| match (&change.old, &change.new) {
        (Some(Object::Table(old)), Some(Object::Table(new))) => {
            old.definition() != new.definition()
        }
        _ => true,
    };
    let objects = changes.iter().filter(is_seen).flat_map(|it| it.old.iter().chain(&it.new));
    let names = BTreeSet::from_iter(objects.flat_map(Absence::names_of));
    let listing = (!names.is_empty()).then_some(Absence::ALL);
    names.into_iter().chain(listing).collect()
}

/// For the commit, as of `version`, of a draft with these `barred` trees and `unbarred` names.
pub async fn note_names(
    transaction: &mut Transaction,
    barred: &[TreeId],
    unbarred: &[Absence],
    version: SchemaVersion,
) -> Flow<()> {
    let of_bars = barred.iter().any(|it| it.is_imaginary()).then(|| NOTE_OF_BARS.to_vec());
    let of_tables = barred.iter().copied().filter(|it| !it.is_imaginary()).map(note_key_of_table);
    for key in unbarred.iter().copied().map(note_key).chain(of_bars).chain(of_tables) {
        transaction.get(TreeId::ROOT, &key, Intent::Write).await?;
        transaction.put(TreeId::ROOT, &key, &codec::encode(&version))?;
    }
    Ok(())
}

impl Newcomers {
    pub fn expect(&mut self) {
        self.is_expected = true;
    }

    pub fn owns(&self, hold: &Hold) -> bool {
        self.announcement.as_ref().is_some_and(|own| own.includes(hold))
    }

    /// For the next run, after one in which these names may have been missed.
    pub(crate) fn escalate(&mut self, names: &[Absence]) {
        let bars = names.iter().copied().map(bar).filter(|_| self.is_expected).collect();
        *self = Self { is_expected: true, announcement: None, bars };
    }

    /// Whether the catalog has its announcement, and no remark about any of these names, or about all.
    pub(crate) fn are_unmissed(&self, catalog: &Catalog, names: &[Absence]) -> bool {
        let Some(own) = &self.announcement else { return false };
        let is_unmissed = |&name| catalog.hold_on(remark(own.token, name)).is_none();
        catalog.hold_on(announcement(own.token)).is_some()
            && names.iter().chain([&Absence::ALL]).all(is_unmissed)
    }
}

impl Work {
    /// Whether this run has only created and filled relations, so that as a draft it need not catch up. One that is
    /// open may yet go on from a temporary table to one that others can see.
    pub(crate) fn has_only_newcomers(&self, engine: &Engine) -> bool {
        let shared = engine.latest_catalog();
        let names = || self.catalog.names_changed_since(&shared);
        names().any(|it| self.is_interactive || !is_temporary(schema_name(it)))
            && names().all(|it| !shared.is_name_taken(it))
            && self.written.iter().all(|&tree| self.is_fresh(tree))
    }

    /// Whether the run has to note the names that it misses. A draft's place may be after announcements to come.
    #[inline]
    pub(crate) fn must_note_absences(&self) -> bool {
        self.is_draft()
            || (self.catalog.has_holds() && self.catalog.holds().any(|it| it.tree.is_imaginary()))
    }
}

impl Executor<'_> {
    /// Must precede a draft's snapshot.
    pub async fn prepare_for_newcomers(&mut self) -> Flow<()> {
        let bars = self.work.draft().newcomers.bars.clone();
        if !bars.is_empty() {
            self.engine.runtime().probe("sql: a draft barred its new names for a run");
            self.hold_before_run(&bars, Exclusion::Readers).await?;
        }
        if let Newcomers { is_expected: true, announcement: None, .. } = self.work.draft().newcomers
        {
            let own = Holds::new(self.engine, self.work.restricted_role());
            let (member, token) = (self.engine.database().me(), own.token);
            let (tree, excludes) = (announcement(token), Exclusion::Drafts);
            let hold = Hold { tree, member, token, excludes };
            // Unannounced, it fares as if its names had been missed.
            let announce = |catalog: &Catalog| match stay_in(self.engine, catalog) {
                Some(_) => Vec::new(),
                None => vec![(tree, Some(hold))],
            };
            change_holds(self.engine, announce).await?;
            self.work.draft().newcomers.announcement = Some(own);
        }
        Ok(())
    }

    /// For one that waits for another. Its commit then finds that they are gone, and has it run again.
    pub(crate) async fn yield_bars(&mut self) -> Flow<()> {
        let (engine, Some(token)) = (self.engine, self.hold_token()) else { return Ok(()) };
        let is_bar = |it: &Hold| it.tree.is_imaginary() && it.token == token;
        if engine.latest_catalog().holds().any(is_bar) && waiter_for(engine, token).await.is_some()
        {
            engine.runtime().probe("sql: a draft that waits gave up its barred names");
            change_holds(engine, |catalog| removal(catalog, is_bar)).await?;
            engine.current_catalog().await?;
        }
        Ok(())
    }

    /// Must precede any answers that leave, and the commit.
    #[inline]
    pub fn has_unsettled_absences(&self) -> bool {
        self.catalog().notes_absences() && !self.catalog().unsettled_absences().is_empty()
    }

    /// Has the drafts of the run's catalog know what it has missed, or else waits for one.
    pub async fn settle_absences(&mut self) -> Flow<()> {
        let seen = self.work.catalog.clone();
        let absences = seen.unsettled_absences();
        for &absence in &absences {
            if let Some(bar) = self.bar_in(&seen, &[absence]) {
                self.outlast_bar(bar, NOTE_OF_BARS).await?;
            }
        }
        let due = self.remarks_due_in(&seen, &absences);
        if !due.is_empty() {
            let drafts = BTreeSet::from_iter(due.iter().map(|remark| remark.token));
            self.leave_remarks(&drafts, &absences).await?;
        }
        seen.settle_absences(&absences);
        Ok(())
    }

    /// A report goes on from its snapshot if the bar has ended without a commit, which would have left this `note`.
    pub(crate) async fn outlast_bar(&mut self, bar: Hold, note: &[u8]) -> Flow<()> {
        let outcome = self.wait_out(bar).await;
        let is_report = self.work.transaction.is_on_snapshot() && !self.work.is_draft();
        if !is_report || !matches!(outcome, Err(Stop::Conflict)) {
            return outcome;
        }
        // The wait may have met a conflict of its own. And the note must be read after the bar's end.
        let has_ended = self.engine.current_catalog().await?.hold_on(bar.tree) != Some(bar);
        if has_ended && !self.is_noted_since(note).await? { Ok(()) } else { outcome }
    }

    pub(crate) fn bar_in(&self, catalog: &Catalog, absences: &[Absence]) -> Option<Hold> {
        absences.iter().filter_map(|&it| catalog.hold_on(bar(it))).find(|&hold| self.bars(hold))
    }

    /// Those that the catalog lacks, for the drafts of others.
    pub(crate) fn remarks_due_in(&self, catalog: &Catalog, absences: &[Absence]) -> Vec<Hold> {
        let is_own = |hold| self.work.draft.as_ref().is_some_and(|it| it.newcomers.owns(hold));
        let others = catalog.holds().filter(|it| it.tree == announcement(it.token) && !is_own(it));
        others.flat_map(|announced| lacking_remarks(catalog, announced, absences)).collect()
    }

    /// That is a change of schema, which only a run on a snapshot survives.
    async fn leave_remarks(&mut self, drafts: &BTreeSet<u64>, absences: &[Absence]) -> Flow<()> {
        self.identity()?;
        self.engine.runtime().probe("sql: told a draft of names that were missed");
        // This lets go of the page that the other transaction is about to change.
        self.work.transaction.confirm().await?;
        let remarks = |catalog: &Catalog| {
            let announced = drafts.iter().filter_map(|&it| catalog.hold_on(announcement(it)));
            let remarks = announced.flat_map(|it| lacking_remarks(catalog, &it, absences));
            remarks.map(|hold| (hold.tree, Some(hold))).collect()
        };
        let latest = change_holds(self.engine, remarks).await?;
        let has_ended = |&draft: &u64| latest.hold_on(announcement(draft)).is_none();
        if !self.work.transaction.is_on_snapshot()
            || (drafts.iter().any(has_ended) && self.has_missed_a_commit(absences).await?)
        {
            return Err(Stop::Again);
        }
        Ok(())
    }

    /// Whether a draft may have committed one of the names since the run's snapshot, with a place before that.
    async fn has_missed_a_commit(&mut self, absences: &[Absence]) -> Flow<bool> {
        for key in absences.iter().copied().map(note_key) {
            if self.is_noted_since(&key).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn is_noted_since(&mut self, key: &[u8]) -> Flow<bool> {
        let note = self.read_apart(TreeId::ROOT, key).await?;
        let noted = note.and_then(|it| codec::decode::<SchemaVersion>(&it).ok());
        Ok(noted > Some(self.work.effects.order.version))
    }
}

/// Those that the `announced` draft has yet to be left. They are its own holds, and end with it.
fn lacking_remarks(catalog: &Catalog, announced: &Hold, absences: &[Absence]) -> Vec<Hold> {
    let about = |&absence: &Absence| Hold { tree: remark(announced.token, absence), ..*announced };
    let listing = about(&Absence::ALL);
    if catalog.hold_on(listing.tree).is_some() {
        return Vec::new();
    }
    let lacking = absences.iter().map(about).filter(|it| catalog.hold_on(it.tree).is_none());
    let lacking = Vec::from_iter(lacking);
    let count = || catalog.holds().filter(|it| it.token == announced.token).count();
    if lacking.is_empty() || count() + lacking.len() <= ABSENCES_MAX {
        lacking
    } else {
        vec![listing]
    }
}

/// Nobody waits for an announcement, so nobody else would remove that of a dead instance.
pub async fn remove_void_announcements(engine: &Engine) {
    let is_void = |it: &Hold| it.tree.is_imaginary() && engine.database().has_evicted(it.member);
    if engine.latest_catalog().holds().any(is_void) {
        _ = change_holds(engine, |catalog| removal(catalog, is_void)).await;
        _ = engine.current_catalog().await;
    }
}

/// Whether its draft may have its place in history already, ahead of transactions that have committed.
pub(crate) fn may_precede_commits(hold: &Hold) -> bool {
    hold.excludes == Exclusion::Readers || hold.tree == announcement(hold.token)
}
