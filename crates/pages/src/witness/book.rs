//! Writing marks into their sheets. Only one book may be in use in the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use conclave_storage::{DiskGroup, Error, File, Priority};
use futures::{StreamExt, TryStreamExt, stream};

use super::sheet::{self, Mark, SHEET_PAGES, Sheet};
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

    /// It writes a sheet even if no mark changes: a dead control node may have left it on some copies only.
    pub async fn record(&mut self, marks: &[(PageId, Mark)]) -> Result<(), Error> {
        let mut by_sheet: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for &(page, mark) in marks {
            by_sheet.entry(page.0 / SHEET_PAGES).or_default().push((page, mark));
        }
        for step in Vec::from_iter(by_sheet).chunks(STEP_SHEETS) {
            self.fetch(step.iter().map(|(number, _)| *number).collect()).await?;
            let epoch = self.group.epoch();
            let write = |(number, marks): &(u64, Vec<(PageId, Mark)>)| {
                let sheet = self.kept.get_mut(number).expect("it has just been fetched");
                marks.iter().for_each(|&(page, mark)| sheet.enter(page, mark));
                (sheet::offset_of(*number), sheet.encode_next(epoch))
            };
            let writes = step.iter().map(write).collect();
            self.file.write_many(writes, Priority::Read).await?;
        }
        Ok(())
    }

    async fn fetch(&mut self, mut numbers: BTreeSet<u64>) -> Result<(), Error> {
        if self.kept.len() + numbers.len() > KEPT_SHEETS_MAX {
            self.kept.retain(|number, _| numbers.contains(number));
        }
        numbers.retain(|number| !self.kept.contains_key(number));
        let read = |number| sheet::read(&self.file, number..number + 1, Priority::Read);
        let sheets = stream::iter(numbers).map(read).buffered(STEP_SHEETS).try_concat().await?;
        self.kept.extend(sheets.into_iter().map(|sheet| (sheet.number, sheet)));
        Ok(())
    }
}
