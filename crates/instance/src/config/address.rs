//! Where a process is reached.

use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// A host name or IP address, and a port. Written `host:port`, or `[::1]:port`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    pub fn shares_a_machine_with(&self, other: &Self) -> bool {
        self.host == other.host || (self.is_loopback() && other.is_loopback())
    }

    pub(super) fn is_host(host: &str) -> bool {
        let in_name = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        host.parse::<IpAddr>().is_ok() || (!host.is_empty() && host.chars().all(in_name))
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parsed = text.rsplit_once(':').and_then(|(host, port)| {
            let host = host.trim_start_matches('[').trim_end_matches(']').to_owned();
            Some(Self { host, port: port.parse().ok()? })
        });
        parsed
            .filter(|address| Self::is_host(&address.host) && address.port != 0)
            .ok_or_else(|| format!("`{text}` is not an address of the form host:port"))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]:{}", self.host, self.port),
            false => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}
