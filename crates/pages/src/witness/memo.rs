//! Reading each sheet once for all the lost pages that it has marks of.

use std::sync::Arc;

use conclave_storage::{Error, Priority};
use conclave_types::HashMap;
use parking_lot::RwLock;
use tokio::sync::OnceCell;

use super::{Mark, Testimony, Witness, sheet};
use crate::page::PageId;

/// 16 MiB, for 5 GiB of pages.
const SHEETS_MAX: usize = 4096;

/// Only for pages whose last writes had ended, or had been fenced, before it was last cleared.
#[derive(Default)]
pub(crate) struct MarkMemo(RwLock<HashMap<u64, Arc<OnceCell<Testimony>>>>);

impl MarkMemo {
    /// No read that is under way counts for a later caller.
    pub fn clear(&self) {
        drop(std::mem::take(&mut *self.0.write()));
    }

    /// The mark of `page`, if its sheet has been read.
    pub fn at_hand(&self, page: PageId) -> Option<Mark> {
        Some(self.0.read().get(&sheet::number_of(page))?.get()?.mark(page))
    }

    pub async fn mark(&self, witness: &Witness, page: PageId) -> Result<Mark, Error> {
        let sheet = {
            let mut sheets = self.0.write();
            if sheets.len() > SHEETS_MAX {
                sheets.clear();
            }
            sheets.entry(sheet::number_of(page)).or_default().clone()
        };
        let read = || witness.read(page.0..page.0 + 1, Priority::Read);
        Ok(sheet.get_or_try_init(|| Box::pin(read())).await?.mark(page))
    }
}
