//! The median of clocks that are known only within bounds, or not at all. Each clock is given by its origin (see [`conclave_pages::Day`]).

/// A member whose time is within so many microseconds of its machine's takes that, if most disks may agree with it.
const DRIFT_MAX: u64 = 2000;

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Bounds {
    pub least: u64,
    pub most: u64,
}

/// The origins that a member has without asking any disk.
#[derive(Clone, Copy)]
pub(super) struct Own {
    /// That of the time by which it has gone.
    pub so_far: u64,
    pub machine: u64,
}

impl Bounds {
    /// Where the median of so many `clocks` lies, of which only some are `known`. If most clocks are right, the true time lies there too.
    pub fn of_median(known: &[Self], clocks: usize) -> Self {
        let majority = clocks / 2 + 1;
        let Some(outvoted) = known.len().checked_sub(majority) else {
            return Self { least: 0, most: u64::MAX };
        };
        let sorted = |end: fn(&Self) -> u64| {
            let mut ends = Vec::from_iter(known.iter().map(end));
            ends.sort_unstable();
            ends
        };
        Self { least: sorted(|it| it.least)[outvoted], most: sorted(|it| it.most)[majority - 1] }
    }

    pub fn nearest_to(self, origin: u64) -> u64 {
        origin.clamp(self.least, self.most)
    }

    pub fn width(self) -> u64 {
        self.most - self.least
    }
}

/// The origin to go by, given the `answers` of some of the `voters`.
pub(super) fn choose(answers: &[Bounds], voters: usize, Own { so_far, machine }: Own) -> u64 {
    let nearest = Bounds::of_median(answers, voters).nearest_to(so_far);
    // Where the clocks are in step, SQL is to show just what the machine does, and no error of measuring.
    let agreeing = answers.iter().filter(|it| it.nearest_to(machine) == machine).count();
    let may_move = nearest != so_far || so_far.abs_diff(machine) < DRIFT_MAX;
    if may_move && 2 * agreeing > voters { machine } else { nearest }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT: u64 = 100_000_000;
    const ERRORS: [i64; 6] = [-30_000_000, -800_000, -1500, 1500, 800_000, 30_000_000];

    fn answer(origin: u64) -> Bounds {
        Bounds { least: origin - 100, most: origin + 100 }
    }

    /// The first voter and the member share the wrong clock.
    fn choice(voters: usize, answering: u32, wrong: u64, so_far: u64) -> u64 {
        let origin = |voter| if voter == 0 { wrong } else { RIGHT };
        let answers = (0..voters).filter(|voter| answering >> voter & 1 == 1).map(origin);
        choose(&Vec::from_iter(answers.map(answer)), voters, Own { so_far, machine: wrong })
    }

    #[test]
    fn one_wrong_clock_moves_no_right_time_whichever_disks_answer() {
        for (voters, wrong) in [3, 5].into_iter().flat_map(|it| ERRORS.map(|error| (it, error))) {
            for answering in 0..1 << voters {
                let wrong = RIGHT.saturating_add_signed(wrong);
                assert_eq!(choice(voters, answering, wrong, RIGHT), RIGHT);
            }
        }
    }

    #[test]
    fn most_disks_put_a_wrong_time_right() {
        for wrong in ERRORS.map(|error| RIGHT.saturating_add_signed(error)) {
            for (voters, answering) in [(3, 0b111), (3, 0b110), (5, 0b11111), (5, 0b10111)] {
                assert_eq!(choice(voters, answering, wrong, wrong).abs_diff(RIGHT), 100);
            }
        }
    }

    #[test]
    fn a_machine_that_steps_with_the_disks_is_followed_exactly() {
        let own = Own { so_far: RIGHT / 2, machine: RIGHT + 7 };
        assert_eq!(choose(&[answer(RIGHT); 2], 3, own), RIGHT + 7);
    }
}
