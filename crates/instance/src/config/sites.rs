//! The sites that `cluster.toml` names. A format, or `conclave sites apply`, makes them the cluster's zones.

use std::collections::BTreeSet;

use conclave_cluster::Zones;

use super::parse::Place;
use super::{Config, DiskConfig};

impl Config {
    pub fn zones(&self) -> Zones {
        let mut zones = Zones::default();
        for disk in &self.disks {
            disk.site.inspect(|&site| zones.put_group(disk.failure_group, site));
        }
        for instance in &self.instances {
            instance.site.inspect(|&site| zones.put_node(instance.id, site));
        }
        zones
    }

    /// That of all the processes on `host`, if they agree.
    pub fn site_of_host(&self, host: &str) -> Option<u16> {
        let of_disks = self.disks.iter().map(|it| (&it.address.host, it.site));
        let all = of_disks.chain(self.instances.iter().map(|it| (&it.sql.host, it.site)));
        let sites = BTreeSet::from_iter(all.filter(|it| it.0 == host).filter_map(|it| it.1));
        sites.first().copied().filter(|_| sites.len() == 1)
    }

    pub(super) fn check_sites(&self) -> Result<(), (Place, String)> {
        for (index, disk) in self.disks.iter().enumerate() {
            if let Some(why) = self.flaw_in_site_of(disk) {
                return Err((Place::Disk(index), format!("disk {}: {why}", disk.id)));
            }
        }
        let with_data = self.disks.iter().filter(|disk| !disk.vote_only);
        let with_data = BTreeSet::from_iter(with_data.filter_map(|disk| disk.site));
        if with_data.len() == 1 {
            return Err((
                Place::Disk(0),
                "mirrors need disks with data in at least two sites".into(),
            ));
        }
        for (index, instance) in self.instances.iter().enumerate() {
            if let Some(site) = instance.site.filter(|site| !with_data.contains(site)) {
                let why = format!("instance {}: site {site} has no disk with data", instance.id);
                return Err((Place::Instance(index), why));
            }
        }
        Ok(())
    }

    fn flaw_in_site_of(&self, disk: &DiskConfig) -> Option<String> {
        let (group, mut others) =
            (disk.failure_group, self.disks.iter().filter(|it| it.site.is_some()));
        match disk.site {
            None => others.next().map(|_| "it needs a site, since other disks have one".into()),
            Some(0) => Some("sites count from 1".into()),
            Some(_) if group > Zones::GROUP_MAX => {
                Some(format!("with sites, a failure group is at most {}", Zones::GROUP_MAX))
            }
            Some(_) => {
                others.find(|it| it.failure_group == group && it.site != disk.site).map(|it| {
                    format!(
                        "it shares a failure group with disk {}, and so must share its site",
                        it.id
                    )
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::ClusterId;

    use crate::config::Layout;

    fn layout(disk_hosts: &str, disk_sites: &[u16], vote_sites: &[u16]) -> Layout {
        Layout {
            disks: 12,
            disk_hosts: disk_hosts.chars().map(String::from).collect(),
            vote_hosts: (0..vote_sites.len()).map(|it| format!("v{it}")).collect(),
            instance_sites: vec![1, 2],
            disk_sites: disk_sites.into(),
            vote_sites: vote_sites.into(),
            ..Layout::default()
        }
    }

    #[test]
    fn the_votes_are_two_and_two_and_one_in_five_failure_groups() {
        for layout in [
            layout("abcdef", &[1, 1, 1, 2, 2, 2], &[3]),
            layout("abcdef", &[1, 2], &[3, 3]),
            layout("ab", &[1, 2], &[1, 2, 3]),
        ] {
            let mut voters = layout.plan(ClusterId(1)).unwrap().disks;
            voters.retain(|disk| disk.vote);
            voters.sort_by_key(|disk| (disk.site, disk.failure_group));
            voters.dedup_by_key(|disk| disk.failure_group);
            assert!(voters.iter().flat_map(|disk| disk.site).eq([1, 1, 2, 2, 3]), "{voters:?}");
        }
    }

    #[test]
    fn sites_that_could_not_work_are_refused() {
        for (layout, complaint) in [
            (layout("abc", &[1, 2], &[3]), "must share its site"),
            (layout("ab", &[1], &[3]), "at least two sites"),
            (layout("ab", &[1, 3], &[2]), "site 2 has no disk with data"),
            (layout("ab", &[1, 2], &[0]), "count from 1"),
            (Layout { vote_sites: vec![], ..layout("ab", &[1, 2], &[3]) }, "needs a site"),
            (
                Layout { instance_sites: vec![], ..layout("ab", &[1, 2], &[3]) },
                "instances need sites",
            ),
            (Layout { vote_hosts: vec![], ..layout("ab", &[1, 2], &[3]) }, "than hosts for votes"),
        ] {
            let error = layout.plan(ClusterId(1)).unwrap_err();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
