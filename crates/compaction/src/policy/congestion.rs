//! Moving merges out of the spells in which the disks are slow.
//!
//! Logs and checkpoints cannot wait, and merges can. Whatever fills a device's queue, be it a checkpoint or a bad spell of its
//! own, shows in how long the writes of runs take. That is compared with what they usually take, so nothing has to be known of the device,
//! and one that is always slow holds nothing back. Merges make up for it in between.

use std::time::Duration;

const RECENT: Duration = Duration::from_millis(400);
/// It spans several checkpoints.
const USUAL: Duration = Duration::from_secs(90);

const SHARE_MIN: f64 = 0.25;
const SHARE_MAX: f64 = 1.5;

/// Means of the logarithm of a write's time, so that one stall counts for little. They age only while this member writes.
#[derive(Default)]
pub(super) struct Congestion {
    recent: f64,
    usual: f64,
    measured_for: Duration,
}

impl Congestion {
    /// The part of their pace at which merges are to go. To be called once for each `tick`.
    pub fn share(&mut self, write_time: Option<Duration>, tick: Duration) -> f64 {
        if let Some(time) = write_time {
            self.measured_for += tick;
            let logarithm = time.as_secs_f64().max(1e-6).ln();
            for (mean, memory) in [(&mut self.recent, RECENT), (&mut self.usual, USUAL)] {
                let weight = tick.div_duration_f64(memory.min(self.measured_for)).min(1.0);
                *mean += (logarithm - *mean) * weight;
            }
        }
        (self.usual - self.recent).exp().powi(2).clamp(SHARE_MIN, SHARE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// The mean share in a spell of so many ticks, in which a write takes so many milliseconds.
    fn spell(congestion: &mut Congestion, ticks: u32, millis: u64) -> f64 {
        let shares =
            (0..ticks).map(|_| congestion.share(Some(Duration::from_millis(millis)), TICK));
        shares.sum::<f64>() / f64::from(ticks)
    }

    #[test]
    fn merges_move_out_of_slow_spells_and_lose_no_time() {
        let mut congestion = Congestion::default();
        let cycles =
            [(); 8].map(|()| [spell(&mut congestion, 220, 1), spell(&mut congestion, 130, 4)]);
        for [quick, slow] in &cycles[1..] {
            assert!(*slow < 0.35 && quick * 220.0 + slow * 130.0 > 350.0, "{cycles:?}");
        }
    }

    #[test]
    fn a_device_that_is_always_slow_holds_nothing_back() {
        let mut congestion = Congestion::default();
        assert_eq!([congestion.share(None, TICK), spell(&mut congestion, 100, 50)], [1.0; 2]);
        spell(&mut congestion, 4000, 500);
        assert!(spell(&mut congestion, 100, 500) > 0.95);
    }
}
