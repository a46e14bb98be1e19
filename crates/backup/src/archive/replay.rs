//! Reading the commits along a route, and applying them to its backup.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_runs::RunId;
use conclave_runtime::{Bug, Runtime, Watched};
use conclave_stream::{Applier, Commit, Flaw, Link, Segment, Slice};
use conclave_transaction::Attachment;
use conclave_tree::Row;
use conclave_types::{Incarnation, NodeId};
use futures::{StreamExt, TryStreamExt, stream};

use super::Route;
use super::files::slice_name;
use crate::restore::Place;
use crate::{Error, Progress, Result, Store, outcome_of};

const VOLUMES_AT_ONCE: usize = 8;

/// The database may name these members and earlier ones.
type Lives = BTreeMap<NodeId, Incarnation>;

impl Route {
    /// Reads all that a restore would of the archive, but writes nothing.
    pub async fn verify(
        &self,
        runtime: &Runtime,
        store: &Arc<dyn Store>,
        progress: &Watched<Progress>,
    ) -> Result<()> {
        let mut replay =
            Replay { runtime, store, route: self, passed: self.anchor.0, target: None };
        replay.run(progress).await.map(drop)
    }
}

/// Applies the route from where the bookmark is, and now and then moves that on.
pub(crate) async fn roll_forward(
    runtime: &Runtime,
    (store, route): (&Arc<dyn Store>, &Route),
    (applier, place): (Applier, &mut Place),
    progress: &Watched<Progress>,
) -> Result<Lives> {
    let passed = place.bookmark.applied.expect("the pages have been restored");
    let mut target = Target { applier, place, submitted: passed };
    let lives =
        Replay { runtime, store, route, passed, target: Some(&mut target) }.run(progress).await?;
    target.applier.finish().await?;
    Ok(lives)
}

struct Target<'a> {
    applier: Applier,
    place: &'a mut Place,
    /// The batches that have been submitted hold all up to here.
    submitted: Link,
}

struct Replay<'a, 'b> {
    runtime: &'a Runtime,
    store: &'a Arc<dyn Store>,
    route: &'a Route,
    /// The last segment of which all rows have been taken.
    passed: Link,
    target: Option<&'a mut Target<'b>>,
}

fn damaged(link: Link) -> impl Fn(Flaw) -> Error + Copy {
    move |flaw| {
        Error::Damaged(format!("segment {} of stream {:016x} {flaw}", link.number, link.stream))
    }
}

impl Replay<'_, '_> {
    async fn run(&mut self, progress: &Watched<Progress>) -> Result<Lives> {
        let Self { runtime, store, route, passed, .. } = *self;
        let read = |volume: super::Volume| {
            let (store, shelf, aside) = (store.clone(), route.shelf.clone(), runtime.clone());
            outcome_of(runtime.spawn_owned(async move {
                let segments = shelf.segments(&*store, volume).await?;
                let unpack = |it: Segment| Ok((it.unpack().map_err(damaged(it.link()))?, it));
                let unpacked = aside
                    .aside(async { segments.into_iter().map(unpack).collect::<Result<Vec<_>>>() });
                Ok((volume, unpacked.await?))
            }))
        };
        let mut volumes = route.volumes.clone();
        volumes.retain(|volume| volume.last > passed.number);
        let (mut volumes, mut lives) =
            (stream::iter(volumes).map(read).buffered(VOLUMES_AT_ONCE), Lives::new());
        while let Some((volume, segments)) = volumes.try_next().await? {
            for (number, (body, segment)) in (volume.first..).zip(segments) {
                if number > self.passed.number {
                    self.take(&segment, &body).await?;
                    lives.clone_from(segment.latest_lives());
                }
            }
            progress.update(|it| it.replayed = Some(volume.closed.min(route.time)));
        }
        Ok(lives)
    }

    async fn take(&mut self, segment: &Segment, body: &[u8]) -> Result<()> {
        let Route { limit, since, cursors, anchor: (_, through), base, .. } = self.route;
        let (link, damaged) = (segment.link(), damaged(segment.link()));
        if !self.runtime.planted(Bug("ReaderIgnoresLinks")) {
            segment.link_after(self.passed).map_err(damaged)?;
        }
        if link.number == through.number && link != *through {
            return Err(Error::Damaged(format!(
                "segment {} is of another history than backup {base}",
                link.number
            )));
        }
        for commit in Commit::all_of(body) {
            let commit = commit.map_err(damaged)?;
            let is_due = segment.since() != *since || commit.time() <= *limit;
            if is_due && !cursors.covers(commit.member, commit.end) {
                for Attachment::Runs { runs, .. } in &commit.attachments {
                    for run in runs {
                        self.take_run(link, run.id).await?;
                    }
                }
                self.take_rows(&commit.rows().map_err(damaged)?).await?;
            }
        }
        self.passed = link;
        Ok(())
    }

    async fn take_run(&mut self, segment: Link, run: RunId) -> Result<()> {
        let (mut next, mut index) = (Some(Vec::new()), 0);
        while let Some(from) = next {
            let name = slice_name(segment, run, index);
            let damaged = |flaw| Error::Damaged(format!("{name} {flaw}"));
            let bytes = self.route.shelf.read(&**self.store, &name).await?;
            let slice = Slice::open(&bytes, run, &from).map_err(damaged)?;
            let rows = slice.unpack().map_err(damaged)?;
            self.runtime.probe("archive: a slice was replayed");
            self.take_rows(&conclave_tree::rows(&rows).ok_or(Flaw::Malformed).map_err(damaged)?)
                .await?;
            (next, index) = (slice.next, index + 1);
        }
        Ok(())
    }

    async fn take_rows(&mut self, rows: &[Row<'_>]) -> Result<()> {
        let Some(Target { applier, place, submitted }) = &mut self.target else { return Ok(()) };
        applier.push(rows)?;
        if applier.is_full() {
            applier.submit().await?;
            let mut durable = std::mem::replace(submitted, self.passed);
            if self.runtime.planted(Bug("AppliedBeforeWritten")) {
                durable = self.passed;
            }
            place.bookmark.applied = Some(durable);
            place.save_if_due().await?;
        }
        Ok(())
    }
}
