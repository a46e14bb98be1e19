//! Asking a process over HTTP.

use std::io::{Read, Write};
use std::net::TcpStream;

use conclave_types::{DiskId, NodeId};

use crate::{Process, Testbed};

impl Testbed {
    /// The status and the body that a process's monitor gives for `path`.
    pub fn get(&self, process: Process, path: &str) -> Option<(u16, String)> {
        http_get(&self.monitor_address(process)?, path)
    }

    pub fn monitor_address(&self, process: Process) -> Option<String> {
        let config = &self.deployment().config;
        let address = match process {
            Process::Instance(id) => &config.instance(NodeId(id))?.monitor,
            Process::Disk(id) => &config.disk(DiskId(id))?.monitor,
        };
        address.as_ref().map(ToString::to_string)
    }
}

/// It asks in version 1.0, so that no answer comes in chunks.
pub fn http_get(address: &str, path: &str) -> Option<(u16, String)> {
    let (mut stream, mut answer) = (TcpStream::connect(address).ok()?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: conclave\r\n\r\n").as_bytes()).ok()?;
    stream.read_to_string(&mut answer).ok()?;
    let (head, body) = answer.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
}
