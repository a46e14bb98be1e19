//! Reading the clocks of the vote disks' servers.

use std::collections::BTreeMap;

use conclave_disk::{ControlClient, Endpoint};
use conclave_types::DiskId;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::{Membership, View};

/// Connections of its own, since a question that waited on the heartbeats' would shorten their timeout.
#[derive(Default)]
pub struct DiskClocks(BTreeMap<DiskId, (Route, ControlClient)>);

#[derive(PartialEq)]
struct Route {
    endpoint: Endpoint,
    is_detour: bool,
}

impl DiskClocks {
    /// Asks each vote disk of `view` for its time of day, in microseconds since 1970. A disk that cannot be reached gives none.
    pub fn ask(
        &mut self,
        membership: &Membership,
        view: &View,
    ) -> Vec<(DiskId, BoxFuture<'static, Option<u64>>)> {
        assert!(view.level >= conclave_types::Level::V0_6, "earlier servers tell no time");
        let (agent, mut before) = (membership.agent(), std::mem::take(&mut self.0));
        for disk in view.vote_disks() {
            let (endpoint, is_detour) =
                (agent.endpoint(disk, Some(view)), agent.takes_detour(disk));
            let route = Route { endpoint, is_detour };
            let link = before.remove(&disk).filter(|it| it.0 == route).unwrap_or_else(|| {
                let client = agent.extra_client(route.endpoint.clone(), is_detour);
                (route, client)
            });
            self.0.insert(disk, link);
        }
        let ask = |client: &ControlClient| client.time_of_day().map(Result::ok).boxed();
        self.0.iter().map(|(&disk, (_, client))| (disk, ask(client))).collect()
    }
}
