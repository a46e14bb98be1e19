//! What stands between the clients and the instances.

use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::Address;

/// The table `[clients]`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    /// The certificate is good for these, besides the instances' hosts.
    pub names: Vec<Host>,
    /// Connections from these must begin with a header of the PROXY protocol. No others may.
    pub proxies: Vec<Network>,
}

impl Clients {
    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A host name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Host(pub String);

/// An IP address, or a range as in `10.1.0.0/24`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Network(pub IpNet);

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let host = Address::is_host(text).then(|| Self(text.to_owned()));
        host.ok_or_else(|| format!("`{text}` is not a host name or an IP address"))
    }
}

impl FromStr for Network {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let network = text.parse::<IpAddr>().map(IpNet::from).or_else(|_| text.parse());
        network
            .map(Self)
            .map_err(|_| format!("`{text}` is not an IP address, or a range such as 10.1.0.0/24"))
    }
}

impl TryFrom<String> for Host {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl TryFrom<String> for Network {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Network> for String {
    fn from(network: Network) -> Self {
        network.0.to_string()
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::ClusterId;

    use crate::config::{Config, Layout};

    #[test]
    fn names_and_proxies_read_back_and_mistakes_have_their_line() {
        let plain = Layout::default().plan(ClusterId(7)).unwrap().to_toml();
        let good = format!(
            "{plain}[clients]\nnames = [\"db.example\"]\nproxies = [\"10.1.0.0/24\", \"::1\"]"
        );
        let config = Config::parse(&good).unwrap();
        assert_eq!(Config::parse(&config.to_toml()), Ok(config));
        for (from, to, line) in
            [("db.example", "db example", 2), ("/24", "/33", 3), ("::1", "lb", 3)]
        {
            let error = Config::parse(&good.replace(from, to)).unwrap_err();
            assert!(error.message.contains("is not a"), "{error}");
            assert_eq!(error.line, plain.lines().count() + line);
        }
    }
}
