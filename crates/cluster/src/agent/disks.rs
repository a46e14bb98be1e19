//! Heartbeats to the vote disks, and polls of the others.

use std::sync::Arc;

use conclave_disk::{ControlClient, Endpoint, Error, Header};
use conclave_runtime::Task;
use conclave_types::{DiskId, codec};

use super::Agent;
use crate::knowledge::Exchange;
use crate::observe::{newest_record, survey_remembered};
use crate::report::Report;
use crate::{Settings, View};

pub(super) struct DiskLink {
    endpoint: Endpoint,
    client: ControlClient,
    /// Made when it is first needed.
    detour: Option<ControlClient>,
    _watcher: Task<()>,
}

impl Agent {
    /// Keeps one link to each disk of the newest record, or of the configuration until there is one.
    pub(super) async fn keep_disk_links(self: Arc<Self>) {
        let mut record = self.record.get();
        loop {
            let disks: Vec<DiskId> = match &record {
                Some(record) => record.view.disks.keys().copied().collect(),
                None => self.config.disks.keys().copied().collect(),
            };
            let view = record.as_ref().map(|record| &record.view);
            self.disks.lock().retain(|&disk, link| {
                disks.contains(&disk) && link.endpoint == self.endpoint(disk, view)
            });
            for disk in disks {
                self.disk_client(disk, view);
            }
            record = Some(self.record_other_than(record.map(|record| record.epoch())).await);
        }
    }

    /// Until this node is in, looks for newer records on the disks that it remembers. The configured
    /// disks get the first word.
    pub(super) async fn ask_remembered_disks(self: Arc<Self>) {
        loop {
            self.runtime.sleep(self.settings().suspicion).await;
            if self.settled.get().is_some() {
                return;
            }
            let known = self.record.get();
            let surveys = survey_remembered(&self.runtime, &self.config, known.as_deref()).await;
            let Ok(Some(record)) = newest_record(&surveys) else { continue };
            self.know(|knowledge| {
                if knowledge.record.as_ref().is_none_or(|known| known.is_related_to(&record)) {
                    knowledge.learn(record);
                }
            });
        }
    }

    /// The service's own connection to a disk of `view` or of the configuration. If heartbeats are
    /// late and blocks are not, it goes the way of those: checkpoints and evictions wait for it.
    pub(super) fn disk_client(
        self: &Arc<Self>,
        disk: DiskId,
        view: Option<&View>,
    ) -> ControlClient {
        let mut links = self.disks.lock();
        let link = links.entry(disk).or_insert_with(|| {
            let (credentials, endpoint) = (&self.config.credentials, self.endpoint(disk, view));
            let client = ControlClient::new(
                &self.runtime,
                credentials,
                endpoint.clone(),
                &self.settings().disk,
            );
            let watcher = self.runtime.spawn_owned(self.clone().watch_disk(client.clone()));
            DiskLink { endpoint, client, detour: None, _watcher: watcher }
        });
        if !self.takes_detour(disk) {
            return link.client.clone();
        }
        let (credentials, settings) = (&self.config.credentials, &self.settings().disk);
        let connect =
            || ControlClient::detour(&self.runtime, credentials, link.endpoint.clone(), settings);
        link.detour.get_or_insert_with(connect).clone()
    }

    /// A further connection to a disk, which is served on the node's ordinary threads.
    pub(super) fn extra_client(&self, endpoint: Endpoint, is_detour: bool) -> ControlClient {
        let connect = if is_detour { ControlClient::detour } else { ControlClient::new };
        connect(&self.workers.urgent(), &self.config.credentials, endpoint, &self.settings().disk)
    }

    pub(super) fn takes_detour(&self, disk: DiskId) -> bool {
        self.detours.read(|detours| detours.contains(&disk))
    }

    pub(super) fn endpoint(&self, disk: DiskId, view: Option<&View>) -> Endpoint {
        match self.config.disks.get(&disk) {
            Some(configured) => Endpoint { disk, address: configured.address.clone() },
            None => {
                view.expect("a disk is known from the configuration or a record").endpoint(disk)
            }
        }
    }

    async fn watch_disk(self: Arc<Self>, client: ControlClient) {
        let disk = client.disk();
        let (mut failures, mut next_beat) = (0_u64, self.runtime.now());
        loop {
            let (alarm, asked) = (self.alarm.get(), self.runtime.now());
            let record = self.record.get();
            let entry = record.as_ref().and_then(|record| record.view.disks.get(&disk));
            let votes = entry.is_some_and(|entry| entry.vote);
            // In a hurry, polls fill the gaps between the beats of a large cluster.
            let (beats, gap) = (votes && asked >= next_beat, self.know(|it| it.least_gap()));
            if beats {
                next_beat = asked + gap;
            }
            let Err(error) = self.ask_disk(&client, beats).await else {
                failures = 0;
                if votes {
                    let Settings { beat_period, hurried_period, .. } = *self.settings();
                    self.rest_at_least(gap.min(hurried_period), beat_period, alarm).await;
                } else {
                    // An alarm brings the next poll forward, but there is no hurried pace.
                    let Settings { poll_period, hurried_period, .. } = *self.settings();
                    let alarmed = self.alarm.wait_until(|&latest| latest != alarm);
                    let _ = self.runtime.timeout(poll_period, alarmed).await;
                    let gap = self.know(|knowledge| knowledge.least_gap_between_calls());
                    self.runtime.sleep_until(asked + hurried_period.max(gap)).await;
                }
                continue;
            };
            failures += 1;
            if let Error::OtherRelease(other) = error {
                self.note_other_release(disk, other);
            }
            // Only a connection that is reset, or is being made anew, fails as soon as this.
            if failures == 1 && self.runtime.now() - asked < self.settings().disk.control_silence {
                self.know(|knowledge| knowledge.disk_connection_broke(disk));
            }
            // The first failure may be that of an old connection. The second is of a new one.
            if failures == 2 {
                tracing::warn!(%disk, %error, "lost contact with a disk");
            }
            if failures >= 2 {
                // A disk that turns a request down has not hung up.
                if !matches!(error, Error::Silent | Error::Invalid(_) | Error::Overloaded) {
                    self.know(|knowledge| knowledge.disk_refused(disk, asked));
                }
                self.runtime.sleep(self.settings().beat_period).await;
            }
        }
    }

    async fn ask_disk(self: &Arc<Self>, client: &ControlClient, beat: bool) -> Result<(), Error> {
        let asked = self.runtime.now();
        let report = beat.then(|| self.know(|knowledge| knowledge.heartbeat())).flatten();
        let (header, slots) = match report {
            Some(report) => {
                let (member, payload) = (report.member_info.member, codec::encode(&report).into());
                let is_hurried = asked < self.alarm.get().hurry_until;
                let answer = match self.know(|it| it.take_turn_at_slots(is_hurried)) {
                    true => client.beat(member, payload).await?,
                    false => client.beat_briefly(member, payload, Report::HEAD_BYTES).await?,
                };
                (answer.header, Some(answer.slots))
            }
            None => (client.header().await?, None),
        };
        // It has answered on a connection from before the level rose.
        if self.record.read(|it| it.as_ref().is_some_and(|it| it.view.level > header.newest_level))
        {
            self.runtime.probe("cluster: a disk server is too old for the level");
            return Err(Error::Unreachable(
                "its program is too old for the cluster's level".into(),
            ));
        }
        let exchange = Exchange { asked, ended: self.runtime.now() };
        if !self.know(|knowledge| knowledge.has_met(&header)) {
            // A disk counts as heard out only once its record has been read.
            self.meet(client, &header).await?;
        } else if self.is_behind(&header) {
            // If answers are late, waiting for a second one would make the next beat twice as late.
            let (agent, client, header) = (self.clone(), client.clone(), header.clone());
            self.runtime.spawn(async move { drop(agent.catch_up(&client, &header).await) });
        }
        self.know(|knowledge| {
            knowledge.disk_answered(&header, exchange);
            slots.inspect(|slots| knowledge.read_slots(header.disk, slots, asked));
        });
        Ok(())
    }

    fn is_behind(&self, header: &Header) -> bool {
        header.epoch > self.record.read(|record| record.as_ref().map(|record| record.epoch()))
    }

    /// Reads the disk's record if it is newer than any known here.
    pub(super) async fn catch_up(
        &self,
        client: &ControlClient,
        header: &Header,
    ) -> Result<(), Error> {
        if self.is_behind(header) {
            client.survey().await?.record.inspect(|record| self.learn(&record.payload));
        }
        Ok(())
    }
}
