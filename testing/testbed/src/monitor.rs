//! Asking a process over HTTP.

use std::io::{Read, Write};
use std::net::TcpStream;

use conclave_types::{DiskId, NodeId};

use crate::{Process, Testbed};

impl Testbed {
    /// The status and the body that a process's monitor gives for `path`.
    pub fn get(&self, process: Process, path: &str) -> Option<(u16, String)> {
        let config = &self.deployment().config;
        let address = match process {
            Process::Instance(id) => &config.instance(NodeId(id))?.monitor,
            Process::Disk(id) => &config.disk(DiskId(id))?.monitor,
        };
        let (mut stream, mut answer) =
            (TcpStream::connect(address.as_ref()?.to_string()).ok()?, String::new());
        stream
            .write_all(format!("GET {path} HTTP/1.1\r\nHost: conclave\r\n\r\n").as_bytes())
            .ok()?;
        stream.read_to_string(&mut answer).ok()?;
        let (head, body) = answer.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
    }
}
