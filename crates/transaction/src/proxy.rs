//! Having another member look ahead in the runs.
//!
//! The hub and its standbys need their memory for pages. Where that leaves too little for the filters,
//! one message to a member that has them replaces a read for each layer. What comes back are ordinary
//! findings, on which no answer depends.

use std::sync::Arc;

use conclave_mesh::Channel;
use conclave_types::{Member, codec};
use parking_lot::RwLock;

use crate::Database;
use crate::access_set::Touch;
use crate::findings::{Findings, Lack};

/// The members that look ahead for this one. There are none while its own memory will do.
#[derive(Default)]
pub(crate) struct Proxies(RwLock<Vec<Member>>);

impl Proxies {
    pub fn are_wanted(&self) -> bool {
        !self.0.read().is_empty()
    }
}

impl Database {
    pub fn set_proxies(&self, members: Vec<Member>) {
        *self.0.proxies.0.write() = members;
    }

    /// A proxy that is late is not asked again until it has been named anew.
    pub(crate) async fn ask_proxy(&self, touches: &[&Touch]) -> Option<bytes::Bytes> {
        let (runtime, proxies) = (&self.0.runtime, &self.0.proxies.0);
        let proxy = {
            let proxies = proxies.read();
            proxies[(!proxies.is_empty()).then(|| runtime.random() as usize % proxies.len())?]
        };
        let call = self.0.membership.mesh().call(proxy, Channel::Lookups, &codec::encode(&touches));
        let findings = runtime.timeout(self.0.settings.proxy_patience, call).await;
        let findings = findings.ok().and_then(Result::ok);
        match findings {
            Some(_) => runtime.probe("transaction: a proxy looked ahead"),
            None => proxies.write().retain(|&other| other != proxy),
        }
        findings
    }

    pub(crate) fn serve_as_proxy(&self) {
        let weak = Arc::downgrade(&self.0);
        self.0.membership.mesh().serve_calls(Channel::Lookups, move |_, message| {
            let touches: Vec<Touch> = codec::decode(&message).expect("a member sends only touches");
            let database = weak.upgrade().map(Database);
            async move {
                let mut findings = Findings::default();
                if let Some(database) = database {
                    let is_open = |it: &&Touch| findings.settle(&database, it) == Lack::Read;
                    let open = Vec::from_iter(touches.iter().filter(is_open));
                    findings.read(&database, &open).await;
                }
                findings.into_bytes()
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_touches() {
        conclave_simulator::fuzz_codec!(Vec<Touch>);
    }
}
