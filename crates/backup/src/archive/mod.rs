//! The *archive*: a copy of the change stream beside the backups, by which any moment since one can be restored.
//!
//! The archiver keeps no state but its files. It tells the cluster that it has a segment only once that, and the
//! rows of its attachments, are durable. So it may be killed at any point.

mod files;
mod moments;
mod owner;
mod replay;
mod route;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use conclave_runtime::{Bug, Runtime, Watched};
use conclave_stream::{Delivery, Link, Order, Request, Segment, Slice, Start, Time};

pub(crate) use self::files::{END, FOLDER, bases_among, prune};
use self::files::{Shelf, Volume, slice_name};
pub use self::owner::end_archive;
pub(crate) use self::replay::roll_forward;
pub use self::route::{Goal, Route};
use crate::take::Job;
use crate::{Behind, Error, Manifest, Result, Series, Settings, Source, Store};

/// In so many periods the archiver looks once whether it still has a backup to build on.
const PERIODS_PER_LOOK: u32 = 60;

/// How an archiver is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// The archive has all commits up to this time.
    pub through: Time,
    /// Whether a backup is there from which they lead on.
    pub has_base: bool,
    /// What it is waiting to be rid of.
    pub trouble: Option<String>,
    /// The archive has this stream, after the segment with this number, without a gap.
    since: Option<(u64, u64)>,
    /// The last segment that is durable.
    saved: Link,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Archiver {
    job: Job,
    /// By which the cluster knows the archive.
    name: String,
    pub standing: Watched<Standing>,
}

impl Archiver {
    pub fn new(
        runtime: &Runtime,
        source: Arc<dyn Source>,
        (store, name): (Arc<dyn Store>, String),
        settings: &Settings,
    ) -> Self {
        let (runtime, settings) = (runtime.clone(), settings.clone());
        let job = Job { runtime, source, store, settings, progress: Watched::default() };
        Self { job, name, standing: Watched::default() }
    }

    /// Takes its name for the path of its store, and goes by the one that the store has.
    pub async fn claim_store(mut self) -> Result<Self> {
        self.name = loop {
            match owner::claim(&self.job, &self.name).await {
                Ok(name) => break name,
                Err(error) => self.ride_out(error).await?,
            }
        };
        Ok(self)
    }

    /// Copies the stream, through all troubles that can pass. It calls `back_up` whenever it lacks a base.
    pub async fn run<F: Future<Output = Result<Manifest>>>(
        &self,
        back_up: impl Fn() -> F,
    ) -> Result<Infallible> {
        tokio::select! {
            biased;
            outcome = self.keep_copying() => outcome,
            outcome = self.keep_a_base(back_up) => outcome,
        }
    }

    /// Returns once a running archiver has a backup, and all that was committed before the call.
    pub async fn catch_up(&self) -> Standing {
        let Job { runtime, settings, .. } = &self.job;
        loop {
            if let Ok(Some::<Link>(mark)) = self.job.ask_stream(Request::Order(Order::Mark)).await {
                let has_it = |it: &Standing| {
                    it.has_base && it.saved.stream == mark.stream && it.saved.number >= mark.number
                };
                return self.standing.wait_until(has_it).await;
            }
            runtime.sleep(settings.archive_period).await;
        }
    }

    async fn keep_copying(&self) -> Result<Infallible> {
        let mut may_go_back = true;
        loop {
            let Err(error) = async {
                let (link, shelf) = self.subscribe(may_go_back).await?;
                self.follow(link, &shelf).await
            }
            .await;
            if let Error::Broken(_) = error {
                self.job.runtime.probe("archive: it began again after a break");
                self.standing.update(|it| (it.since, it.has_base) = (None, false));
                may_go_back = false;
            }
            self.ride_out(error).await?;
        }
    }

    /// Rests for a moment, unless the `error` cannot pass.
    async fn ride_out(&self, error: Error) -> Result<()> {
        let trouble = Some(error.to_string());
        if self.standing.update(|it| std::mem::replace(&mut it.trouble, trouble.clone())) != trouble
        {
            tracing::warn!(%error, "the archive is held up");
        }
        if matches!(
            error,
            Error::OtherDatabase
                | Error::Occupied(_)
                | Error::Refused(_)
                | Error::UnknownFormat { .. }
        ) {
            return Err(error);
        }
        self.job.runtime.sleep(self.job.settings.archive_period).await;
        Ok(())
    }

    /// Returns the segment after which to go on.
    async fn subscribe(&self, may_go_back: bool) -> Result<(Link, Shelf)> {
        let store = &*self.job.store;
        self.job.earlier_draft().await?;
        let (series, shelf) = (Series::read(store).await?, Shelf::list(store).await?);
        let latest = series.latest().filter(|it| may_go_back && shelf.last_of(it.id).is_none());
        // One that has its place in an earlier stream can lead into no other.
        let latest =
            latest.filter(|it| it.anchor().is_some_and(|(start, _)| start.stream == it.id));
        let cut =
            latest.and_then(|it| it.cut.clone().map(|cut| (it.id, cut.cursors, cut.founding_id)));
        let after = last_link(store, &shelf, shelf.newest().filter(|_| may_go_back)).await?;
        let order = Order::Subscribe { reader: self.name.clone(), start: Start { after, cut } };
        let kept: Link = self.job.ask_stream(Request::Order(order)).await?;
        let own = last_link(store, &shelf, shelf.last_of(kept.stream)).await?;
        let link = own.filter(|own| own.number >= kept.number).unwrap_or(kept);
        let leads_here = |start: &Link| {
            own == Some(link)
                && start.stream == link.stream
                && shelf.chain(*start).0.last().is_some_and(|it| it.last == link.number)
        };
        let starts = series.backups().filter_map(|it| Some(it.anchor()?.0)).filter(leads_here);
        let since = starts.map(|start| start.number).fold(link.number, u64::min);
        self.standing.update(|it| it.since = Some((link.stream, since)));
        Ok((link, shelf))
    }

    async fn follow(&self, mut link: Link, shelf: &Shelf) -> Result<Infallible> {
        let Job { runtime, settings, .. } = &self.job;
        let (mut place, mut saving, mut recent) = (None, Behind::default(), VecDeque::new());
        let mut since = shelf.last_of(link.stream).map_or(Time(0), |volume| volume.since);
        loop {
            let (due, first) = (runtime.now() + settings.archive_period, link.number + 1);
            let read = Request::Read { reader: self.name.clone(), after: link, place };
            let mut delivery: Delivery = self.job.ask_stream(read).await?;
            let mut closed = Time(0);
            for segment in first_period_of(&mut delivery, link)? {
                (link, closed, since) = (segment.link(), segment.closed(), segment.since());
                self.copy_attachments(&segment, shelf).await?;
            }
            let closed = delivery.closed.unwrap_or(closed);
            let volume = Volume { stream: link.stream, first, last: link.number, closed, since };
            if recent.back() != Some(&volume) {
                recent.push_back(volume);
                // Whoever lists the files meanwhile may miss the newest.
                let outdated = (recent.len() > 2)
                    .then(|| recent.pop_front())
                    .flatten()
                    .filter(Volume::is_empty);
                saving
                    .start(runtime, self.clone().save((volume, delivery.segments), link, outdated))
                    .await?;
            }
            place = delivery.place;
            if delivery.closed.is_some() {
                saving.finish().await?;
                runtime.sleep_until(due).await;
            }
        }
    }

    async fn save(
        self,
        (volume, bytes): (Volume, Bytes),
        link: Link,
        outdated: Option<Volume>,
    ) -> Result<()> {
        let (through, has_base) = (volume.closed, self.standing.read(|it| it.has_base));
        let confirm = Request::Order(Order::Confirm { reader: self.name, link, through, has_base });
        if self.job.runtime.planted(Bug("ArchiveConfirmsEarly")) {
            self.job.ask_stream::<()>(confirm.clone()).await?;
        }
        volume.save(&*self.job.store, bytes).await?;
        self.standing.update(|it| (it.through, it.saved, it.trouble) = (through, link, None));
        self.job.ask_stream::<()>(confirm).await?;
        if let Some(volume) = outdated {
            // One that stays goes with the backups of its time.
            drop(self.job.store.remove(volume.name()).await);
        }
        Ok(())
    }

    /// It keeps the slices that an earlier run of the command has put on the `shelf`.
    async fn copy_attachments(&self, segment: &Segment, shelf: &Shelf) -> Result<()> {
        let Job { runtime, store, .. } = &self.job;
        let mut saving = Behind::default();
        for attached @ (_, run) in segment.attached() {
            let (mut next, mut index) = (Some(Vec::new()), 0);
            while let Some(from) = next {
                let name = slice_name(segment.link(), run.id, index);
                index += 1;
                if let Ok(bytes) = shelf.read(&**store, &name).await
                    && let Ok(slice) = Slice::open(&bytes, run.id, &from)
                {
                    next = slice.next;
                    continue;
                }
                let request = Request::Slice {
                    reader: self.name.clone(),
                    attached: attached.clone(),
                    from: from.clone(),
                };
                let (bytes, store) =
                    (self.job.insist(crate::Request::Stream(request)).await?, store.clone());
                let garbled = |flaw| Error::Unavailable(format!("a slice that it sent {flaw}"));
                next = Slice::open(&bytes, run.id, &from).map_err(garbled)?.next;
                runtime.probe("archive: a slice was copied");
                saving.start(runtime, async move { Ok(store.put(name, bytes).await?) }).await?;
            }
        }
        saving.finish().await
    }

    /// Not if `base` is of a history that has been given up. Once the archive shows that it is not, it is `proven`.
    async fn may_lead_on_from(&self, base: &Manifest, proven: &mut Option<u64>) -> Result<bool> {
        let (store, (_, proof)) = (&*self.job.store, base.anchor().unwrap_or_default());
        if proof.number == 0 {
            return Ok(true);
        } else if let Some(link) = Shelf::list(store).await?.link_at(store, proof).await? {
            *proven = (link == proof).then_some(base.id);
            return Ok(link == proof);
        }
        let tip: Option<Link> = self.job.ask_stream(Request::Order(Order::Mark)).await?;
        Ok(tip.is_some_and(|tip| tip.number > proof.number))
    }

    async fn keep_a_base<F: Future<Output = Result<Manifest>>>(
        &self,
        back_up: impl Fn() -> F,
    ) -> Result<Infallible> {
        let (Job { runtime, store, settings, .. }, mut periods) = (&self.job, 1);
        let mut proven = None;
        loop {
            let since @ (stream, number) = self.standing.wait_for(|it| it.since).await;
            let is_base = |it: &Manifest| {
                it.anchor()
                    .is_some_and(|(start, _)| start.stream == stream && start.number >= number)
            };
            let provide = async {
                let series = Series::read(&**store).await?;
                let base = series.backups().rfind(|it| is_base(it));
                if let Some(base) = base
                    && (proven == Some(base.id) || self.may_lead_on_from(base, &mut proven).await?)
                {
                    return Ok(true);
                }
                self.standing.update(|it| it.has_base = false);
                tracing::info!("a backup is being taken, for the archive to build on");
                back_up().await.map(|taken| is_base(&taken))
            };
            periods = PERIODS_PER_LOOK.min(2 * periods);
            match provide.await {
                Ok(has_base) => {
                    self.standing.update(|it| it.has_base = has_base && it.since == Some(since))
                }
                Err(error @ Error::OtherDatabase) => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "the archive's backup has failed, and will be tried again")
                }
            }
            let has_moved = self.standing.wait_until(|it| it.since != Some(since));
            if runtime.timeout(periods * settings.archive_period, has_moved).await.is_ok() {
                self.standing.update(|it| it.has_base = false);
                periods = 1;
            }
        }
    }
}

/// Cuts a `delivery` short where another period begins, and returns the segments that are left.
fn first_period_of(delivery: &mut Delivery, mut link: Link) -> Result<Vec<Segment>> {
    let garbled = |flaw| Error::Unavailable(format!("a segment that it sent {flaw}"));
    let (mut rest, mut segments) = (delivery.segments.clone(), Vec::<Segment>::new());
    while !rest.is_empty() {
        let start = delivery.segments.len() - rest.len();
        let segment = Segment::take(&mut rest).map_err(garbled)?;
        link = segment.link_after(link).map_err(garbled)?;
        if segments.first().is_some_and(|first| first.since() != segment.since()) {
            delivery.segments.truncate(start);
            (delivery.place, delivery.closed) = (None, None);
            break;
        }
        segments.push(segment);
    }
    Ok(segments)
}

/// That of the last segment in `volume`, unless it is damaged.
async fn last_link(
    store: &dyn Store,
    shelf: &Shelf,
    volume: Option<Volume>,
) -> Result<Option<Link>> {
    let Some(volume) = volume else { return Ok(None) };
    match shelf.segments(store, volume).await {
        Err(Error::Damaged(why)) => {
            tracing::error!(why, "the end of the archive is damaged");
            Ok(None)
        }
        segments => Ok(segments?.last().map(Segment::link)),
    }
}
