//! The control node's task: when a pass begins, and how fast it goes.

use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_compaction::Compactor;
use conclave_pages::Pages;
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_storage::{DiskGroup, FileMap, Outset};
use conclave_transaction::Database;

use super::bookmark::Bookmark;
use super::step::Findings;
use super::{Pass, Scrub, Settings};
use crate::status::unix_ms;

/// A step that fails this often is reported, and passed over.
const ATTEMPTS: usize = 5;

pub(super) struct Worker {
    pub runtime: Runtime,
    pub membership: Membership,
    pub group: DiskGroup,
    pub pages: Pages,
    pub database: Database,
    pub compactor: Compactor,
    pub settings: Settings,
    pub state: Watched<Option<Scrub>>,
}

impl Worker {
    pub async fn run(&self) -> Result<(), conclave_cluster::Evicted> {
        let mut view = self.membership.view();
        while view.control != self.membership.me() {
            view = self.membership.view_after(view.epoch).await?;
        }
        let (mut bookmark, scrub) = Bookmark::load(&self.group).await;
        if scrub.running.is_some() {
            self.runtime.probe("scrub: a new control node went on with a pass");
        }
        self.state.set(Some(scrub));
        loop {
            self.await_pass().await;
            while let Some(pass) = self.scrub().running {
                bookmark.save(&self.scrub()).await;
                self.go_on_for_a_while(pass.number).await;
            }
            bookmark.save(&self.scrub()).await;
        }
    }

    fn scrub(&self) -> Scrub {
        self.state.get().expect("it was loaded first")
    }

    /// Returns once a pass is running: one that was asked for, or that has become due.
    async fn await_pass(&self) {
        let running = self.state.wait_for(|state| state.as_ref()?.running.as_ref().map(drop));
        let Some(interval) = self.settings.interval else { return running.await };
        // A wall clock that has gone back delays a pass by one interval at the most.
        let age =
            |pass: Pass| unix_ms(self.runtime.wall_clock()).saturating_sub(pass.began_unix_ms);
        let rest = match self.scrub().last.map(age) {
            Some(age) => interval.saturating_sub(Duration::from_millis(age)),
            None => self.settings.first_after.min(interval),
        };
        let is_due = tokio::select! {
            biased;
            outcome = self.runtime.timeout(rest, running) => outcome.is_err(),
            Ok(()) = self.await_missed_copies() => true,
        };
        if is_due {
            let now = self.runtime.wall_clock();
            let is_idle = |scrub: &&mut Scrub| scrub.running.is_none();
            self.state.update(|state| state.as_mut().filter(is_idle).map(|it| it.begin(now, None)));
        }
    }

    /// Returns once all disks are online, if the last pass could not repair something and has left one out.
    async fn await_missed_copies(&self) -> Result<(), conclave_cluster::Evicted> {
        if !self.scrub().last.is_some_and(|pass| pass.unrepairable > 0 && pass.missed_copies) {
            return std::future::pending().await;
        }
        self.runtime.sleep(self.settings.retry_pause).await;
        let mut view = self.membership.view();
        while !view.disks.keys().all(|disk| view.is_online(*disk)) {
            view = self.membership.view_after(view.epoch).await?;
        }
        Ok(())
    }

    /// The list of files can be megabytes long, so one serves for many steps.
    async fn go_on_for_a_while(&self, number: u64) {
        let until = self.runtime.now() + self.settings.save_period;
        let Ok(files) = self.group.list().await else {
            return self.runtime.sleep(self.settings.retry_pause).await;
        };
        while let Some(pass) = self.scrub().running.filter(|pass| pass.number == number) {
            self.step(pass, &files).await;
            if self.runtime.now() >= until {
                return;
            }
        }
    }

    /// Checks one extent, and rests for as long as the rate demands.
    async fn step(&self, mut pass: Pass, files: &[Arc<FileMap>]) {
        let (started, outset) = (self.runtime.now(), self.group.outset().await);
        let is_new = pass.file.is_empty();
        let mut findings = match is_new {
            true => self.persist("the metadata", || self.scrub_metadata()).await,
            false => Findings::default(),
        };
        let file = pass.advance(files);
        if let Some(file) = file {
            let bytes = pass.offset..file.size.min(pass.offset + self.group.extent_size());
            let what = format!("{:?} at offset {}", file.name, bytes.start);
            findings.add(self.persist(&what, || self.scrub_part(file, bytes.clone())).await);
            pass.offset = bytes.end;
        }
        pass.missed_copies |= self.has_left_out_a_disk(outset.ok()).await;
        let (bytes, number) = (findings.bytes_read, pass.number);
        self.finish_step(pass, findings, file.is_none());
        self.rest(started, bytes, number).await;
    }

    /// A member that has been evicted cannot tell.
    async fn has_left_out_a_disk(&self, outset: Option<Outset>) -> bool {
        let Some(outset) = outset else { return true };
        !self.group.disks_left_out_since(&outset).await.is_ok_and(|disks| disks.is_empty())
    }

    async fn persist<F>(&self, what: &str, attempt: impl Fn() -> F) -> Findings
    where
        F: Future<Output = anyhow::Result<Findings>>,
    {
        let mut attempts = 1..ATTEMPTS;
        loop {
            match attempt().await {
                Ok(findings) => return findings,
                Err(_) if attempts.next().is_some() => {
                    self.runtime.sleep(self.settings.retry_pause).await
                }
                Err(error) => {
                    return Findings::problem(format!("{what} cannot be checked: {error}"));
                }
            }
        }
    }

    fn finish_step(&self, mut pass: Pass, findings: Findings, is_last: bool) {
        let repaired = findings.repaired;
        if repaired > 0 {
            tracing::warn!(file = pass.file, repaired, "the scrub repaired damaged copies");
        }
        for problem in &findings.problems {
            tracing::error!(problem, "the scrub found what it cannot repair");
        }
        pass.note(findings);
        self.state.update(|state| {
            let scrub = state.as_mut().expect("it was loaded first");
            scrub.repaired_total += repaired;
            // An order may have begun another pass during the step, or changed the rate.
            let Some(running) = scrub.running.take_if(|it| it.number == pass.number) else {
                return;
            };
            pass.requested_bytes_per_second = running.requested_bytes_per_second;
            if is_last {
                let Pass { number, total_bytes, repaired, unrepairable, .. } = pass;
                tracing::info!(number, total_bytes, repaired, unrepairable, "finished a scrub");
                scrub.last =
                    Some(Pass { ended_unix_ms: Some(unix_ms(self.runtime.wall_clock())), ..pass });
            } else {
                scrub.running = Some(pass);
            }
        });
    }

    /// An order ends the rest, so that a low rate can be raised at once.
    async fn rest(&self, started: Instant, bytes: u64, number: u64) {
        let order = |state: &Option<Scrub>| {
            let pass = state.as_ref()?.running.as_ref().filter(|pass| pass.number == number)?;
            Some(pass.requested_bytes_per_second)
        };
        let Some(requested) = self.state.read(order) else { return };
        let rate = requested.unwrap_or(self.settings.bytes_per_second).max(1);
        let until = started + Duration::from_secs_f64(bytes as f64 / rate as f64);
        let changed = self.state.wait_for(|state| (order(state) != Some(requested)).then_some(()));
        self.runtime.timeout_at(until, changed).await.ok();
    }
}
