//! The links between claims and the pages that they wait for or keep. A page's interests belong to its
//! partition's holder; a claim's wave has a lock of its own, taken under that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::age::Age;
use crate::error::Error;
use crate::locks::{Delay, Source};
use crate::page::Mode;
use crate::settings::Settings;

/// A wave's right to pin as many frames as it has pages.
pub(crate) type Pins = Arc<OwnedSemaphorePermit>;

/// A claim's age, and a number that sets it apart from others of that age on this instance.
pub(crate) type Rank = (Age, u64);

/// What a claim shares with its interests.
pub(crate) struct Claimant {
    pub rank: Rank,
    pub source: Source,
    pub wave: Mutex<Wave>,
}

#[derive(Default)]
pub(crate) struct Wave {
    /// Rises when a wave ends, so the interests of earlier waves can tell.
    pub number: u32,
    /// Pages of this wave that are not here.
    pub missing: usize,
    pub is_stalled: bool,
    pub patience: Duration,
    /// How long the claim may keep its pages between waves.
    pub hold: Duration,
    pub pins: Option<Pins>,
    pub failure: Option<Error>,
    pub waker: Option<Waker>,
    /// What kept the last page that it had to wait for.
    pub delay: Delay,
}

impl Wave {
    fn count_arrival(&mut self) {
        self.missing -= 1;
        if self.missing == 0 {
            self.wake();
        }
    }

    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    pub fn end(&mut self) {
        self.number += 1;
        self.missing = 0;
        self.pins = None;
    }
}

/// One claim's interest in one page.
pub(crate) struct Interest {
    pub claimant: Arc<Claimant>,
    pub wave: u32,
}

impl Interest {
    /// Notes that the page has come, or gone. Returns whether the interest goes on.
    fn note(&self, is_here: bool, delay: Option<Delay>) -> bool {
        let mut wave = self.claimant.wave.lock();
        match (wave.number == self.wave, is_here) {
            (false, _) => false,
            (true, true) => {
                wave.delay = delay.unwrap_or(wave.delay);
                wave.count_arrival();
                !wave.is_stalled
            }
            (true, false) if wave.is_stalled => false,
            (true, false) => {
                wave.missing += 1;
                true
            }
        }
    }

    fn is_running(&self) -> bool {
        self.claimant.wave.lock().missing == 0
    }
}

/// The interests that want one page in one mode, oldest first.
#[derive(Default)]
struct Group {
    interests: BTreeMap<Rank, Interest>,
    /// Whether the page is here in that mode.
    is_satisfied: bool,
}

/// The claims that are interested in one page. There can be thousands, so only the page's coming and
/// going may cost a pass over them.
#[derive(Default)]
pub(crate) struct Interests {
    /// By mode.
    groups: [Group; 2],
    /// Those that came before the recall, and have not yet been seen waiting for something else. Later
    /// ones get no turn, or the page might never leave.
    turns: Vec<Rank>,
    /// What kept the page, if it is about to be found to have come.
    pub delay: Delay,
}

impl Interests {
    const MODES: [Mode; 2] = [Mode::Shared, Mode::Exclusive];

    pub fn is_empty(&self) -> bool {
        self.groups.iter().all(|group| group.interests.is_empty())
    }

    fn iter(&self) -> impl Iterator<Item = &Interest> {
        self.groups.iter().flat_map(|group| group.interests.values())
    }

    pub fn insert(&mut self, mode: Mode, interest: Interest) {
        self.remove(interest.claimant.rank, Removal::All);
        let group = &mut self.groups[mode as usize];
        if !group.is_satisfied || interest.note(true, None) {
            group.interests.insert(interest.claimant.rank, interest);
        }
    }

    pub fn remove(&mut self, rank: Rank, removal: Removal) {
        for group in self.groups.iter_mut().filter(|it| removal == Removal::All || it.is_satisfied)
        {
            group.interests.remove(&rank);
        }
    }

    /// Notes what latches may now do with the page.
    pub fn update(&mut self, access: Option<Mode>) {
        let delay = Some(std::mem::take(&mut self.delay));
        for (group, mode) in self.groups.iter_mut().zip(Self::MODES) {
            let is_here = access >= Some(mode);
            if is_here != std::mem::replace(&mut group.is_satisfied, is_here) {
                group.interests.retain(|_, interest| interest.note(is_here, delay));
            }
        }
    }

    /// The strongest lock that is being waited for, and the oldest claim that is waiting.
    pub fn want(&self) -> Option<(Mode, Age)> {
        let waiting = self.groups.iter().zip(Self::MODES).filter(|(group, _)| !group.is_satisfied);
        let oldest =
            waiting.filter_map(|(group, mode)| Some((mode, group.interests.keys().next()?.0)));
        oldest.reduce(|(_, shared_age), (mode, age)| (mode, age.min(shared_age)))
    }

    pub fn source(&self) -> Source {
        self.iter().map(|interest| interest.claimant.source).max().unwrap_or(Source::Disk)
    }

    pub fn grant_turns(&mut self) {
        self.turns = self.iter().map(|interest| interest.claimant.rank).collect();
    }

    /// For how long a recall of this age may be put off, if at all.
    pub fn grace(
        &mut self,
        age: Age,
        stays_readable: bool,
        settings: &Settings,
    ) -> Option<Duration> {
        let losers = self.groups[usize::from(stays_readable)..].iter().filter(|it| it.is_satisfied);
        let oldest = losers.clone().filter_map(|group| group.interests.first_key_value());
        if let Some((_, interest)) = oldest.filter(|(rank, _)| rank.0 < age).min_by_key(|it| it.0) {
            // Longer patience is only for waiting for pages. Between waves the claim may be waiting
            // for anything, even for the one that it holds up.
            let wave = interest.claimant.wave.lock();
            return Some(if wave.missing > 0 { wave.patience } else { wave.hold });
        }
        while let Some(rank) = self.turns.last() {
            if losers
                .clone()
                .any(|group| group.interests.get(rank).is_some_and(Interest::is_running))
            {
                return Some(settings.turn);
            }
            self.turns.pop();
        }
        None
    }

    /// The pins of a wave that is still under way, and so needs the page to stay in the cache.
    pub fn pins(&self) -> Option<Pins> {
        self.iter().find_map(|interest| {
            let wave = interest.claimant.wave.lock();
            wave.pins.clone().filter(|_| wave.number == interest.wave)
        })
    }

    pub fn fail(&mut self, error: &Error) {
        for interest in self.iter() {
            let mut wave = interest.claimant.wave.lock();
            if wave.number == interest.wave {
                wave.failure = Some(error.clone());
                wave.wake();
            }
        }
        *self = Self::default();
    }
}

/// Which of a claim's interests to remove.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Removal {
    All,
    Satisfied,
}
