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
//! All three are holds, on trees that do not exist. A report whose remark comes after the commit finds a *note* of
//! the names instead, and runs again.

use std::collections::BTreeSet;

use conclave_transaction::{Intent, Transaction, TreeId};
use conclave_types::codec;

use super::hold::{Holds, change_holds, removal};
use super::{Executor, Work};
use crate::Engine;
use crate::catalog::{
    ABSENCES_MAX, Absence, Catalog, Change, Exclusion, Hold, Object, SchemaVersion, is_temporary,
    schema_name,
};
use crate::stop::{Flow, Stop};

/// In the root tree, beside the catalog's prefixes.
const NOTE_PREFIX: u8 = 10;
/// Names share so many notes, so that none needs to be removed.
const NOTES: u64 = 65521;

/// What a draft does about its new relations, before each run.
#[derive(Default)]
pub(crate) enum Newcomers {
    #[default]
    Unknown,
    Expected,
    Announced(Holds),
    Barred(Vec<TreeId>),
}

fn bar(absence: Absence) -> TreeId {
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

/// The names whose meanings the changes alter, with that of the listing which would show them.
pub(crate) fn altered_names(changes: &[Change]) -> Vec<Absence> {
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

/// For the commit, as of `version`, of a draft that has kept its place without barring these names.
pub(crate) async fn note_names(
    transaction: &mut Transaction,
    names: &[Absence],
    version: SchemaVersion,
) -> Flow<()> {
    for key in names.iter().copied().map(note_key) {
        transaction.get(TreeId::ROOT, &key, Intent::Write).await?;
        transaction.put(TreeId::ROOT, &key, &codec::encode(&version))?;
    }
    Ok(())
}

pub(crate) fn bars_for(names: &[Absence]) -> Vec<TreeId> {
    names.iter().copied().map(bar).collect()
}

impl Newcomers {
    pub fn owns(&self, hold: &Hold) -> bool {
        matches!(self, Self::Announced(own) if own.includes(hold))
    }

    /// For the next run, after one in which these names may have been missed.
    pub fn escalate(&mut self, names: &[Absence]) {
        *self = match self {
            Self::Unknown => Self::Expected,
            _ => Self::Barred(bars_for(names)),
        };
    }

    /// Whether the catalog has its announcement, and no remark about any of these names.
    pub fn are_unmissed(&self, catalog: &Catalog, names: &[Absence]) -> bool {
        let Self::Announced(own) = self else { return false };
        catalog.hold_on(announcement(own.token)).is_some()
            && names.iter().all(|&name| catalog.hold_on(remark(own.token, name)).is_none())
    }
}

impl Work {
    /// Whether this run has only created and filled relations, so that as a draft it need not catch up. One that is
    /// open may yet go on from a temporary table to one that others can see.
    pub(super) fn has_only_newcomers(&self, engine: &Engine) -> bool {
        let shared = engine.latest_catalog();
        let names = || self.catalog.names_changed_since(&shared);
        names().any(|it| self.is_interactive || !is_temporary(schema_name(it)))
            && names().all(|it| !shared.is_name_taken(it))
            && self.written.iter().all(|&tree| self.is_fresh(tree))
    }

    /// Whether the run has to note the names that it misses. A draft's place may be after announcements to come.
    #[inline]
    pub(super) fn must_note_absences(&self) -> bool {
        self.is_draft()
            || (self.catalog.has_holds() && self.catalog.holds().any(|it| it.tree.is_imaginary()))
    }
}

impl Executor<'_> {
    /// Must precede a draft's snapshot.
    pub async fn prepare_for_newcomers(&mut self) -> Flow<()> {
        match &self.work.draft().newcomers {
            Newcomers::Unknown | Newcomers::Announced(_) => {}
            Newcomers::Expected => {
                let own = Holds::new(self.engine);
                let (member, token) = (self.engine.database().me(), own.token);
                let (tree, excludes) = (announcement(token), Exclusion::Drafts);
                let hold = Hold { tree, member, token, excludes };
                change_holds(self.engine, |_| vec![(tree, Some(hold))]).await?;
                self.work.draft().newcomers = Newcomers::Announced(own);
            }
            Newcomers::Barred(bars) => {
                let bars = bars.clone();
                self.engine.runtime().probe("sql: a draft barred its new names for a run");
                self.hold_before_run(&bars, Exclusion::Readers).await?;
            }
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
        if let Some(bar) = self.bar_in(&seen, &absences) {
            return self.wait_out(bar).await;
        }
        let due = self.remarks_due_in(&seen, &absences);
        if !due.is_empty() {
            let drafts = BTreeSet::from_iter(due.iter().map(|remark| remark.token));
            self.leave_remarks(&drafts, &absences).await?;
        }
        seen.settle_absences(&absences);
        Ok(())
    }

    pub fn bar_in(&self, catalog: &Catalog, absences: &[Absence]) -> Option<Hold> {
        absences.iter().filter_map(|&it| catalog.hold_on(bar(it))).find(|&hold| self.bars(hold))
    }

    /// Those that the catalog lacks, for the drafts of others.
    pub fn remarks_due_in(&self, catalog: &Catalog, absences: &[Absence]) -> Vec<Hold> {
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
            let note = self.read_apart(TreeId::ROOT, &key).await?;
            let noted = note.and_then(|it| codec::decode::<SchemaVersion>(&it).ok());
            if noted > Some(self.work.effects.order.version) {
                return Ok(true);
            }
        }
        Ok(false)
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
pub(crate) async fn remove_void_announcements(engine: &Engine) {
    let is_void = |it: &Hold| it.tree.is_imaginary() && engine.database().has_evicted(it.member);
    if engine.latest_catalog().holds().any(is_void) {
        _ = change_holds(engine, |catalog| removal(catalog, is_void)).await;
        _ = engine.current_catalog().await;
    }
}
