//! `inet`: an address of either version of IP, with the length of its network's prefix.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, Type, Value};

/// The fields are in the order by which PostgreSQL sorts. An address of version 4 is in the highest bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Inet {
    is_v6: bool,
    network: u128,
    prefix: u8,
    address: u128,
}

impl Inet {
    pub(crate) const BYTES: usize = 34;

    fn new(address: IpAddr, prefix: Option<u8>) -> Option<Self> {
        let (address, width) = match address {
            IpAddr::V4(it) => (u128::from(it.to_bits()) << 96, 32),
            IpAddr::V6(it) => (it.to_bits(), 128),
        };
        let prefix = prefix.unwrap_or(width);
        let network = address & !u128::MAX.unbounded_shr(prefix.into());
        (prefix <= width).then_some(Self { is_v6: width == 128, network, prefix, address })
    }

    pub(crate) fn value(self) -> Value {
        Value::Inet(Arc::new(self))
    }

    pub(crate) fn host(&self) -> IpAddr {
        match self.is_v6 {
            true => IpAddr::V6(self.address.into()),
            false => IpAddr::V4(((self.address >> 96) as u32).into()),
        }
    }

    pub(crate) fn prefix(&self) -> u8 {
        self.prefix
    }

    /// Whether the network of `other` is this one, or a part of it.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        let is_inside = (self.network ^ other.network).leading_zeros() >= self.prefix.into();
        self.is_v6 == other.is_v6 && self.prefix <= other.prefix && is_inside
    }

    pub(crate) fn parse(text: &str) -> Result<Self> {
        let (host, prefix) = text.split_once('/').map_or((text, None), |(a, b)| (a, Some(b)));
        let is_numeric = text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'/'));
        let prefix = prefix.map(|it| it.parse().ok().filter(|_| !it.starts_with('+')).ok_or(()));
        match (host.parse(), prefix.transpose()) {
            (Ok(address), Ok(prefix)) if let Some(inet) = Self::new(address, prefix) => Ok(inet),
            (Err(_), Ok(_)) if is_numeric && host.split('.').all(|it| it.parse::<u8>().is_ok()) => {
                Err(SqlError::unsupported("this notation of an address"))
            }
            _ => Err(SqlError::invalid_input(Type::Inet, text)),
        }
    }

    /// They sort as the values do.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let Self { is_v6, network, prefix, address } = self;
        [&[is_v6.into()][..], &network.to_be_bytes(), &[prefix], &address.to_be_bytes()].concat()
    }

    pub(crate) fn from_bytes(bytes: [u8; Self::BYTES]) -> Option<Self> {
        let address = u128::from_be_bytes(*bytes.last_chunk()?);
        let unchecked = Self { is_v6: bytes[0] != 0, network: 0, prefix: bytes[17], address };
        Self::new(unchecked.host(), Some(unchecked.prefix)).filter(|it| it.to_bytes() == bytes)
    }

    pub(crate) fn from_binary(bytes: &[u8]) -> Option<Self> {
        match *bytes {
            [2, prefix, _, 4, ref rest @ ..] => {
                Self::new(<[u8; 4]>::try_from(rest).ok()?.into(), Some(prefix))
            }
            [3, prefix, _, 16, ref rest @ ..] => {
                Self::new(<[u8; 16]>::try_from(rest).ok()?.into(), Some(prefix))
            }
            _ => None,
        }
    }

    pub(crate) fn write_binary(&self, output: &mut Vec<u8>) {
        let (family, length) = if self.is_v6 { (3, 16) } else { (2, 4) };
        output.extend([family, self.prefix, 0, length]);
        output.extend(&self.address.to_be_bytes()[..length.into()]);
    }

    /// As PostgreSQL writes it, which keeps the old notation for version 4 within version 6.
    pub(crate) fn host_text(&self) -> String {
        match self.is_v6 && (1 << 16..1 << 32).contains(&self.address) {
            true => format!("::{}", std::net::Ipv4Addr::from(self.address as u32)),
            false => self.host().to_string(),
        }
    }
}

impl fmt::Display for Inet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.is_v6, self.prefix) {
            (true, 128) | (false, 32) => formatter.write_str(&self.host_text()),
            (_, prefix) => write!(formatter, "{}/{prefix}", self.host_text()),
        }
    }
}
