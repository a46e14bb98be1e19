//! What the master of a sequence knows and decides. It does no input or output.

use std::time::Duration;

use conclave_runtime::Instant;
use conclave_transaction::TreeId;

use crate::protocol::{Action, Answer, Request, Setting};
use crate::{Block, Definition, Error, Place, Result, Version};

/// So many values at most are skipped when a master dies.
const HEADROOM_MAX: u64 = 1 << 15;
/// That of [`Definition::of_identifiers`].
const HEADROOM_OF_IDENTIFIERS: u64 = 1 << 22;
/// With this much headroom, the ceiling is raised before it is reached.
const HEADROOM_TO_RAISE_AHEAD: u64 = 32;
/// The headroom doubles if the ceiling is raised again within this time, and shrinks otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
/// The headroom is at most this part of the values that remain, so that a crash does not use them up.
const SHARE_OF_REMAINDER: u64 = 64;

pub(crate) struct Counter {
    pub place: Place,
    /// The stored place is durable, and not before this.
    pub ceiling: Place,
    pub version: Version,
    /// How many values the last raise has allowed beyond those that were asked for.
    headroom: u64,
    raised_at: Option<Instant>,
}

/// What has to be committed before a request can be answered.
#[derive(Debug, PartialEq)]
pub(crate) enum Need {
    /// A ceiling that allows this value.
    Ceiling(i64),
    /// The start of the next cycle, as the ceiling.
    Cycle(Place),
    Setting(Setting),
}

impl Counter {
    pub fn new(ceiling: Place, version: Version) -> Self {
        let (headroom, raised_at) = Default::default();
        Self { place: ceiling, ceiling, version, headroom, raised_at }
    }

    /// Changes nothing unless it answers.
    pub fn answer(&mut self, request: &Request) -> Result<Result<Answer>, Need> {
        match request.action {
            Action::Draw { count } => self.draw(&request.definition, count),
            Action::Look => {
                let seen = Answer::Seen(self.place, self.version);
                self.version = self.version.next();
                Ok(Ok(seen))
            }
            Action::GiveBack(block) => Ok(Ok(self.take_back(block))),
            Action::Set(setting) => Err(Need::Setting(setting)),
            Action::Resume => Ok(Ok(Answer::Done(self.version))),
        }
    }

    fn draw(&mut self, definition: &Definition, count: u64) -> Result<Result<Answer>, Need> {
        let first = match definition.admit(self.place.next(definition)) {
            Some(first) => first,
            None if definition.cycle => return Err(Need::Cycle(definition.start_of_cycle())),
            None => return Ok(Err(Error::Exhausted)),
        };
        let more = if count > 1 { definition.count_after(first).min(count - 1) } else { 0 };
        let last = definition.advance(first, more);
        if !self.ceiling.has_given(definition, last.into()) {
            return Err(Need::Ceiling(last));
        }
        self.place = Place::after(last);
        let (increment, version) = (definition.increment, self.version);
        Ok(Ok(Answer::Drawn(Block { last, left: more + 1, increment, version })))
    }

    fn take_back(&mut self, block: Block) -> Answer {
        if (self.place, self.version) != (Place::after(block.last), block.version) {
            return Answer::Refused;
        }
        if block.left > 0 {
            // The request may come again in the next term, when others have drawn up to the same value.
            (self.place, self.version) = (Place::after(block.last_taken()), self.version.next());
        }
        Answer::Done(self.version)
    }

    /// Goes on from a place that has been committed.
    pub fn move_to(&mut self, place: Place) {
        (self.place, self.ceiling, self.version) = (place, place, self.version.next());
    }

    /// Whether the ceiling of a busy sequence should be raised ahead of need.
    pub fn is_low(&self, definition: &Definition) -> bool {
        let margin = i128::from(self.headroom / 2) * i128::from(definition.increment);
        self.headroom >= HEADROOM_TO_RAISE_AHEAD
            && !self.ceiling.has_given(definition, self.place.next(definition) + margin)
    }

    /// A new ceiling that allows `needed`, and one value for each of the `others` that wait.
    pub fn plan_raise(
        &mut self,
        definition: &Definition,
        (needed, others): (i64, u64),
        now: Instant,
    ) -> Place {
        let is_busy = self.raised_at.replace(now).is_some_and(|at| now - at < BUSY_INTERVAL);
        let wanted = if is_busy { 2 * self.headroom + 1 } else { self.headroom / 2 };
        let most = HEADROOM_MAX.min(definition.count_after(needed) / SHARE_OF_REMAINDER);
        self.headroom = match definition.tree {
            TreeId::ROOT => HEADROOM_OF_IDENTIFIERS,
            _ => wanted.max(others).min(most),
        };
        let last = definition.advance(needed, self.headroom);
        // Draws go on below the old one meanwhile.
        if self.ceiling.has_given(definition, last.into()) {
            self.ceiling
        } else {
            Place::after(last)
        }
    }

    /// Gives up the headroom. Returns the place to store, if there was any.
    pub fn trim(&mut self) -> Option<Place> {
        self.headroom = 0;
        Some(self.place).filter(|&place| std::mem::replace(&mut self.ceiling, place) != place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::place::tests::counting;

    fn below(ceiling: i64) -> Counter {
        Counter { place: Place::after(0), ..Counter::new(Place::after(ceiling), Version(0)) }
    }

    fn draw(counter: &mut Counter, count: u64) -> Block {
        match counter.draw(&counting(1, 1, 100), count) {
            Ok(Ok(Answer::Drawn(block))) => block,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_block_ends_at_the_limit_and_waits_for_the_ceiling() {
        assert_eq!(draw(&mut below(100), 500).left, 100);
        assert_eq!(below(10).draw(&counting(1, 1, 100), 11).unwrap_err(), Need::Ceiling(11));
    }

    #[test]
    fn a_block_goes_back_only_once() {
        let mut counter = below(100);
        let mut block = draw(&mut counter, 10);
        block.take(4);
        assert!(matches!(counter.take_back(block), Answer::Done(_)));
        assert_eq!(draw(&mut counter, 6).last, block.last);
        assert!(matches!(counter.take_back(block), Answer::Refused));
    }

    #[test]
    fn a_raise_with_less_headroom_does_not_lower_the_ceiling() {
        let mut counter = Counter { headroom: 64, ..below(50) };
        let planned = counter.plan_raise(&counting(1, 1, i64::MAX), (1, 0), Instant::default());
        assert_eq!(planned, Place::after(50));
    }
}
