//! The backup that a new standby begins with.

use std::sync::Arc;

use conclave_backup::{Manifest, Progress, Series, Store};
use conclave_cluster::Role;
use conclave_runtime::{Runtime, Watched};
use conclave_stream::{Kind, Link, Order, Request};

use crate::pair::{ask_stream, forget};
use crate::{Bookmark, Peer, Result, Settings, for_now, look, refused};

/// Has `primary` keep its stream for the standby with this `name`. Returns a backup in `store` from which that leads on,
/// and the bookmark to restore with it. The backup of an earlier call is used again, so that its restore can go on.
/// For a new one the stream is kept only from its last pass.
pub async fn take_base(
    runtime: &Runtime,
    (primary, name): (Arc<dyn Peer>, &str),
    store: Arc<dyn Store>,
    settings: &conclave_backup::Settings,
    progress: &Watched<Progress>,
) -> Result<(Manifest, Bookmark)> {
    let own = Settings::default();
    let standing = look(&*primary, &own).await?;
    if standing.role != Role::Primary {
        return Err(refused("the other cluster is no primary"));
    }
    let reader = Kind::Standby.reader(name);
    // One that is known, and not broken, stays where it was.
    let subscribe = || {
        let order = Order::Subscribe { reader: reader.clone(), start: Default::default() };
        ask_stream::<Link>(&*primary, Request::Order(order), own.request_patience)
    };
    let kept = subscribe().await?;
    let asked = runtime.wall_clock();
    let theirs = conclave_backup::time_of_day(&*primary, settings).await.map_err(for_now)?;
    let lead = theirs.duration_since(asked).unwrap_or_default();
    let with_bookmark = |manifest: &Manifest, kept: Link| {
        let (cursors, start, proof) = manifest.place_in_stream()?;
        let through = (manifest.instant - lead).min(runtime.wall_clock()).into();
        let mut bookmark = Bookmark::after(standing.timeline.id, start, through);
        bookmark.base = Some((cursors.clone(), proof));
        let is_kept = start.stream == kept.stream && start.number >= kept.number;
        is_kept.then(|| (manifest.clone(), bookmark))
    };
    let series = Series::read(&*store).await.map_err(refused)?;
    if let Some(earlier) = series.backups().find_map(|it| with_bookmark(it, kept)) {
        return Ok(earlier);
    }
    forget(&*primary, name, &own).await?;
    let source = (primary.clone() as _, Some(&reader[..]));
    let taken = conclave_backup::take_for_reader(runtime, source, store, settings, progress).await;
    with_bookmark(&taken.map_err(refused)?, subscribe().await?).ok_or_else(|| {
        refused("the change stream was held up or broken during the backup; run the command again")
    })
}
