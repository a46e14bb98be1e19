//! Heartbeats over the network. Each node calls every other, and each call and each answer is a
//! [`Beat`]. Only an answer counts as contact, since only it shows that both ways work.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use conclave_runtime::{Listener, Stream, Task};
use conclave_transport::{Connection, Error, Lobby, Permit, Purpose};
use conclave_types::NodeId;

use super::Agent;
use super::trials::Trials;
use crate::knowledge::Exchange;
use crate::record::Record;
use crate::report::Beat;

impl Agent {
    pub(super) async fn keep_peer_links(self: Arc<Self>) {
        let mut links: BTreeMap<NodeId, (String, Task<()>)> = BTreeMap::new();
        let mut trials = Trials::new();
        loop {
            let alarm = self.alarm.get();
            self.keep_trials(&mut trials);
            let wanted = self.know(|knowledge| knowledge.peer_addresses());
            links.retain(|node, (address, _)| wanted.get(node) == Some(address));
            for (node, address) in wanted {
                links.entry(node).or_insert_with(|| {
                    let watcher = self.clone().watch_peer(node, address.clone());
                    (address, self.runtime.spawn_owned(watcher))
                });
            }
            let gap = self.know(|knowledge| knowledge.least_gap());
            self.rest_at_least(gap, self.settings().beat_period, alarm).await;
        }
    }

    async fn watch_peer(self: Arc<Self>, node: NodeId, address: String) {
        let (runtime, credentials) = (&self.runtime, &self.config.credentials);
        loop {
            let (alarm, asked) = (self.alarm.get(), runtime.now());
            let dial =
                conclave_transport::connect(runtime, credentials, &address, Purpose::Heartbeat);
            match runtime.timeout(self.settings().disk.connect_timeout, dial).await {
                Ok(Ok(connection)) => {
                    let Err(error) = self.call_peer(node, connection).await;
                    tracing::debug!(%node, %error, "a heartbeat connection ended");
                    // Calling again at once tells a dead peer from a broken connection.
                    runtime.sleep_until(asked + self.settings().hurried_period).await;
                }
                Ok(Err(Error::TimedOut)) | Err(_) => {}
                Ok(Err(_)) => {
                    self.know(|knowledge| knowledge.peer_refused(node, asked));
                    let gap = self.know(|knowledge| knowledge.least_gap_between_calls());
                    self.rest_at_least(gap, self.settings().beat_period, alarm).await;
                }
            }
        }
    }

    async fn call_peer(&self, node: NodeId, connection: Connection) -> Result<Infallible, Error> {
        let Connection { mut reader, mut writer } = connection;
        loop {
            let (alarm, asked) = (self.alarm.get(), self.runtime.now());
            let call = async {
                let has_report = self.know(|knowledge| knowledge.reports_with_calls());
                writer.send(&self.beat_for(Some(node), has_report)).await?;
                reader.receive::<Beat>().await
            };
            let answer = self.runtime.timeout(self.settings().request_timeout, call).await;
            let Beat { report, settled } = answer.map_err(|_| Error::TimedOut)??;
            self.take_settled(settled.as_deref());
            let exchange = Exchange { asked, ended: self.runtime.now() };
            let peer = report.as_ref().map(|report| report.member_info.token);
            self.know(|knowledge| knowledge.peer_answered(node, report, exchange));
            // At uneven times, or calls could keep step with a peer that runs in fits and starts.
            let pause = self.settings().beat_period * self.runtime.random_in(40..100) as u32 / 100;
            let (pause, gap) =
                self.know(|it| (it.plan_next_call(peer, pause), it.least_gap_between_calls()));
            let hurry = async {
                if !gap.is_zero() {
                    self.runtime.sleep(gap).await;
                }
                self.rest_for(pause, alarm).await;
            };
            tokio::select! {
                biased;
                // A peer never speaks unasked, so this is its socket closing.
                ended = reader.next() => return Err(ended.err().unwrap_or(Error::Closed)),
                _ = self.runtime.timeout(pause, hurry) => {}
            }
        }
    }

    fn beat_for(&self, peer: Option<NodeId>, has_report: bool) -> Beat {
        let (report, settled) = self.know(|knowledge| {
            let report = has_report.then(|| knowledge.heartbeat()).flatten();
            (report, peer.and_then(|node| knowledge.settled_record_for(node)))
        });
        Beat { report, settled: settled.map(|record| record.encode()) }
    }

    fn take_settled(&self, bytes: Option<&[u8]>) {
        if let Some(Ok(record)) = bytes.map(Record::decode) {
            self.know(|knowledge| knowledge.learn_settled(record));
        }
    }

    pub(super) async fn answer_peers(self: Arc<Self>, listener: Listener) {
        let lobby = Lobby::default();
        loop {
            match listener.accept().await {
                Ok((stream, peer)) => {
                    let (agent, lobby) = (self.clone(), lobby.clone());
                    self.runtime.spawn(async move {
                        let Err(error) = agent.answer_peer(stream, &peer, &lobby).await;
                        tracing::debug!(peer, %error, "a caller's heartbeat connection ended");
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a heartbeat connection");
                    self.runtime.sleep(self.settings().beat_period).await;
                }
            }
        }
    }

    async fn answer_peer(
        &self,
        stream: Stream,
        peer: &str,
        lobby: &Lobby,
    ) -> Result<Infallible, Error> {
        let (runtime, credentials) = (&self.runtime, &self.config.credentials);
        let handshake = |mut permit: Permit| async move {
            permit.accept(runtime, credentials, stream, Purpose::Heartbeat).await
        };
        let Connection { mut reader, mut writer } = lobby.with_permit(peer, handshake).await?;
        loop {
            let answer = async {
                let Beat { report, settled } = reader.receive().await?;
                let caller = report.as_ref().map(|report| report.member_info.member.node);
                self.take_settled(settled.as_deref());
                self.know(|knowledge| report.map(|report| knowledge.peer_called(report)));
                writer.send(&self.beat_for(caller, true)).await
            };
            let answered = runtime.timeout(self.settings().request_timeout, answer).await;
            answered.map_err(|_| Error::TimedOut)??;
        }
    }
}
