//! The finished backups in one store. The latest is described by `manifest`, and an earlier one by
//! `manifest-NUMBER`. A file is kept while any of them needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;

use conclave_runs::RunId;
use conclave_runtime::{Bug, Runtime};

use crate::manifest::{self, DRAFT, MANIFEST, Manifest};
use crate::part::Part;
use crate::{Error, Result, Store, run};

/// By their numbers, which rise.
#[derive(Default)]
pub struct Series(BTreeMap<u64, Manifest>);

pub(crate) fn name_of_earlier(number: u64) -> String {
    format!("{MANIFEST}-{number}")
}

fn is_manifest(name: &str) -> bool {
    let number = name.strip_prefix(MANIFEST).and_then(|rest| rest.strip_prefix('-'));
    name == MANIFEST || number.is_some_and(|number| number.parse::<u64>().is_ok())
}

/// Whether a backup could have left this file, perhaps half written.
pub(crate) fn is_ours(name: &str) -> bool {
    let name = name.strip_suffix(".new").unwrap_or(name);
    name == DRAFT || is_manifest(name) || Part::is_name(name) || run::of_file(name).is_some()
}

impl Series {
    pub async fn read(store: &dyn Store) -> Result<Self> {
        let (files, mut series) = (store.list().await?, Self::default());
        for name in files.keys().filter(|name| is_manifest(name)) {
            let manifest = manifest::read::<Manifest>(store, &files, name).await?;
            series.0.extend(manifest.map(|manifest| (manifest.number, manifest)));
        }
        Ok(series)
    }

    /// The oldest comes first.
    pub fn backups(&self) -> impl DoubleEndedIterator<Item = &Manifest> {
        self.0.values()
    }

    pub(crate) fn latest(&self) -> Option<&Manifest> {
        self.backups().next_back()
    }

    /// Makes `manifest` the latest, and removes whatever no backup needs.
    pub(crate) async fn append(
        mut self,
        runtime: &Runtime,
        store: &dyn Store,
        manifest: &Manifest,
    ) -> Result<()> {
        if let Some(latest) = self.latest() {
            store.put(name_of_earlier(latest.number), manifest::encode(latest)).await?;
        }
        store.put(MANIFEST.into(), manifest::encode(manifest)).await?;
        self.0.insert(manifest.number, manifest.clone());
        let mut needs = Needs::of(self.backups());
        if runtime.planted(Bug::BackupRemovesEarlierRuns) {
            needs.runs = Needs::of([manifest]).runs;
        }
        remove_where(store, |name| !needs.includes(name)).await
    }

    /// Removes the draft, with its pages and redo. The runs that it copied serve the next.
    pub(crate) async fn discard_draft(&self, store: &dyn Store) -> Result<()> {
        let needs = Needs::of(self.backups());
        remove_where(store, |name| !needs.includes(name) && run::of_file(name).is_none()).await
    }

    /// Removes an earlier backup, and the files that no other needs.
    pub async fn remove(&mut self, store: &dyn Store, number: u64) -> Result<()> {
        if self.latest().is_some_and(|latest| latest.number == number) {
            return Err(Error::IsLatest(number));
        }
        let removed = self.0.remove(&number).ok_or(Error::NoSuchBackup(number))?;
        store.remove(name_of_earlier(number)).await?;
        let (needed, needs) = (Needs::of([&removed]), Needs::of(self.backups()));
        remove_where(store, |name| needed.includes(name) && !needs.includes(name)).await
    }

    /// Removes all but the latest `count`, which must be at least one.
    pub async fn keep_latest(&mut self, store: &dyn Store, count: usize) -> Result<()> {
        for number in Vec::from_iter(self.0.keys().rev().skip(count).rev().copied()) {
            self.remove(store, number).await?;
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
