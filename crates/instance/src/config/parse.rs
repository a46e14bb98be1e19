//! Reading `cluster.toml`, and naming the line of each mistake in it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use toml::Spanned;

use super::{Address, Config, ConfigError, DiskConfig, InstanceConfig};
use super::{CACHE_MIN, DISK_SIZE_MIN, DISKS_MAX, INSTANCES_MAX, REDO_MIN, VERSION};

/// The key whose value is wrong, and why.
type Mistake = (&'static str, String);

/// The table with a mistake that is not one of syntax.
pub(super) enum Place {
    Database,
    Instance(usize),
    Disk(usize),
}

/// Where in the text each [`Place`] is.
#[derive(Deserialize)]
struct Outline {
    version: Spanned<u32>,
    database: Option<Spanned<serde::de::IgnoredAny>>,
    #[serde(default)]
    instance: Vec<Keys>,
    #[serde(default)]
    disk: Vec<Keys>,
}

type Keys = BTreeMap<String, Spanned<serde::de::IgnoredAny>>;

impl Config {
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let at = |offset: usize, message: String| {
            let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            ConfigError { line, message }
        };
        let syntax = |error: toml::de::Error| {
            at(error.span().map_or(0, |span| span.start), error.message().to_owned())
        };
        let outline: Outline = toml::from_str(text).map_err(syntax)?;
        if *outline.version.get_ref() != VERSION {
            let message = format!("this program reads only version {VERSION} of this file");
            return Err(at(outline.version.span().start, message));
        }
        let config: Self = toml::from_str(text).map_err(syntax)?;
        config.validate().map_err(|(place, (key, message))| {
            let value = match place {
                Place::Database => outline.database.as_ref(),
                Place::Instance(index) => outline.instance.get(index).and_then(|it| it.get(key)),
                Place::Disk(index) => outline.disk.get(index).and_then(|it| it.get(key)),
            };
            at(value.map_or(0, |value| value.span().start), message)
        })?;
        Ok(config)
    }

    pub(super) fn validate(&self) -> Result<(), (Place, Mistake)> {
        let (mut addresses, mut nodes, mut disks) = Default::default();
        for (index, instance) in self.instances.iter().enumerate() {
            let checked = instance.validate(&mut nodes, &mut addresses);
            let explain = |(key, why)| {
                (Place::Instance(index), (key, format!("instance {}: {why}", instance.id)))
            };
            checked.map_err(explain)?;
        }
        for (index, disk) in self.disks.iter().enumerate() {
            let checked = disk.validate(&mut disks, &mut addresses);
            checked.map_err(|(key, why)| {
                (Place::Disk(index), (key, format!("disk {}: {why}", disk.id)))
            })?;
        }
        self.check_sites().map_err(|(place, why)| (place, ("id", why)))?;
        let groups: BTreeSet<u16> = self
            .disks
            .iter()
            .filter(|disk| !disk.vote_only)
            .map(|disk| disk.failure_group)
            .collect();
        if self.instances.is_empty() {
            Err((Place::Instance(0), ("id", "a cluster needs at least one instance".into())))
        } else if !(1..=63).contains(&self.database.len()) || self.database.contains('\0') {
            Err((
                Place::Database,
                ("database", "the database's name must have 1 to 63 bytes".into()),
            ))
        } else if groups.len() < 2 {
            Err((
                Place::Disk(0),
                (
                    "failure_group",
                    "mirrors need disks with data in at least two failure groups".into(),
                ),
            ))
        } else {
            Ok(())
        }
    }
}

impl InstanceConfig {
    fn validate(
        &self,
        ids: &mut BTreeSet<u16>,
        taken: &mut BTreeSet<Address>,
    ) -> Result<(), Mistake> {
        check_id(self.id.0, INSTANCES_MAX, ids).map_err(|why| ("id", why))?;
        check_address("sql", &self.sql, taken)?;
        self.hub_sql.iter().try_for_each(|address| check_address("hub_sql", address, taken))?;
        check_address("mesh", &self.mesh, taken)?;
        check_address("heartbeat", &self.heartbeat, taken)?;
        check_address("admin", &self.admin, taken)?;
        self.monitor.iter().try_for_each(|address| check_address("monitor", address, taken))?;
        if self.cache < CACHE_MIN {
            return Err(("cache", format!("the cache must be at least {CACHE_MIN}")));
        }
        if self.redo < REDO_MIN {
            return Err(("redo", format!("the redo log must be at least {REDO_MIN}")));
        }
        match self.threads {
            None | Some(1..=1024) => Ok(()),
            Some(_) => Err(("threads", "threads must be from 1 to 1024".into())),
        }
    }
}

impl DiskConfig {
    fn validate(
        &self,
        ids: &mut BTreeSet<u16>,
        taken: &mut BTreeSet<Address>,
    ) -> Result<(), Mistake> {
        // The id of a removed disk is never used again, so ids may outrun the number of disks.
        check_id(self.id.0, u16::MAX, ids).map_err(|why| ("id", why))?;
        if ids.len() > DISKS_MAX.into() {
            return Err(("id", format!("a cluster has at most {DISKS_MAX} disks")));
        }
        check_address("address", &self.address, taken)?;
        self.monitor.iter().try_for_each(|address| check_address("monitor", address, taken))?;
        if self.size < DISK_SIZE_MIN || self.size.0 > 1 << 60 {
            return Err((
                "size",
                format!("the size must be at least {DISK_SIZE_MIN}, and under 1024PiB"),
            ));
        }
        Ok(())
    }
}

pub(super) fn check_id(id: u16, max: u16, taken: &mut BTreeSet<u16>) -> Result<(), String> {
    if !(1..=max).contains(&id) {
        return Err(format!("the id must be from 1 to {max}"));
    }
    if taken.insert(id) { Ok(()) } else { Err("that id is used twice".into()) }
}

fn check_address(
    key: &'static str,
    address: &Address,
    taken: &mut BTreeSet<Address>,
) -> Result<(), Mistake> {
    if taken.insert(address.clone()) {
        Ok(())
    } else {
        Err((key, format!("{address} is used twice")))
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::ClusterId;

    use super::*;
    use crate::config::Layout;

    #[test]
    fn a_configuration_reads_back_as_written() {
        let config = Layout::default().plan(ClusterId(7)).unwrap();
        assert_eq!(Config::parse(&config.to_toml()), Ok(config));
    }

    #[test]
    fn the_monitor_addresses_may_be_left_out() {
        let text = Layout::default().plan(ClusterId(7)).unwrap().to_toml();
        let lines: Vec<_> = text.lines().filter(|line| !line.starts_with("monitor")).collect();
        assert_eq!(Config::parse(&lines.join("\n")).unwrap().instances[0].monitor, None);
    }

    #[test]
    fn a_mistake_is_reported_with_its_line() {
        let good = Layout::default().plan(ClusterId(7)).unwrap().to_toml();
        for (from, to, complaint) in [
            ("version = 1", "version = 2", "only version 1"),
            ("tls = false", "tls = maybe", "must be quoted"),
            ("cache = \"1GiB\"", "cache = \"1 gig\"", "is not a size"),
            ("failure_group = 2", "failure_grope = 2", "unknown field"),
            ("\"127.0.0.1:5434\"", "\"127.0.0.1\"", "host:port"),
            ("id = 3", "id = 2", "instance 2: that id is used twice"),
            ("127.0.0.1:5634", "127.0.0.1:5433", "disk 2: 127.0.0.1:5433 is used twice"),
            ("127.0.0.1:6134", "127.0.0.1:6033", "disk 2: 127.0.0.1:6033 is used twice"),
            ("127.0.0.1:5434", "127.0.0.1:99999", "host:port"),
            ("cache = \"1GiB\"", "cache = \"1KiB\"", "must be at least"),
            ("id = 2", "id = -2", "expected u16"),
            ("user = ", "tls = ", "duplicate key"),
            ("[[disk]]", "[[disk]", "expected"),
        ] {
            let line = 1 + good.lines().position(|line| line.contains(from)).unwrap();
            let error = Config::parse(&good.replacen(from, to, 1)).unwrap_err();
            assert!(error.message.contains(complaint), "{error}");
            assert_eq!(error.line, line, "{error}");
        }
    }
}
