//! What the hub announces, and how every member amends that by itself when a home dies or drains.

use std::collections::BTreeMap;

use conclave_cluster::View;
use conclave_runtime::Runtime;
use conclave_types::{Epoch, Member};
use serde::{Deserialize, Serialize};

use super::hot::Verdict;
use super::map::Map;
use super::succession::{Backing, WarmSpares};

/// Of two live members that both think they are the hub, the smaller of these is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Hub {
    pub since: Epoch,
    /// Falls with each hand-over, so that an heir prevails over whoever named it.
    pub precedence: i64,
    pub member: Member,
}

impl Hub {
    /// The warm spare, or else the last member. The first is usually the control node, and one death
    /// should not cost both.
    pub fn successor(view: &View, warm_spares: WarmSpares) -> Self {
        let member =
            warm_spares.heir(view).or(view.on_duty().next_back()).expect("somebody is on duty");
        Self { since: view.epoch, precedence: 0, member }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Routes {
    /// That of the last view that they have followed. In it, every home is on duty.
    pub epoch: Epoch,
    pub hub: Option<Hub>,
    pub trees: Verdict,
    pub map: Map,
    /// By home.
    pub backings: BTreeMap<Member, Backing>,
    /// Who has taken over from each home that is draining.
    pub heirs: BTreeMap<Member, Member>,
}

impl Routes {
    /// The hub comes first.
    pub fn homes(&self) -> Vec<Member> {
        let hub = self.hub.map(|hub| hub.member);
        hub.into_iter().chain(self.map.homes().into_iter().filter(|&it| Some(it) != hub)).collect()
    }

    pub fn backing(&self, home: Member) -> Backing {
        self.backings.get(&home).copied().unwrap_or_default()
    }

    /// Passes on each home that is no longer on duty, whole, and with the hot trees as they were: the
    /// traffic that made them hot is about to come back all at once.
    pub fn follow(&mut self, view: &View, runtime: &Runtime) {
        self.epoch = view.epoch;
        let Some(mut hub) = self.hub else { return };
        for home in self.homes().into_iter().filter(|&home| !view.is_on_duty(home)) {
            let Backing { warm_spares, is_busy } = self.backing(home);
            let is_hub = home == hub.member;
            runtime.probe(match (is_hub, view.contains(home), warm_spares.first_ready(view)) {
                (true, true, _) => "placement: the hub drained",
                (true, false, Some(_)) => "placement: the hub died, and its standby was ready",
                (true, false, None) => "placement: the hub died",
                (false, true, _) => "placement: another home drained",
                (false, false, Some(_)) => {
                    "placement: another home died, and its standby was ready"
                }
                (false, false, None) => "placement: another home died",
            });
            if is_hub {
                hub = Hub::successor(view, warm_spares);
            }
            let heir = warm_spares.heir(view).unwrap_or(hub.member);
            self.map.replace(home, heir);
            self.heirs.insert(home, heir);
            let warm_spares = warm_spares.after(heir, view);
            self.backings.entry(heir).or_insert(Backing { warm_spares, is_busy });
        }
        self.hub = Some(hub);
        self.map.leave_out(hub.member);
        self.backings.retain(|&home, _| view.is_on_duty(home));
        self.heirs.retain(|&home, &mut heir| view.contains(home) && view.is_on_duty(heir));
    }
}
