//! The finished backups in one store. The latest is described by `manifest`, and an earlier one by
//! `manifest-NUMBER`. A file is kept while any of them needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;

use conclave_runs::RunId;
use conclave_runtime::{Bug, Runtime, Watched};

use crate::manifest::{self, DRAFT, MANIFEST, Manifest};
use crate::part::Part;
use crate::run::Run;
use crate::{Error, Result, Settings, Store, archive, run, verify};

/// By their numbers, which rise.
#[derive(Default)]
pub struct Series {
    sound: BTreeMap<u64, Manifest>,
    /// Those whose manifests cannot be read. The latest's number is then a guess.
    damaged: BTreeSet<u64>,
    /// The latest's number and length, if it is among those.
    damaged_latest: Option<(u64, u64)>,
    /// The id of a backup that has just been read in full.
    verified: Option<u64>,
}

pub(crate) fn name_of_earlier(number: u64) -> String {
    format!("{MANIFEST}-{number}")
}

pub(crate) fn number_of_earlier(name: &str) -> Option<u64> {
    name.strip_prefix(MANIFEST)?.strip_prefix('-')?.parse().ok()
}

fn is_manifest(name: &str) -> bool {
    name == MANIFEST || number_of_earlier(name).is_some()
}

/// Whether a backup could have left this file, perhaps half written.
pub(crate) fn is_ours(name: &str) -> bool {
    let name = name.strip_suffix(".new").unwrap_or(name);
    name == DRAFT || is_manifest(name) || Part::is_name(name) || run::of_file(name).is_some()
}

impl Series {
    pub async fn read(store: &dyn Store) -> Result<Self> {
        let (files, mut series) = (store.list().await?, Self::default());
        // The latest comes last, so that it can be numbered if it is damaged.
        for name in files.keys().filter(|name| is_manifest(name)).rev() {
            match Manifest::read(store, &files, name).await {
                Ok(found) => series.sound.extend(found.map(|it| (it.number, it))),
                Err(error) if error.may_be_rot() => {
                    let number = number_of_earlier(name).unwrap_or(series.next_number());
                    series.damaged.insert(number);
                    series.damaged_latest = (name == MANIFEST).then_some((number, files[name]));
                }
                Err(error) => return Err(error),
            }
        }
        series.damaged.retain(|number| !series.sound.contains_key(number));
        Ok(series)
    }

    /// The same just after [`crate::take`] has returned `taken`.
    pub async fn read_after(store: &dyn Store, taken: &Manifest) -> Result<Self> {
        Ok(Self { verified: Some(taken.id), ..Self::read(store).await? })
    }

    /// The oldest comes first.
    pub fn backups(&self) -> impl DoubleEndedIterator<Item = &Manifest> {
        self.sound.values()
    }

    /// The numbers of those that cannot be restored, as their manifests are damaged.
    pub fn damaged(&self) -> &BTreeSet<u64> {
        &self.damaged
    }

    pub(crate) fn latest(&self) -> Option<&Manifest> {
        self.backups().next_back()
    }

    pub(crate) fn next_number(&self) -> u64 {
        self.sound.keys().chain(&self.damaged).max().map_or(1, |last| last + 1)
    }

    /// Makes `manifest` the latest, and removes whatever no backup needs.
    pub(crate) async fn append(
        mut self,
        runtime: &Runtime,
        store: &dyn Store,
        manifest: &Manifest,
    ) -> Result<()> {
        if let Some((number, length)) = self.damaged_latest {
            store.set_aside(MANIFEST.into(), length, name_of_earlier(number)).await?;
        } else if let Some(latest) = self.latest() {
            store.put(name_of_earlier(latest.number), manifest::encode(latest)).await?;
        }
        store.put(MANIFEST.into(), manifest::encode(manifest)).await?;
        self.sound.insert(manifest.number, manifest.clone());
        let mut needs = Needs::of(self.backups());
        if runtime.planted(Bug("BackupRemovesEarlierRuns")) {
            needs.runs = Needs::of([manifest]).runs;
        }
        remove_where(store, |name| self.may_go(name) && !needs.includes(name)).await
    }

    /// Removes the draft, with its pages and redo. The runs that it copied serve the next.
    pub(crate) async fn discard_draft(&self, store: &dyn Store) -> Result<()> {
        let needs = Needs::of(self.backups());
        let is_needless = |name: &str| !needs.includes(name) && run::of_file(name).is_none();
        remove_where(store, |name| self.may_go(name) && is_needless(name)).await
    }

    /// Removes the runs that unfinished backups have left, unless the database still `has` them.
    pub(crate) async fn discard_runs(&self, store: &dyn Store, has: &[Run]) -> Result<()> {
        let mut needed = Needs::of(self.backups()).runs;
        needed.extend(has.iter().map(|run| run.id));
        let is_needless = |name: &str| run::of_file(name).is_some_and(|it| !needed.contains(&it));
        remove_where(store, |name| self.may_go(name) && is_needless(name)).await
    }

    /// A damaged manifest may name any file, and a sound copy of it may yet be found.
    fn may_go(&self, name: &str) -> bool {
        self.damaged.is_empty() || name == DRAFT
    }

    /// Removes an earlier backup, and the files that no other needs. It first verifies the latest.
    pub async fn remove(&mut self, store: &Arc<dyn Store>, number: u64) -> Result<()> {
        if !self.sound.contains_key(&number) && !self.damaged.contains(&number) {
            return Err(Error::NoSuchBackup(number));
        } else if number + 1 == self.next_number() {
            return Err(Error::IsLatest(number));
        }
        self.verify_latest(store).await?;
        if store.has_readers().await? {
            return Err(Error::BeingRead);
        }
        store.remove(name_of_earlier(number)).await?;
        // What only a damaged one needed goes with the next backup.
        self.damaged.remove(&number);
        let removed = self.sound.remove(&number);
        let (needed, needs) = (Needs::of(&removed), Needs::of(self.backups()));
        let is_needless = |name: &str| needed.includes(name) && !needs.includes(name);
        remove_where(&**store, |name| self.may_go(name) && is_needless(name)).await?;
        if self.damaged.is_empty() {
            archive::prune(&**store, self.backups().collect()).await?;
        }
        Ok(())
    }

    /// Removes all but the latest `count`, which must be at least one. Damaged ones do not count.
    pub async fn keep_latest(&mut self, store: &Arc<dyn Store>, count: usize) -> Result<()> {
        let mut oldest_kept = self.sound.keys().rev().nth(count - 1).copied().unwrap_or_default();
        // An archive that began while a backup was being taken builds on the one before.
        let bases = archive::bases_among(&**store, self.backups().collect()).await?;
        if let Some((&before, _)) = self.sound.range(..oldest_kept).next_back()
            && bases.last() == Some(&before)
            && self.sound.range(before..).count() == 2
        {
            oldest_kept = before;
        }
        let numbers = self.damaged.iter().chain(self.sound.keys()).copied();
        for number in Vec::from_iter(numbers.filter(|&number| number < oldest_kept)) {
            match self.remove(store, number).await {
                Err(error @ Error::BeingRead) => {
                    tracing::warn!("old backups are left for the next time, as {error}");
                    break;
                }
                removed => removed?,
            }
        }
        Ok(())
    }

    /// A backup that has just been taken has been read back in full.
    async fn verify_latest(&mut self, store: &Arc<dyn Store>) -> Result<()> {
        let latest = Manifest::open(&**store).await?;
        if self.verified != Some(latest.id) {
            verify(store.clone(), &latest, &Settings::default(), &Watched::default()).await?;
            self.verified = Some(latest.id);
        }
        Ok(())
    }
}

/// The files that some backups need.
#[derive(Default)]
struct Needs {
    parts: BTreeSet<String>,
    runs: BTreeSet<RunId>,
}

impl Needs {
    fn of<'a>(backups: impl IntoIterator<Item = &'a Manifest>) -> Self {
        let mut needs = Self::default();
        for manifest in backups {
            needs.parts.extend(manifest.parts.iter().map(Part::name));
            needs.runs.extend(manifest.runs.iter().map(|run| run.id));
        }
        needs
    }

    fn includes(&self, name: &str) -> bool {
        self.parts.contains(name) || run::of_file(name).is_some_and(|run| self.runs.contains(&run))
    }
}

/// It leaves the manifests, and whatever is not ours.
async fn remove_where(store: &dyn Store, is_needless: impl Fn(&str) -> bool) -> Result<()> {
    for name in store.list().await?.into_keys() {
        if is_ours(&name) && !is_manifest(&name) && is_needless(&name) {
            // A write that was given up may have renamed it meanwhile.
            match store.remove(name).await {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed?,
            }
        }
    }
    Ok(())
}
