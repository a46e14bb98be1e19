//! Probing the paths that the knowledge wants tried.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_disk::DataProbe;
use conclave_runtime::{Bug, Task};
use conclave_transport::{Purpose, Redialer};
use conclave_types::{DiskId, Level};

use super::Agent;
use crate::knowledge::{BURST_TIME_MAX, FarEnd};
use crate::record::Token;

const BURST_PATIENCE: Duration = Duration::from_secs(10);
const BURST_PAUSE: Duration = Duration::from_secs(1);

/// The task of each trial that is under way.
pub(super) type Trials = BTreeMap<FarEnd, Task<()>>;

impl Agent {
    pub(super) fn keep_trials(self: &Arc<Self>, trials: &mut Trials) {
        let (wanted, outlives, lingers) = self.know(|it| {
            (it.review_trials(), it.tries_a_dead_disk(), it.has_a_trial_in_a_past_queue())
        });
        if outlives {
            self.runtime.probe("cluster: a trial outlives its disk");
        }
        if lingers {
            self.runtime.probe("cluster: a trial lingers in a queue that has ended");
        }
        trials.retain(|end, _| wanted.contains(end));
        for end in wanted {
            trials.entry(end).or_insert_with(|| match end {
                FarEnd::Disk(disk) => self.runtime.spawn_owned(self.clone().try_data_path(disk)),
                FarEnd::FailedDisk(disk) => self.runtime.spawn_owned(self.clone().try_speed(disk)),
                FarEnd::Peer(token) => self.runtime.spawn_owned(self.clone().try_mesh(token)),
            });
        }
    }

    fn probe_for(&self, disk: DiskId) -> Option<DataProbe> {
        let record = self.record.get().filter(|it| it.view.disks.contains_key(&disk))?;
        let (credentials, endpoint) =
            (&self.config.credentials, self.endpoint(disk, Some(&record.view)));
        Some(DataProbe::new(&self.runtime, credentials, &endpoint, &self.settings().disk))
    }

    async fn try_data_path(self: Arc<Self>, disk: DiskId) {
        let Some(mut probe) = self.probe_for(disk) else { return };
        loop {
            match self.know(|knowledge| knowledge.may_choke(disk)) {
                true => self.run_probe(FarEnd::Disk(disk), probe.sound_briefly()).await,
                false => self.run_probe(FarEnd::Disk(disk), probe.sound()).await,
            }
        }
    }

    async fn try_speed(self: Arc<Self>, disk: DiskId) {
        let (Some(mut probe), began) = (self.probe_for(disk), self.runtime.now()) else { return };
        loop {
            let mut took = probe.time_a_burst(BURST_PATIENCE).await.unwrap_or(BURST_PATIENCE);
            let may_write = self.record.get().is_some_and(|it| it.view.level >= Level::V0_7);
            if took <= BURST_TIME_MAX && may_write && !self.runtime.planted(Bug("TrialsOnlyRead")) {
                took = probe.time_writes(BURST_TIME_MAX).await.unwrap_or(BURST_PATIENCE);
            }
            self.know(|knowledge| knowledge.burst_answered(disk, took));
            let pause = match took <= BURST_TIME_MAX {
                true => BURST_PAUSE,
                false => ((self.runtime.now() - began) / 16).clamp(BURST_PAUSE, BURST_PATIENCE),
            };
            // The members take turns by chance, since they share the disk's link.
            self.runtime.sleep(pause.mul_f64(self.runtime.random_in(5..15) as f64 / 10.0)).await;
        }
    }

    async fn try_mesh(self: Arc<Self>, token: Token) {
        let Some(address) = self.know(|knowledge| knowledge.mesh_address(token)) else { return };
        let mut redialer =
            Redialer::new(&self.runtime, &self.config.credentials, &address, Purpose::Mesh);
        loop {
            self.run_probe(FarEnd::Peer(token), conclave_mesh::probe(&self.runtime, &mut redialer))
                .await;
        }
    }

    /// Returns when the next is due.
    async fn run_probe<E>(&self, end: FarEnd, probe: impl Future<Output = Result<(), E>>) {
        self.know(|knowledge| knowledge.probe_sent(end));
        let (mut pause, began) = (self.settings().beat_period, self.runtime.now());
        if probe.await.is_ok() {
            self.know(|knowledge| knowledge.probe_answered(end));
            pause = pause
                .max((self.settings().suspicion / 2).saturating_sub(self.runtime.now() - began));
        }
        self.runtime.sleep(pause).await;
    }
}
