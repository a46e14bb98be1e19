//! What one of a hub's workers does with each kind of message.

use std::collections::VecDeque;
use std::sync::Arc;

use conclave_plan::stop::Decline;
use conclave_routing::{Chain, Forwarded, Pauses, Worker};
use conclave_types::codec;

use super::hub::{Duties, run_request};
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
    let (request, duties) = match codec::decode_prefix(message).map(|it| it.0) {
        Ok(Message::Request(request)) => (request, Duties::default()),
        Ok(Message::Stay { is_proved, request }) => {
            (request, Duties { is_proved, tells_of_release: true })
        }
        other => return Some(answer_at_once(server, forwarded, other.ok())),
    };
    let engine = &engine.clone().for_role(request.settings.payer());
    run_request(server, engine, (request, session, duties), forwarded).await
}

/// For a message that runs nothing. It is absent if it could not be decoded.
fn answer_at_once(server: &Server, forwarded: &Forwarded, message: Option<Message>) -> Vec<u8> {
    let engine = &server.engine;
    match message {
        Some(Message::Farewell(number)) => {
            server.hosted_sessions.dismiss((forwarded.origin, number), engine.runtime().now());
            Vec::new()
        }
        Some(Message::Abandon(locker)) => {
            engine.runtime().probe("sql: a hub abandoned a commit in doubt");
            engine.locks().abandon(forwarded.origin, locker);
            Vec::new()
        }
        Some(Message::Cancel(pid)) => {
            engine.router().note_cancel(forwarded, pid);
            Vec::new()
        }
        Some(Message::Chain(_) | Message::PredictedChain(_)) => codec::encode(&Reply::Unacquainted),
        _ => codec::encode(&declined(engine, Decline::OtherPlans, None)),
    }
}
