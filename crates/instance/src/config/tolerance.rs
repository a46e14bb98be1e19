//! What a layout of disks can lose, and still serve.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use conclave_types::DiskId;
use serde::{Deserialize, Serialize};

use super::DiskConfig;

/// With a vote in each of so many, no cold start waits for one of them.
const GROUPS_ADVISED: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tolerance {
    pub failure_groups: usize,
    /// Of the disks.
    pub hosts: usize,
    /// So many failure groups, whichever they are, may be lost without stopping the cluster.
    pub spare_groups: usize,
    /// The same for the votes, the logs and the metadata alone. Pages and runs have only two copies.
    pub spare_vote_groups: usize,
    /// The same for the disks' hosts.
    pub spare_hosts: usize,
    /// Whether a start after a stop of everything may wait for a single group that is missing.
    pub cold_start_may_wait: bool,
    /// Whether it can lose less than its layout could, since some disks are away, slow or catching up.
    #[serde(default)]
    pub is_reduced: bool,
}

impl Tolerance {
    /// It holds while every disk is online, and has caught up.
    pub fn of(disks: &[DiskConfig]) -> Self {
        Self::counting(disks, &|_| true, true)
    }

    /// Of the votes, only those count whose disks have `whole_logs`.
    pub(crate) fn now(
        disks: &[DiskConfig],
        whole_logs: impl Fn(DiskId) -> bool,
        is_all_mirrored: bool,
    ) -> Self {
        let now = Self::counting(disks, &whole_logs, is_all_mirrored);
        Self { is_reduced: now != Self::of(disks), ..now }
    }

    fn counting(
        disks: &[DiskConfig],
        whole_logs: &impl Fn(DiskId) -> bool,
        is_all_mirrored: bool,
    ) -> Self {
        let groups = sorted_by(disks, |disk| disk.failure_group);
        let hosts = sorted_by(disks, |disk| &disk.address.host);
        let may_hold_a_pair = |host: &Vec<&DiskConfig>| {
            let with_data = host.iter().filter(|disk| !disk.vote_only);
            BTreeSet::from_iter(with_data.map(|disk| disk.failure_group)).len() > 1
        };
        let voting_groups = groups.iter().filter(|group| group.iter().any(|disk| disk.vote));
        Self {
            failure_groups: groups.len(),
            hosts: hosts.len(),
            spare_groups: spare_for_votes(&groups, whole_logs).min(is_all_mirrored.into()),
            spare_vote_groups: spare_for_votes(&groups, whole_logs),
            spare_hosts: spare_for_votes(&hosts, whole_logs)
                .min((is_all_mirrored && !hosts.iter().any(may_hold_a_pair)).into()),
            cold_start_may_wait: voting_groups.count() < GROUPS_ADVISED,
            is_reduced: false,
        }
    }

    /// Present if the layout looks as if it could lose a machine, and cannot. One machine deceives nobody.
    pub fn warning(&self) -> Option<String> {
        let (kind, count) = match self {
            Self { is_reduced: true, .. } => return None,
            Self { hosts: 2.., spare_hosts: 0, .. } => ("hosts", self.hosts),
            Self { spare_groups: 0, .. } => ("failure groups", self.failure_groups),
            _ => return None,
        };
        Some(format!(
            "One of the disks' {count} {kind} has most of the votes, or both copies of some data. If it \
             is down the cluster stops, and if it is lost only a backup is left. Spread the disks over \
             three hosts at least, and better five. Small disks that hold only a vote will do: \
             `init --vote-hosts`, or `disks add --vote-only`."
        ))
    }
}

fn sorted_by<'a, K: Ord>(
    disks: &'a [DiskConfig],
    key: impl Fn(&'a DiskConfig) -> K,
) -> Vec<Vec<&'a DiskConfig>> {
    let mut sets: BTreeMap<K, Vec<_>> = BTreeMap::new();
    disks.iter().for_each(|disk| sets.entry(key(disk)).or_default().push(disk));
    sets.into_values().collect()
}

/// How many of the `sets`, be they those with the most votes, leave a majority with `whole_logs` if they are lost.
fn spare_for_votes(sets: &[Vec<&DiskConfig>], whole_logs: &impl Fn(DiskId) -> bool) -> usize {
    let all = sets.iter().flatten().filter(|it| it.vote).count();
    let whole =
        |set: &Vec<&DiskConfig>| set.iter().filter(|it| it.vote && whole_logs(it.id)).count();
    let mut votes = Vec::from_iter(sets.iter().map(whole));
    votes.sort_unstable_by(|a, b| b.cmp(a));
    let left = |count: usize| votes[count..].iter().sum::<usize>();
    (1..=votes.len()).take_while(|&count| 2 * left(count) > all).count()
}

impl fmt::Display for Tolerance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = self.failure_groups;
        match self.spare_groups {
            0 if self.is_reduced => write!(
                formatter,
                "Until its disks have caught up, the cluster may not survive the loss of one of its {groups} failure groups."
            )?,
            0 => write!(
                formatter,
                "This layout may not survive the loss of one of its {groups} failure groups."
            )?,
            _ => write!(formatter, "This layout can lose any one of its {groups} failure groups.")?,
        }
        if self.spare_vote_groups >= 2 {
            formatter.write_str(" Its votes and logs can lose two.")?;
        }
        if self.hosts == 1 {
            formatter.write_str(" All are on one host.")
        } else if self.cold_start_may_wait && self.spare_groups > 0 {
            formatter.write_str(
                " A cold start may wait for all of them; with votes in five it would not.",
            )
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::ClusterId;

    use super::*;
    use crate::config::Layout;

    /// Each letter is a host.
    fn plan(disks: u16, disk_hosts: &str, vote_hosts: &str) -> Vec<DiskConfig> {
        let [disk_hosts, vote_hosts] =
            [disk_hosts, vote_hosts].map(|hosts| hosts.chars().map(String::from).collect());
        Layout { disks, disk_hosts, vote_hosts, ..Layout::default() }
            .plan(ClusterId(1))
            .unwrap()
            .disks
    }

    #[test]
    fn each_layout_is_told_what_it_can_lose() {
        for (disks, (groups, vote_groups, hosts), may_wait, is_warned) in [
            (plan(6, "a", ""), (1, 2, 0), false, false),
            (plan(3, "a", ""), (1, 1, 0), true, false),
            (plan(6, "ab", ""), (0, 0, 0), true, true),
            (plan(4, "ab", ""), (0, 0, 0), true, true),
            (plan(6, "abc", ""), (1, 1, 1), true, false),
            (plan(5, "aaabc", ""), (1, 1, 1), true, false),
            (plan(24, "abcd", ""), (1, 1, 1), true, false),
            (plan(10, "abcde", ""), (1, 2, 1), false, false),
            (plan(2, "ab", "c"), (1, 1, 1), true, false),
            (plan(6, "ab", "c"), (1, 1, 1), true, false),
            (plan(6, "ab", "cde"), (1, 2, 1), false, false),
        ] {
            let it = Tolerance::of(&disks);
            assert_eq!(
                (it.spare_groups, it.spare_vote_groups, it.spare_hosts),
                (groups, vote_groups, hosts),
                "{disks:?}"
            );
            assert_eq!((it.cold_start_may_wait, it.warning().is_some()), (may_wait, is_warned));
        }
    }

    #[test]
    fn only_votes_with_whole_logs_count() {
        let disks = plan(10, "abcde", "");
        let voters = Vec::from_iter(disks.iter().filter(|it| it.vote).map(|it| it.id));
        for (lacking, spare) in [(0, (1, 2)), (1, (1, 1)), (2, (0, 0)), (5, (0, 0))] {
            let it = Tolerance::now(&disks, |disk| !voters[..lacking].contains(&disk), true);
            assert_eq!((it.spare_groups, it.spare_vote_groups), spare);
            assert_eq!(it.to_string().contains("can lose two"), lacking == 0);
            assert_eq!(it.warning(), None);
        }
        assert_eq!(Tolerance::now(&disks, |_| true, false).spare_groups, 0);
    }

    #[test]
    fn two_hosts_are_warned_of_whatever_their_failure_groups_claim() {
        let mut disks = plan(6, "ab", "");
        disks.iter_mut().for_each(|disk| disk.failure_group = disk.id.0);
        assert!(Tolerance::of(&disks).warning().unwrap().contains("2 hosts"));
    }
}
