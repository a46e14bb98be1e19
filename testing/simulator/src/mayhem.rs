//! Faults drawn at random.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;

use crate::{LinkQuality, Process, World};

/// A kind of fault that [`Mayhem`] can bring on a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    CutPower,
    Pause,
    /// Cuts it off from everyone.
    Isolate,
    /// Cuts it off from a random half of the other processes.
    Partition,
    /// Cuts one direction of one of its links.
    CutOneWay,
    /// Delays and loses packets on one of its links.
    SlowLink,
    /// Resets its connections with one other process.
    BreakConnections,
    JumpClocks,
}

impl Fault {
    pub const ALL: &[Fault] = &[
        Self::Kill,
        Self::CutPower,
        Self::Pause,
        Self::Isolate,
        Self::Partition,
        Self::CutOneWay,
        Self::SlowLink,
        Self::BreakConnections,
        Self::JumpClocks,
    ];
}

/// Brings random faults on a group of processes, and undoes each after a while.
#[derive(Clone, Debug)]
pub struct Mayhem {
    /// They must have been [started](Process::start) with a program if they may be killed.
    pub victims: Vec<Process>,
    pub faults: Vec<Fault>,
    /// How many faults may be in force together. Two that strike one victim may end together.
    pub at_once: usize,
    /// The calm before each fault.
    pub calm: Range<Duration>,
    /// How long each fault lasts. Short ones are as likely as long ones, on a logarithmic scale.
    pub length: Range<Duration>,
}

impl Mayhem {
    /// Every kind of fault, two at a time, some too short to be noticed and some far too long.
    pub fn new(victims: &[Process]) -> Self {
        Self {
            victims: victims.to_vec(),
            faults: Fault::ALL.to_vec(),
            at_once: 2,
            calm: Duration::ZERO..Duration::from_secs(2),
            length: Duration::from_millis(10)..Duration::from_secs(8),
        }
    }

    /// Injects faults for `duration`. All have been undone when it returns.
    pub async fn run(&self, world: &World, duration: Duration) {
        let end = world.elapsed() + duration;
        let wait =
            async |time: Duration| world.sleep(time.min(end.saturating_sub(world.elapsed()))).await;
        let one_after_another = async |_| {
            loop {
                wait(world.random_duration(self.calm.clone())).await;
                if world.elapsed() >= end {
                    return;
                }
                let victim = world.choose(&self.victims);
                let harmed_links = inject(world, *world.choose(&self.faults), victim);
                wait(self.draw_length(world)).await;
                harmed_links.iter().for_each(|other| world.repair_link(victim, other));
                victim.revive();
            }
        };
        join_all((0..self.at_once).map(one_after_another)).await;
    }

    fn draw_length(&self, world: &World) -> Duration {
        let shortest = self.length.start.as_nanos().max(1) as u64;
        let doublings = (self.length.end.as_nanos() as u64 / shortest).max(1).ilog2();
        let longest = self.length.end / (1 << world.random_in(0..u64::from(doublings.min(31)) + 1));
        world.random_duration((longest / 2).max(self.length.start)..longest)
    }
}

/// Returns the processes whose links with the victim will need repair.
fn inject(world: &World, fault: Fault, victim: &Process) -> Vec<Process> {
    let mut others = world.processes();
    others.retain(|other| other != victim);
    match fault {
        Fault::Isolate => {}
        Fault::Partition => others.retain(|_| world.chance(0.5)),
        Fault::CutOneWay | Fault::SlowLink | Fault::BreakConnections if !others.is_empty() => {
            others = vec![world.choose(&others).clone()];
        }
        _ => others.clear(),
    }
    match fault {
        Fault::Kill => victim.kill(),
        Fault::CutPower => victim.cut_power(),
        Fault::Pause => victim.pause(),
        Fault::JumpClocks => {
            victim.jump_wall_clock(world.random_in(0..200_000) as i64 - 100_000);
            victim.jump_monotonic_clock(
                world.random_duration(Duration::ZERO..Duration::from_secs(10)),
            );
        }
        _ => others.iter().for_each(|other| harm_link(world, fault, victim, other)),
    }
    others
}

fn harm_link(world: &World, fault: Fault, victim: &Process, other: &Process) {
    let (from, to) = if world.chance(0.5) { (victim, other) } else { (other, victim) };
    match fault {
        Fault::CutOneWay => world.cut_one_way(from, to),
        Fault::SlowLink => {
            let delay =
                Duration::ZERO..world.random_duration(Duration::ZERO..Duration::from_millis(300));
            world.set_link_quality(from, to, LinkQuality { delay, loss: 0.05 });
        }
        Fault::BreakConnections => world.break_connections(from, to),
        _ => world.cut(from, to),
    }
}
