//! Choosing the backup and the volumes that lead to a moment.

use std::sync::Arc;

use conclave_stream::{Cursors, Link, Time};

use super::files::{Shelf, Volume};
use crate::{Error, Manifest, Result, Series, Store};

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
    /// The backup has the commits before these.
    pub(super) cursors: Cursors,
    /// See [`Manifest::anchor`].
    pub(crate) anchor: (Link, Link),
    /// None of them is empty.
    pub(super) volumes: Vec<Volume>,
    pub(super) shelf: Arc<Shelf>,
}

/// How far the archive leads from one backup.
struct Reach<'a> {
    base: &'a Manifest,
    volumes: Vec<Volume>,
    time: Time,
    /// The stream and the first missing segment, if more lies beyond.
    gap: Option<(u64, u64)>,
}

impl<'a> Reach<'a> {
    fn of(base: &'a Manifest, shelf: &Shelf) -> Self {
        let mut reach = Self { base, volumes: Vec::new(), time: base.instant.into(), gap: None };
        if let Some((after, through)) = base.anchor() {
            let (volumes, gap) = shelf.chain(after);
            let proven = volumes.iter().filter(|volume| volume.last >= through.number);
            reach.time = proven.map(|volume| volume.closed).fold(reach.time, Time::max);
            (reach.volumes, reach.gap) = (volumes, gap.map(|number| (after.stream, number)));
        }
        reach
    }

    /// Whichever leads further. A later backup does, unless the archive does not lead on from it.
    fn or_later(self, later: Self) -> Self {
        let (_, through) = later.base.anchor().unwrap_or_default();
        let leads_on = later.volumes.iter().any(|volume| volume.last >= through.number);
        if !leads_on && self.time > later.time { self } else { later }
    }

    /// Fails unless it has all of its stream that was ever archived.
    fn require_whole(&self, end: Option<Volume>) -> Result<()> {
        let (Link { stream, number, .. }, _) = self.base.anchor().unwrap_or_default();
        let reached = self.volumes.last().map_or(number, |volume| volume.last);
        match end {
            _ if self.gap.is_some() => Err(self.shortfall()),
            Some(end) if end.stream == stream && end.last > reached => {
                Err(Error::Gap { stream, segment: reached + 1, reach: self.time })
            }
            None if !self.volumes.is_empty() => Err(Error::Endless(self.time)),
            _ => Ok(()),
        }
    }

    /// Whether the archive has gone on after a break, where it cannot follow.
    fn is_cut_off_from(&self, end: Volume) -> bool {
        let (after, _) = self.base.anchor().unwrap_or_default();
        end.stream != after.stream && end.closed > self.time
    }

    fn shortfall(&self) -> Error {
        match self.gap {
            Some((stream, segment)) => Error::Gap { stream, segment, reach: self.time },
            None => Error::BeyondArchive { base: self.base.number, reach: self.time },
        }
    }

    fn route_to(mut self, goal: Goal, shelf: Shelf) -> Route {
        let anchor @ (after, through) = self.base.anchor().unwrap_or_default();
        // Whole segments are as sound a place to end as any time, and no clock has a say in it.
        let (time, limit) = match goal {
            Goal::At(time) => (time, time),
            Goal::Latest => (self.time, Time(u64::MAX)),
        };
        let is_proven = |volume: &Volume| volume.last >= through.number;
        let last = self.volumes.iter().position(|it| is_proven(it) && it.closed >= limit);
        let last = last.or(self.volumes.iter().rposition(is_proven));
        self.volumes.truncate(last.map_or(0, |last| last + 1));
        self.volumes.retain(|volume| !volume.is_empty() && volume.last > after.number);
        let cursors = self.base.cut.as_ref().map(|cut| cut.cursors.clone()).unwrap_or_default();
        Route {
            base: self.base.number,
            time,
            limit,
            cursors,
            anchor,
            volumes: self.volumes,
            shelf: shelf.into(),
        }
    }
}

impl Route {
    /// It begins at the backup with this `number`, or else at the latest from which the goal can be reached.
    pub async fn plan(store: &dyn Store, number: Option<u64>, goal: Goal) -> Result<Self> {
        let end = if goal == Goal::Latest { Volume::at_end(store).await } else { Ok(None) };
        let end = match end {
            Err(Error::Damaged(_)) => None,
            end => end?,
        };
        let (series, shelf) = (Series::read(store).await?, Shelf::list_steadily(store).await?);
        let bases = series.backups().filter(|it| number.is_none_or(|number| it.number == number));
        let mut reaches = Vec::from_iter(bases.map(|base| Reach::of(base, &shelf)));
        let Some(first) = reaches.first() else {
            return Err(Manifest::open_number(store, number).await.err().unwrap_or(Error::Absent));
        };
        let earliest = Error::BeforeBackups(first.base.instant.into());
        let Goal::At(time) = goal else {
            // A damaged backup may have led further.
            Manifest::open_number(store, number).await?;
            let furthest = reaches.into_iter().reduce(Reach::or_later).expect("there is one");
            furthest.require_whole(end)?;
            return match number.is_none() && end.is_some_and(|end| furthest.is_cut_off_from(end)) {
                true => Err(Error::Baseless(furthest.time)),
                false => Ok(furthest.route_to(goal, shelf)),
            };
        };
        reaches.retain(|reach| Time::from(reach.base.instant) <= time);
        match reaches.iter().rposition(|reach| reach.time >= time) {
            Some(index) => Ok(reaches.swap_remove(index).route_to(goal, shelf)),
            None => Err(reaches.last().map_or(earliest, Reach::shortfall)),
        }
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
