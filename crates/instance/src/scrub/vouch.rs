//! Telling the storage manager whether it can do without a disk that is away. Only the owner of a file knows
//! whether the copies that are left have lost a write.

use std::ops::Range;

use anyhow::Result;
use conclave_storage::FileMap;
use conclave_transaction::Database;
use conclave_types::BLOCK_SIZE;

use super::step::needed_run;
use crate::role::Role;

pub(super) fn serve(database: &Database) {
    let (group, database) = (database.forest().pages().group(), database.clone());
    group.before_a_copy_is_given_up(move |file, bytes| {
        let (database, block) = (database.clone(), BLOCK_SIZE as u64);
        let blocks = bytes.start / block..bytes.end / block;
        Box::pin(async move { is_whole(&database, &file, blocks).await.unwrap_or(false) })
    });
}

pub(super) async fn is_whole(
    database: &Database,
    file: &FileMap,
    blocks: Range<u64>,
) -> Result<bool> {
    Ok(match Role::of(file) {
        Ok(Role::Pages) => database.forest().pages().are_current_on_disk(blocks).await?,
        Ok(Role::OffloadedPages) => {
            let pages = database.forest().pages();
            match conclave_pages::offloaded_pages(pages.group(), &file.name, blocks.start) {
                Some(held) => pages.are_current_on_disk(held).await?,
                None => false,
            }
        }
        // Any other soon will be listed, or else will be deleted.
        Ok(Role::Run(id)) => match needed_run(database, id).await? {
            Some(run) => run.check_copies(blocks, false).await?.lost.is_empty(),
            None => false,
        },
        Ok(Role::Stream) => !super::records::check(database, (file, blocks), false).await?.has_gap,
        // Without it a pass begins again.
        Ok(Role::ScrubBookmark) => true,
        _ => false,
    })
}
