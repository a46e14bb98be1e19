//! Writing marks into their sheets. Only one book may be in use in the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use conclave_storage::{DiskGroup, Edition, Error, File, Priority};
use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};

use super::sheet::{self, Mark, Sheet};
use crate::page::PageId;

/// Sheets that are kept from one write to the next: 8 MiB, for 2.6 GiB of pages.
const KEPT_SHEETS_MAX: usize = 2048;
/// Sheets that are read, and then written, together.
const STEP_SHEETS: usize = 256;

pub(crate) struct Book {
    group: DiskGroup,
    file: File,
    /// Nobody else writes them, so they are at least as good as any disk's.
    kept: BTreeMap<u64, Sheet>,
}

impl Book {
    pub fn new(group: &DiskGroup, file: File) -> Self {
        Self { group: group.clone(), file, kept: BTreeMap::new() }
    }

    /// For a database that no instance has opened, and so can wait for no disk.
    pub async fn record_all(&mut self, marks: &[(PageId, Mark)]) -> Result<(), Error> {
        let awaited = self.record(marks, true).await?;
        if awaited.is_empty() { Ok(()) } else { Err(Error::Unreadable) }
    }

    /// It writes a sheet even if no mark changes: a dead control node may have left it on some copies only.
    /// While it `expects_disks` back, it leaves out the sheets that are awaited, and returns them.
    pub async fn record(
        &mut self,
        marks: &[(PageId, Mark)],
        expects_disks: bool,
    ) -> Result<BTreeSet<u64>, Error> {
        let mut by_sheet: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for &(page, mark) in marks {
            by_sheet.entry(sheet::number_of(page)).or_default().push((page, mark));
        }
        let (mut awaited, mut editions) = (BTreeSet::new(), Vec::new());
        let file = self.file.clone();
        let write = async |editions: Vec<(u64, Edition)>| {
            let blocks =
                Vec::from_iter(editions.iter().map(|(number, edition)| (*number, edition)));
            file.write_editions(&blocks, Priority::Read).await
        };
        // Each step is read while the one before is written.
        for step in Vec::from_iter(by_sheet).chunks(STEP_SHEETS) {
            let numbers = step.iter().map(|(number, _)| *number).collect();
            let (written, fetched) =
                join(write(std::mem::take(&mut editions)), self.fetch(numbers, expects_disks))
                    .await;
            written.and(fetched)?;
            for (number, marks) in step {
                let Some(sheet) = self.kept.get_mut(number) else {
                    awaited.insert(*number);
                    continue;
                };
                marks.iter().for_each(|&(page, mark)| sheet.enter(page, mark));
                sheet.edition.advance(self.group.epoch());
                editions.push((*number, sheet.edition.clone()));
            }
        }
        write(editions).await.map(|()| awaited)
    }

    async fn fetch(
        &mut self,
        mut numbers: BTreeSet<u64>,
        expects_disks: bool,
    ) -> Result<(), Error> {
        if self.kept.len() + numbers.len() > KEPT_SHEETS_MAX {
            self.kept.retain(|number, _| numbers.contains(number));
        }
        numbers.retain(|number| !self.kept.contains_key(number));
        let file = &self.file;
        let read = |number| async move {
            let mut heard = file.read_editions(number..number + 1, Priority::Read).await?;
            Ok::<_, Error>(Sheet::new(number, heard.remove(0)))
        };
        let sheets: Vec<_> =
            stream::iter(numbers).map(read).buffered(STEP_SHEETS).try_collect().await?;
        let usable = sheets.into_iter().filter(|sheet| !(sheet.is_awaited && expects_disks));
        self.kept.extend(usable.map(|sheet| (sheet.number, sheet)));
        Ok(())
    }
}
