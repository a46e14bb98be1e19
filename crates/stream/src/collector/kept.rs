//! Keeping attached runs for the readers, but never at the database's expense (invariant 5).

use std::convert::Infallible;
use std::time::Duration;

use conclave_runs::{RunId, RunMeta};

use super::Collector;
use crate::{Break, Result, spool};

/// A load can fill small disks within a second.
const WATCH_PERIOD: Duration = Duration::from_millis(50);

impl Collector {
    /// Whether a run that is no longer listed must stay. A tick first brings in the commit that may have attached it.
    pub(super) async fn needs_run(&self, run: RunId) -> Result<bool> {
        let spool = self.await_state(|state| Some(state.register.spool)).await?;
        self.state.update(|state| state.spared.remove(&run));
        let attached_in = match self.await_tick(false).await {
            Ok(_) => self.state.read(|state| state.live()?.tip.attached.get(&run).copied()),
            Err(_) => Some(u64::MAX),
        };
        let Some(number) = attached_in else { return Ok(false) };
        if !self.measure_room().await?.is_short {
            self.runtime().probe("stream: a run was kept");
            self.state.update(|state| state.spared.insert(run));
            return Ok(true);
        }
        self.break_readers(spool, Break::NoRoom, |_, reader| reader.link.number < number).await?;
        Ok(false)
    }

    /// Gives the spared runs up as soon as room is short. Their makers would ask again only at their next sweep.
    pub(super) async fn keep_yielding_runs(&self) -> Infallible {
        loop {
            self.state.wait_for(|state| state.spared.first().map(drop)).await;
            self.runtime().sleep(WATCH_PERIOD).await;
            if self.measure_room().await.is_ok_and(|room| room.is_short) {
                for run in self.state.update(|state| std::mem::take(&mut state.spared)) {
                    self.runtime().probe("stream: a kept run gave way");
                    drop(self.database.runs().delete(run).await);
                }
            }
        }
    }

    pub(super) async fn find_run(&self, run: RunId) -> Result<Option<RunMeta>> {
        let place = self.await_state(|state| {
            let Some(live) = state.live() else {
                return state.register.spool.is_none().then_some(None);
            };
            let number = live.tip.attached.get(&run).copied();
            Some(live.files.iter().rfind(|file| Some(file.first) <= number).copied().zip(number))
        });
        let Some((file, number)) = place.await? else { return Ok(None) };
        let among = |runs: &[RunMeta]| runs.iter().find(|it| it.id == run).cloned();
        if let known @ Some(_) = self.state.read(|state| among(&state.looked_up)) {
            return Ok(known);
        }
        let attached = spool::find(self.group(), file, number).await?.header.attached;
        Ok(self.state.update(|state| {
            state.looked_up = attached.into_iter().map(|(_, run)| run).collect();
            among(&state.looked_up)
        }))
    }
}
