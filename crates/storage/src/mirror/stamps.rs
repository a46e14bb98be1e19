//! Raising the cluster's stamp, for all of this member's callers at once.
//!
//! After a stamp, a disk that comes back without the writes made before it is recognised as rolled
//! back. That is what lets a member forget those writes.

use std::time::Duration;

use conclave_cluster::{DiskState, Membership, Stamp};
use conclave_runtime::Watched;

use super::Disks;
use crate::Error;

#[derive(Default)]
pub(crate) struct Stamps(Watched<Rounds>);

#[derive(Default)]
struct Rounds {
    requested: u64,
    /// Every request up to this one has been served by a round that began after it.
    served: u64,
    /// What that round raised.
    latest: Stamp,
    evicted: bool,
}

impl Stamps {
    /// Asks for a round that begins after this call. It runs whether or not this is awaited.
    pub fn raise(&self) -> impl Future<Output = Result<Stamp, Error>> {
        let request = self.0.update(|rounds| {
            rounds.requested += 1;
            rounds.requested
        });
        self.0.wait_for(move |rounds| match rounds.served >= request {
            true => Some(Ok(rounds.latest)),
            false => rounds.evicted.then_some(Err(Error::Evicted)),
        })
    }

    pub fn close(&self) {
        self.0.update(|rounds| rounds.evicted = true);
    }

    /// Serves requests, and also raises the stamp every `interval` while this member writes.
    pub async fn run(
        &self,
        membership: &Membership,
        disks: &Disks,
        interval: Duration,
    ) -> Result<(), Error> {
        loop {
            let asked = self.0.wait_for(|rounds| (rounds.requested > rounds.served).then_some(()));
            let asked = disks.runtime.timeout(interval, asked).await.is_ok();
            let requested = self.0.read(|rounds| rounds.requested);
            let routes = disks.routes()?;
            let online = || routes.links.iter().filter(|(_, link)| link.state == DiskState::Online);
            if !asked && !online().any(|(_, link)| link.tracker.has_changes()) {
                continue;
            }
            online().for_each(|(_, link)| link.tracker.before_stamp());
            let stamp = membership.raise_stamp().await?;
            let view = membership.view();
            for (disk, link) in online() {
                if view.disks.get(disk).is_some_and(|disk| disk.since == link.since) {
                    link.tracker.after_stamp(stamp);
                }
            }
            self.0.update(|rounds| (rounds.served, rounds.latest) = (requested, stamp));
        }
    }
}
