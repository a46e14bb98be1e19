//! What one of a hub's workers does with each kind of message.

use std::collections::VecDeque;
use std::sync::Arc;

use conclave_plan::stop::Decline;
use conclave_routing::{Chain, Forwarded, Pauses, Worker};
use conclave_types::codec;

use super::hub::run_request;
use super::links::Runner;
use super::message::{Message, Reply};
use super::queueing::refused;
use super::reply::declined;
use super::stage::OpenChain;
use crate::server::Server;

pub(crate) struct HubWorker {
    server: Arc<Server>,
    runner: Runner,
    /// For each of the group's requests that is left, if it is a chain that can be run.
    opened: VecDeque<Option<OpenChain>>,
}

impl HubWorker {
    pub fn new(server: Arc<Server>) -> Self {
        Self { server, runner: Runner::default(), opened: VecDeque::new() }
    }
}

impl Worker for HubWorker {
    fn prepare<'a>(&mut self, group: impl Iterator<Item = &'a Forwarded>) {
        let (engine, stage) = (&self.server.engine, &mut self.runner.stage);
        self.opened.clear();
        for forwarded in group {
            if self.opened.is_empty() {
                stage.clear(engine, forwarded.arrived_at);
            }
            let (session, message) = Message::split_session(&forwarded.request);
            let chain = Message::chain_in(message).filter(|_| forwarded.refusal.is_none());
            let open = |it| forwarded.id.blamed_for(|| stage.open(engine, forwarded, session, it));
            self.opened.push_back(chain.and_then(open));
        }
        if self.opened.iter().any(Option::is_some) {
            stage.locate(engine);
        }
    }

    async fn run(&mut self, forwarded: &Forwarded, pauses: &Pauses) -> Option<Chain> {
        if let Some(chain) = &mut self.opened.pop_front().expect("it has been prepared") {
            return Some(self.runner.run_chain(forwarded, chain, pauses).await);
        }
        self.rest();
        Box::pin(answer(&self.server, forwarded)).await.map(|reply| forwarded.reply(&reply))
    }

    fn rest(&mut self) {
        self.runner.rest();
    }
}

/// For all but a chain that can be run. Returns the reply, unless it committed.
async fn answer(server: &Server, forwarded: &Forwarded) -> Option<Vec<u8>> {
    if let Some(refusal) = forwarded.refusal {
        return Some(codec::encode(&Reply::Lost(refused(refusal))));
    }
    let (engine, (session, message)) = (&server.engine, Message::split_session(&forwarded.request));
    match codec::decode_prefix(message).map(|(message, _)| message) {
        Ok(Message::Request(request)) => {
            run_request(
                server,
                &engine.clone().for_role(request.settings.payer()),
                (request, session),
                forwarded,
            )
            .await
        }
        Ok(Message::Farewell(number)) => {
            server.hosted_sessions.dismiss((forwarded.origin, number), engine.runtime().now());
            Some(Vec::new())
        }
        Ok(Message::Abandon(locker)) => {
            engine.runtime().probe("sql: a hub abandoned a commit in doubt");
            engine.locks().abandon(forwarded.origin, locker);
            Some(Vec::new())
        }
        Ok(Message::Cancel(pid)) => {
            engine.router().note_cancel(forwarded, pid);
            Some(Vec::new())
        }
        Ok(Message::Chain(_) | Message::PredictedChain(_)) => {
            Some(codec::encode(&Reply::Unacquainted))
        }
        Ok(Message::Session(_)) | Err(_) => {
            Some(codec::encode(&declined(engine, Decline::OtherPlans, None)))
        }
    }
}
