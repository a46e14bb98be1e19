//! Taking the disks of an earlier release to the oldest level that this one serves, while no instance runs.
//! Only the finalization of a serving cluster goes further, since its checks may have to wait for the operator.

use bytes::Bytes;
use conclave_runtime::Runtime;
use conclave_types::{Epoch, Level};

use crate::format::PATIENCE;
use crate::record::{FORMATTER, Record};
use crate::{Config, Error, Event, Membership, NodeState, ProposeError, Timeline, View, observe};

/// Makes the caller the only member of a stopped cluster of [`Level::LEGACY`], as node [`FORMATTER`].
/// To the old program its epochs are one more cold start, until [`Membership::finish_upgrade`].
///
/// From [`Level::V0_2`] on there is nothing to convert, so the epoch that admits the caller raises the level.
pub async fn join_to_upgrade(runtime: &Runtime, config: &Config) -> Result<Membership, Error> {
    let deadline = runtime.now() + PATIENCE;
    let level = loop {
        match check_stopped_and_whole(runtime, config).await {
            Err(Error::DiskUnreachable { .. }) if runtime.now() < deadline => {
                runtime.sleep(config.settings.beat_period).await;
            }
            outcome => break outcome?,
        }
    };
    let joining = Membership::obtain(runtime, config, FORMATTER, None);
    let membership = runtime.timeout(PATIENCE, joining).await.map_err(|_| Error::NotAdmitted)??;
    let view = membership.view();
    if level != Level::LEGACY && view.level >= Level::OLDEST {
        return Ok(membership);
    }
    // The ballot may have carried an earlier attempt's last step, which no disk had shown.
    if view.level != Level::LEGACY {
        return Err(Error::NothingToUpgrade);
    }
    if let Some(other) = view.members.iter().find(|it| it.node != FORMATTER) {
        return Err(Error::StillRunning(other.node));
    }
    // Only this epoch has judged what the disks kept through their restart.
    view.disks_away().next().map_or(Ok(()), |disk| Err(Error::DiskBehind(disk)))?;
    Ok(membership)
}

/// Returns the level that the disks have.
async fn check_stopped_and_whole(runtime: &Runtime, config: &Config) -> Result<Level, Error> {
    let seen = observe(runtime, config).await?;
    // Without a conversion, a disk that was away already can as well catch up afterwards.
    let is_needed = |view: &View, disk| {
        view.disks.get(&disk).is_some_and(|it| it.in_group() || view.level == Level::LEGACY)
    };
    for (disk, header) in seen.disks {
        if seen.view.as_ref().is_none_or(|view| is_needed(view, disk)) {
            let header = header.map_err(|source| Error::DiskUnreachable { disk, source })?;
            // An epoch would record that, and the right device would then have to catch up.
            if seen.formatted && header.epoch.is_none() {
                return Err(Error::DiskBehind(disk));
            }
        }
    }
    let view = seen.view.filter(|view| seen.formatted && view.level < Level::OLDEST);
    let view = view.ok_or(Error::NothingToUpgrade)?;
    if let Some(disk) = view.disks_away().next().filter(|_| view.level == Level::LEGACY) {
        return Err(Error::DiskBehind(disk));
    }
    let running = seen.nodes.iter().find(|(_, status)| status.state == NodeState::Member);
    running.map_or(Ok(view.level), |(&node, _)| Err(Error::StillRunning(node)))
}

impl Record {
    pub(crate) fn raise_to_oldest_level(&mut self) {
        let before = std::mem::replace(&mut self.view.level, Level::OLDEST);
        // An unfinished format may yet be started over for another database.
        if self.formatted {
            self.note(Event::LevelRaised(before));
        }
        self.note(Event::LevelRaised(Level::OLDEST));
    }
}

impl Membership {
    /// Ends what [`join_to_upgrade`] began. One epoch brings [`Level::OLDEST`], and `storage_root`.
    pub async fn finish_upgrade(&self, storage_root: Bytes) -> Result<(), ProposeError> {
        let finish = move |draft: &mut Record, evidence: &_| {
            if draft.view.level != Level::LEGACY {
                return Ok(());
            }
            // It would lack what the upgrade has written, and nothing would say which blocks those are.
            if let Some(disk) = draft.view.disks_away().next() {
                return Err(crate::Refusal::DiskChanged(disk));
            }
            draft.raise_to_oldest_level();
            draft.view.timeline = Timeline::first(&draft.view);
            // Each has all that the upgrade has written, in whichever epoch.
            draft.view.found_vote_slots_as_of(Epoch(0));
            let (expected, new) = (draft.view.storage_root.clone(), storage_root.clone());
            crate::Change::SetStorageRoot { expected, new }.apply(draft, evidence)
        };
        self.agent().amend(finish).await?;
        self.agent().end("the disks are upgraded");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use conclave_simulator::{Probe, World, simulate};
    use conclave_types::NodeId;

    use super::*;
    use crate::format::{blank_disks, survey_every_disk};
    use crate::testing::{Shape, install_checkers};

    const ROOT: Bytes = Bytes::from_static(b"new");

    async fn legacy_disks(world: &World) -> Config {
        install_checkers(world);
        let (shape, runtime) = (Shape::new(1, 3), world.runtime());
        (1..=3).for_each(|disk| shape.start_disk(world, disk));
        let config = shape.config();
        let surveys = survey_every_disk(&runtime, &config).await.unwrap();
        let mut genesis = Record::genesis(blank_disks(&config, &surveys));
        genesis.view.level = Level::LEGACY;
        let formatter = Membership::obtain(&runtime, &config, FORMATTER, Some(genesis)).await;
        formatter.unwrap().finish_format().await.unwrap();
        config
    }

    #[test]
    fn an_upgrade_that_dies_at_any_step_of_its_last_epoch_is_finished_by_the_next() {
        simulate(0..24, |world| async move {
            let config = legacy_disks(&world).await;
            let node = world.process("node1").boot();
            let join = || crate::join(&node, &config, NodeId(1));
            assert!(matches!(join().await, Err(Error::NeedsUpgrade(Level::LEGACY))));

            let upgrader = world.process("upgrader");
            let first = join_to_upgrade(&upgrader.boot(), &config).await.unwrap();
            assert_eq!(first.view().level, Level::LEGACY);
            let steps = ["cluster: step prepared", "cluster: step decided", "cluster: step fenced"];
            let (step, victim) = (steps[world.seed() as usize % 3], upgrader.clone());
            world.observe(move |_, Probe(name)| {
                if *name == step && victim.is_alive() {
                    victim.kill();
                }
            });
            _ = node.timeout(Duration::from_secs(1), first.finish_upgrade(ROOT)).await;
            assert!(!upgrader.is_alive());

            match join_to_upgrade(&world.process("again").boot(), &config).await {
                Ok(second) => second.finish_upgrade(ROOT).await.unwrap(),
                Err(error) => assert!(matches!(error, Error::NothingToUpgrade), "{error}"),
            }
            let view = world.within(PATIENCE, join()).await.unwrap().view();
            assert!(view.level == Level::OLDEST && view.storage_root == ROOT);
            assert!(
                view.vote_slots().iter().all(|vote_slot| vote_slot.online) && view.timeline.id != 0
            );
        });
    }

    #[test]
    fn a_record_remembers_its_upgrade_after_any_number_of_epochs() {
        let hindsight = crate::fixture::hindsight(Default::default());
        let mut record = crate::fixture::first_record(1, 3, &[]).successor(&hindsight);
        (record.view.level, record.formatted) = (Level::V0_3, true);
        record.raise_to_oldest_level();
        for _ in 0..3 * crate::history::HISTORY_LENGTH {
            record = Record::decode(&record.successor(&hindsight).encode()).unwrap();
            record.note(Event::LevelRaised(Level::CURRENT));
        }
        let levels = record.history.iter().filter_map(|it| it.upgraded_from());
        assert_eq!(Vec::from_iter(levels), [Level::V0_3]);
        assert_eq!(record.history.len(), crate::history::HISTORY_LENGTH);
        assert_eq!(record.history.last().unwrap().epoch, record.epoch());
    }
}
