//! Which logs have gone with a discarded ring.
//!
//! A life that is missing from its node's ring may have had a log in one that was discarded. Or it had none, as when an
//! instance dies at its first start. To tell the two apart, an empty file names the last log of each discarded ring.

use conclave_pages::Pages;
use conclave_storage::Error;
use conclave_types::{Incarnation, NodeId};

use crate::{Result, Rings, for_now};

pub(crate) const PREFIX: &str = "db/stream/discarded-";

/// Must precede the discarding of the ring of `node`.
pub(crate) async fn note(pages: &Pages, node: NodeId) -> Result<()> {
    let (group, lives) = (pages.group(), pages.logs().lives().await.map_err(for_now)?);
    let last =
        lives.iter().filter(|it| it.member.node == node).map(|it| it.member.incarnation).max();
    let Some(last) = last else {
        return Ok(());
    };
    let name = format!("{PREFIX}{}-{}", node.0, last.0);
    match group.create(&name, 0, group.options_for_records()).await {
        Ok(_) | Err(Error::AlreadyExists(_)) => Ok(()),
        Err(error) => Err(for_now(error)),
    }
}

/// Must follow the listing of the `rings`.
pub(crate) async fn look_up(pages: &Pages, rings: &mut Rings) -> Result<()> {
    let names = pages.group().names(PREFIX).await.map_err(for_now)?;
    for (node, ring) in rings {
        let prefix = format!("{PREFIX}{}-", node.0);
        let lives = names.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok());
        ring.discarded = Some(Incarnation(lives.fold(0, u64::max)));
    }
    Ok(())
}
