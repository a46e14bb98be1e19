//! Losses that a read, a recovery or a check has met on this member. Monitoring shows them long before the scrub gets there.

use std::time::Duration;

use conclave_runtime::Watched;
use conclave_storage::{Error, Priority};
use conclave_transaction::Database;
use conclave_types::BLOCK_SIZE;

use super::step::listed_run;
use super::vouch::is_whole;
use crate::role::Role;

const PERIOD: Duration = Duration::from_secs(2);

/// Keeps `descriptions` to those that are still lost. One that a disk which is away may have is not.
pub(super) async fn watch(database: Database, descriptions: Watched<Vec<String>>) {
    let group = database.forest().pages().group();
    loop {
        database.runtime().sleep(PERIOD).await;
        let mut lasting = Vec::new();
        for loss @ (name, block) in &group.losses() {
            if is_lost(&database, name, *block).await.unwrap_or(false) {
                lasting.push(format!("block {block} of {name:?} has no sound copy"));
            } else {
                group.forget_loss(loss);
            }
        }
        descriptions.set(lasting);
    }
}

async fn is_lost(database: &Database, name: &str, block: u64) -> anyhow::Result<bool> {
    let (group, offset) = (database.forest().pages().group(), block * BLOCK_SIZE as u64);
    let (file, view) = (group.open_file(name).await?, group.view()?);
    let Some(map) = file.map() else { return Ok(false) };
    let copies = map.extents().nth((offset / group.extent_size()) as usize);
    Ok(match Role::of(&map) {
        _ if !copies.is_some_and(|all| all.iter().all(|it| view.is_online(it.disk))) => false,
        Ok(Role::Plain) => {
            matches!(file.read(offset, 1, Priority::Background).await, Err(Error::Rotten { .. }))
        }
        Ok(Role::Run(id)) if listed_run(database, id).await?.is_none() => false,
        _ => !is_whole(database, &map, block..block + 1).await?,
    })
}
