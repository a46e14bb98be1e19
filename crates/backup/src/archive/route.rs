//! Choosing the backup and the volumes that lead to a moment.

use std::sync::Arc;

use conclave_stream::{Cursors, Link, Segment, Time};
use conclave_types::Level;

use super::files::{Shelf, Volume};
use super::moments::{Moments, Span, spans_of};
use crate::{Error, Manifest, Result, Series, Store};

/// How often a route is planned anew because an archiver may have replaced its last volume meanwhile.
const PLANS_MAX: usize = 4;

/// The moment that is to be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    At(Time),
    /// The last that the archive has.
    Latest,
}

impl std::str::FromStr for Goal {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "latest" { Ok(Self::Latest) } else { text.parse().map(Self::At) }
    }
}

/// The way from a backup to a later moment.
pub struct Route {
    /// The backup's number.
    pub base: u64,
    /// It has all commits up to this time.
    pub time: Time,
    /// It has none after this one.
    pub(super) limit: Time,
    /// Names the period of that time. Those before it are taken whole.
    pub(super) since: Time,
    /// The backup has the commits before these.
    pub(super) cursors: Cursors,
    /// See [`Manifest::anchor`].
    pub(crate) anchor: (Link, Link),
    /// None of them is empty.
    pub(super) volumes: Vec<Volume>,
    /// The volume whose name says that the archive reaches so far, unless it is among those, and so will be read.
    witness: Option<Volume>,
    pub(super) shelf: Arc<Shelf>,
}

/// How far the archive leads from one backup.
struct Reach<'a> {
    base: &'a Manifest,
    volumes: Vec<Volume>,
    /// The volumes from this one on show that the stream is of the backup's history.
    first_proven: usize,
    spans: Vec<Span>,
    time: Time,
    /// The same, without heeding a clock that most disagree with.
    agreed_time: Time,
    /// The stream and the first missing segment, if more lies beyond.
    gap: Option<(u64, u64)>,
}

impl<'a> Reach<'a> {
    fn of(base: &'a Manifest, series: &Series, shelf: &Shelf) -> Self {
        let (after, through) = base.anchor().unwrap_or_default();
        let (volumes, gap) = base.anchor().map(|_| shelf.chain(after)).unwrap_or_default();
        let first_proven = volumes.partition_point(|volume| volume.last < through.number);
        let is_in_another_stream = |later: &&Manifest| {
            let (Link { stream, .. }, _) = later.anchor().unwrap_or_default();
            let has_stream = stream != later.id || shelf.last_of(stream).is_some();
            later.number > base.number && stream != after.stream && has_stream
        };
        let restarts = series.backups().filter(is_in_another_stream).map(|it| it.instant.into());
        let (instant, proven) = (base.instant.into(), &volumes[first_proven..]);
        let spans = spans_of((base.number, instant), proven, &Vec::from_iter(restarts));
        let end = spans.last().map_or(instant, |span| *span.times.end());
        let lasts = [proven.last(), proven.iter().rfind(|volume| volume.since != Time::NEVER)];
        let [time, agreed_time] = lasts
            .map(|last| last.filter(|it| it.closed > Time(0)).map_or(end, |it| it.closed.min(end)));
        Self {
            base,
            volumes,
            first_proven,
            spans,
            time,
            agreed_time,
            gap: gap.map(|it| (after.stream, it)),
        }
    }

    fn leads_on(&self) -> bool {
        self.first_proven < self.volumes.len()
    }

    /// Whichever leads furthest. That is the latest backup, unless the archive has passed it and does not lead on from it.
    async fn furthest(mut all: Vec<Self>, store: &dyn Store, shelf: &Shelf) -> Result<Self> {
        let latest = all.pop().expect("there is one");
        let Some(earlier) = all.into_iter().rfind(|it| it.leads_on() && !latest.leads_on()) else {
            return Ok(latest);
        };
        let last = earlier.volumes.iter().rfind(|volume| !volume.is_empty()).copied();
        let has_passed = latest.is_passed_by(last, store, shelf).await?;
        Ok(if has_passed.unwrap_or(earlier.time > latest.time) { earlier } else { latest })
    }

    /// Whether the stream has gone beyond the backup by the end of `volume`, if that can be read. No clock has a say in it.
    async fn is_passed_by(
        &self,
        volume: Option<Volume>,
        store: &dyn Store,
        shelf: &Shelf,
    ) -> Result<Option<bool>> {
        let Some((volume, cut)) = volume.zip(self.base.cut.as_ref()) else { return Ok(None) };
        match shelf.segments(store, volume).await {
            Err(Error::Damaged(_)) => Ok(None),
            segments => Ok(segments?.last().map(|last| {
                last.cursors().cover_all_of(&cut.cursors)
                    && !cut.cursors.cover_all_of(last.cursors())
            })),
        }
    }

    /// Fails unless it has all of its stream that was ever archived.
    fn require_whole(&self, end: Option<Volume>, is_end_damaged: bool) -> Result<()> {
        let (Link { stream, number, .. }, _) = self.base.anchor().unwrap_or_default();
        let reached = self.volumes.last().map_or(number, |volume| volume.last);
        match end {
            _ if self.gap.is_some() => Err(self.shortfall()),
            Some(end) if end.stream == stream && end.last > reached => {
                Err(Error::Gap { stream, segment: reached + 1, reach: self.time })
            }
            None if is_end_damaged || !self.volumes.is_empty() => Err(Error::Endless(self.time)),
            _ => Ok(()),
        }
    }

    /// Whether the archive has gone on after a break, where it cannot follow.
    async fn is_cut_off_from(
        &self,
        end: Volume,
        (series, shelf): (&Series, &Shelf),
        store: &dyn Store,
    ) -> Result<bool> {
        if series.backups().filter_map(Manifest::anchor).any(|(it, _)| it.stream == end.stream) {
            return Ok(false);
        }
        // The end is what was archived last, and so comes after all volumes of other streams.
        let has_passed = self.is_passed_by(shelf.last_of(end.stream), store, shelf);
        Ok(self.leads_on() || has_passed.await?.unwrap_or(end.closed > self.time))
    }

    fn shortfall(&self) -> Error {
        match self.gap {
            Some((stream, segment)) => Error::Gap { stream, segment, reach: self.time },
            None => Error::BeyondArchive { base: self.base.number, reach: self.time },
        }
    }

    /// `goal` is a time and its period, or else the end.
    fn route_to(mut self, goal: Option<(Time, Time)>, shelf: Shelf) -> Route {
        let anchor @ (after, _) = self.base.anchor().unwrap_or_default();
        // Whole segments are as sound a place to end as any time, and no clock has a say in it.
        let (limit, since) = goal.unwrap_or((Time::NEVER, Time(0)));
        let (time, mut count) = (goal.map_or(self.time, |it| it.0), self.volumes.len());
        if goal.is_some() {
            let has_it = |volume: &Volume| volume.since == since && volume.closed >= limit;
            count = self.volumes.iter().rposition(has_it).map_or(0, |last| last + 1);
            while count > self.first_proven + 1 && has_it(&self.volumes[count - 2]) {
                count -= 1;
            }
        }
        self.volumes.truncate(if count > self.first_proven { count } else { 0 });
        let last = self.volumes.last().copied();
        self.volumes.retain(|volume| !volume.is_empty() && volume.last > after.number);
        let cursors = self.base.cut.as_ref().map(|cut| cut.cursors.clone()).unwrap_or_default();
        Route {
            base: self.base.number,
            time,
            limit,
            since,
            cursors,
            anchor,
            witness: last.filter(|it| self.volumes.last() != Some(it)),
            volumes: self.volumes,
            shelf: shelf.into(),
        }
    }
}

impl Route {
    /// It begins at the backup with this `number`, or else at the latest from which the goal can be reached.
    pub async fn plan(store: &dyn Store, number: Option<u64>, goal: Goal) -> Result<Self> {
        let mut plans = 1..PLANS_MAX;
        loop {
            let route = Self::by_names(store, number, goal).await?;
            let Some(witness) = route.witness else { return Ok(route) };
            match witness.authenticate(store).await {
                Err(_) if plans.next().is_some() => {}
                outcome => return outcome.map(|()| route),
            }
        }
    }

    async fn by_names(store: &dyn Store, number: Option<u64>, goal: Goal) -> Result<Self> {
        let end = if goal == Goal::Latest { Volume::at_end(store).await } else { Ok(None) };
        let is_end_damaged = matches!(end, Err(Error::Damaged(_)));
        let end = if is_end_damaged { None } else { end? };
        let (series, shelf) = (Series::read(store).await?, Shelf::list_steadily(store).await?);
        let bases = series.backups().filter(|it| number.is_none_or(|number| it.number == number));
        let reaches = Vec::from_iter(bases.map(|base| Reach::of(base, &series, &shelf)));
        if reaches.is_empty() {
            return Err(Manifest::open_number(store, number).await.err().unwrap_or(Error::Absent));
        }
        let Goal::At(time) = goal else {
            // A damaged backup may have led further.
            Manifest::open_number(store, number).await?;
            let furthest = Reach::furthest(reaches, store, &shelf).await?;
            furthest.require_whole(end, is_end_damaged)?;
            if let Some(end) = end.filter(|_| number.is_none())
                && furthest.is_cut_off_from(end, (&series, &shelf), store).await?
            {
                return Err(Error::Baseless(furthest.time));
            }
            return Ok(furthest.route_to(None, shelf));
        };
        Self::to_moment(time, reaches, shelf)
    }

    fn to_moment(time: Time, mut reaches: Vec<Reach>, shelf: Shelf) -> Result<Self> {
        let last_to_lead_on = reaches.iter().rposition(Reach::leads_on).unwrap_or(0);
        let moments = Moments {
            spans: reaches.iter().flat_map(|reach| reach.spans.clone()).collect(),
            end: reaches[last_to_lead_on..]
                .iter()
                .map(|reach| reach.agreed_time)
                .fold(Time(0), Time::max),
        };
        let instant = |reach: &Reach| Time::from(reach.base.instant);
        if let Some(span) = moments.span_of(time) {
            reaches.retain(|reach| reach.base.number == span.base);
            return Ok(reaches.remove(0).route_to(Some((time, span.since)), shelf));
        } else if let Some(index) = reaches.iter().rposition(|reach| instant(reach) == time) {
            let alone = Reach { volumes: Vec::new(), time, ..reaches.swap_remove(index) };
            return Ok(alone.route_to(None, shelf));
        }
        let nearest = moments.nearest_to(time);
        let is_given = |it: &Reach| it.time == instant(it) || moments.span_of(it.time).is_some();
        let is_shown = moments.spans.iter().any(|span| span.times.contains(&time));
        Err(match reaches.iter().rfind(|reach| instant(reach).min(reach.time) <= time) {
            Some(reach) if reach.time < time && !is_shown && is_given(reach) => reach.shortfall(),
            None if moments.spans.iter().all(|span| time < *span.times.start()) => {
                Error::BeforeBackups(
                    reaches.iter().map(instant).chain(nearest).fold(Time::NEVER, Time::min),
                )
            }
            _ => Error::Undated(nearest),
        })
    }

    /// That of the last segment which may have a commit for it.
    pub(crate) async fn level(&self, store: &dyn Store) -> Result<Option<Level>> {
        let Some(&volume) = self.volumes.last() else { return Ok(None) };
        let segments = self.shelf.segments(store, volume).await?;
        let ends_it = |it: &&Segment| it.since() == self.since && it.closed() >= self.limit;
        Ok(segments.iter().find(ends_it).or(segments.last()).map(Segment::level))
    }

    /// Tells the routes from one backup apart.
    pub(crate) fn id(&self) -> u64 {
        self.limit.0 ^ self.volumes.last().map_or(0, |volume| volume.last.reverse_bits())
    }

    /// Whether the backup alone shows that moment.
    pub fn is_empty(&self) -> bool {
        self.volumes.is_empty()
    }
}
