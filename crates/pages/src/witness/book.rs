//! Writing marks into their sheets. Only one book may be in use in the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use conclave_storage::{DiskGroup, Error, File, Priority};
use conclave_types::BLOCK_SIZE;
use futures::{StreamExt, TryStreamExt, stream};

use super::sheet::{self, Mark, SHEET_PAGES, Sheet, Standing};
use crate::page::{DATA_FILE, PageId};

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
    /// While it `expects_disks` back, it leaves out the sheets that are [`Standing::Awaited`], and returns them.
    pub async fn record(
        &mut self,
        marks: &[(PageId, Mark)],
        expects_disks: bool,
    ) -> Result<BTreeSet<u64>, Error> {
        let mut by_sheet: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for &(page, mark) in marks {
            by_sheet.entry(sheet::number_of(page)).or_default().push((page, mark));
        }
        let mut awaited = BTreeSet::new();
        for step in Vec::from_iter(by_sheet).chunks(STEP_SHEETS) {
            self.fetch(step.iter().map(|(number, _)| *number).collect(), expects_disks).await?;
            let (epoch, mut writes) = (self.group.epoch(), Vec::new());
            for (number, marks) in step {
                let Some(sheet) = self.kept.get_mut(number) else {
                    awaited.insert(*number);
                    continue;
                };
                marks.iter().for_each(|&(page, mark)| sheet.enter(page, mark));
                writes.push((sheet::offset_of(*number), sheet.encode_next(epoch)));
            }
            self.file.write_many(writes, Priority::Read).await?;
        }
        Ok(awaited)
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
        let read = |number| sheet::read(&self.file, number..number + 1, Priority::Read);
        let sheets = stream::iter(numbers).map(read).buffered(STEP_SHEETS).try_concat().await?;
        let are_sound = sheets.iter().all(|sheet| sheet.standing == Standing::Sound);
        let in_use = if are_sound { u64::MAX } else { self.sheets_in_use().await? };
        for sheet in sheets {
            match sheet.standing {
                Standing::Lost | Standing::Awaited if sheet.number >= in_use => {
                    self.kept.insert(sheet.number, Sheet::blank(sheet.number));
                }
                Standing::Awaited if expects_disks => {}
                _ => drop(self.kept.insert(sheet.number, sheet)),
            }
        }
        Ok(())
    }

    /// The later ones have no page yet, and the data file never shrinks.
    async fn sheets_in_use(&self) -> Result<u64, Error> {
        match self.group.open_file(DATA_FILE).await {
            Ok(file) => Ok((file.size() / BLOCK_SIZE as u64).div_ceil(SHEET_PAGES)),
            Err(Error::NotFound(_)) => Ok(0),
            Err(error) => Err(error),
        }
    }
}
