//! The list of disks as it changes. The epoch record says which disks there are and which of them
//! vote; `cluster.toml` follows it, and adds what only a disk's own server needs to know.

use conclave_cluster::View;
use conclave_types::DiskId;

use super::{Address, ByteSize, Config, ConfigEdit, DiskConfig, InstanceConfig};

impl Config {
    /// The disks of `view`, and those that are configured but have yet to be added, in order of id.
    pub fn disks_in(&self, view: &View) -> Vec<DiskConfig> {
        let recorded = view.disks.iter().filter_map(|(&id, disk)| {
            let (vote, vote_only, failure_group) =
                (disk.vote, !disk.holds_data, disk.failure_group);
            let site = Some(view.zone_of(id)).filter(|zone| *zone != 0);
            Some(match self.disk(id) {
                Some(configured) => {
                    DiskConfig { vote, vote_only, failure_group, site, ..configured.clone() }
                }
                None => DiskConfig {
                    id,
                    address: disk.address.clone().try_into().ok()?,
                    monitor: None,
                    size: ByteSize(disk.capacity).max(super::DISK_SIZE_MIN),
                    failure_group,
                    site,
                    vote,
                    vote_only,
                    path: None,
                },
            })
        });
        let is_new = |disk: &&DiskConfig| {
            !view.disks.contains_key(&disk.id) && !view.removed_disks.contains(&disk.id)
        };
        let mut disks = Vec::from_iter(recorded.chain(self.disks.iter().filter(is_new).cloned()));
        disks.sort_by_key(|disk| disk.id);
        disks
    }

    pub(crate) fn has_the_disks_of(&self, view: &View) -> bool {
        let is_listed = |id: &DiskId| self.disk(*id).is_some();
        view.disks.keys().all(is_listed) && !view.removed_disks.iter().any(is_listed)
    }

    /// What it takes to bring the list of disks, and the sites, up to date with `view`.
    pub fn edits_for(&self, view: &View) -> Vec<ConfigEdit> {
        let removed = view.removed_disks.iter().copied().filter(|id| self.disk(*id).is_some());
        let mut disks = self.disks_in(view);
        // A minority that has just been opened has fewer votes than a restore onto these disks would need.
        for disk in disks.iter_mut().filter(|_| view.vote_disks().count() < 3) {
            disk.vote = self.disk(disk.id).is_some_and(|it| it.vote);
        }
        let changed = disks.into_iter().filter(|it| self.disk(it.id) != Some(it));
        let moved = self.instances.iter().filter_map(|instance| {
            let site = Some(view.zones.of_node(instance.id));
            let site = site.filter(|&zone| zone != 0 && view.data_disks_in(zone).next().is_some());
            (site != instance.site).then(|| InstanceConfig { site, ..instance.clone() })
        });
        let of_disks = removed.map(ConfigEdit::RemoveDisk).chain(changed.map(ConfigEdit::PutDisk));
        of_disks.chain(moved.map(ConfigEdit::PutInstance)).collect()
    }

    /// A disk that `init` might have made next: on `host`, or else beside the disk that it `replaces`,
    /// or else beside the last disk with data. It is as large as that disk, and has the next ports.
    pub fn next_disk(
        &self,
        id: DiskId,
        host: Option<&str>,
        replaces: Option<DiskId>,
    ) -> DiskConfig {
        let replaced = replaces.and_then(|id| self.disk(id));
        let model = replaced
            .or(self.disks.iter().rfind(|disk| !disk.vote_only))
            .expect("a cluster has disks");
        let host = host.unwrap_or(&model.address.host);
        let is_there = |disk: &&DiskConfig| disk.address.host == host;
        let is_one_machine = self.disks.iter().all(|disk| is_there(&disk));
        let neighbour = self.disks.iter().filter(|_| !is_one_machine).find(is_there);
        let unused_group =
            self.disks.iter().map(|disk| disk.failure_group).max().unwrap_or(0).saturating_add(1);
        // Going by the id keeps clear of the server of a removed disk, which may still be running.
        let beside = |address: &Address| {
            let port = address.port.wrapping_add(id.0).wrapping_sub(model.id.0);
            Address { host: host.to_owned(), port }
        };
        DiskConfig {
            id,
            address: beside(&model.address),
            monitor: model.monitor.as_ref().map(beside),
            size: model.size,
            failure_group: (replaced.filter(is_there).or(neighbour))
                .map_or(unused_group, |disk| disk.failure_group),
            site: self.site_of_host(host).or(replaced.filter(is_there).and_then(|it| it.site)),
            vote: false,
            vote_only: model.vote_only,
            path: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::ClusterId;

    use super::*;
    use crate::config::Layout;

    #[test]
    fn a_new_disk_fails_with_its_host_unless_there_is_only_one() {
        let next = |hosts: &[&str], host, replaces: Option<u16>| {
            let disk_hosts = hosts.iter().map(|host| host.to_string()).collect();
            let config = Layout { disk_hosts, ..Layout::default() }.plan(ClusterId(1)).unwrap();
            let disk = config.next_disk(DiskId(7), host, replaces.map(DiskId));
            (disk.address.to_string(), disk.failure_group)
        };
        assert_eq!(next(&["a"], None, None), ("a:5639".into(), 7));
        assert_eq!(next(&["a"], None, Some(2)), ("a:5639".into(), 2));
        assert_eq!(next(&["a", "b", "c"], Some("b"), None), ("b:5639".into(), 2));
        assert_eq!(next(&["a", "b", "c"], Some("d"), Some(1)), ("d:5639".into(), 4));
    }
}
