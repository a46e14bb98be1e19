//! Gives a session the notifications of the channels that it listens on.

use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::notify::{self, Stretch};
use conclave_plan::protocol::{Client, Disconnected, Response};
use conclave_plan::stop::{Flow, Stop, error};
use conclave_runtime::Bug;
use conclave_value::{Encoding, SqlError};

use crate::scout::{Listener, Scout};
use crate::{Session, State};

/// A failure may block the queue's pages. The client must not wait for that.
const PATIENCE: Duration = Duration::from_millis(250);
/// Within the limit of a request.
const LAST_PATIENCE: Duration = Duration::from_secs(8);
const PERIOD: Duration = Duration::from_millis(20);

impl Session {
    /// How long an idle connection should wait before [`Self::hear`], if it listens at all.
    pub fn listening_period(&self) -> Option<Duration> {
        let period = if self.has_more_to_hear { Duration::ZERO } else { PERIOD };
        (!self.configuration.channels.is_empty()).then_some(period)
    }

    /// Queues the next notifications. After an error the connection must be closed, since some are lost.
    pub async fn hear(&mut self, engine: &Engine, client: &mut dyn Client) -> Result<(), SqlError> {
        self.has_more_to_hear = false;
        if self.send_scout(engine).is_some() && matches!(self.state, State::Idle) {
            self.hear_within(PATIENCE, engine, client).await?;
        }
        Ok(())
    }

    /// An error would pass for the request's, so it ends the session.
    pub(super) async fn hear_in_request(&mut self, engine: &Engine, client: &mut dyn Client) {
        if let Err(error) = self.hear(engine, client).await {
            self.identity.canceller.terminate_with(|| error);
        }
    }

    /// Must precede a transaction in which it may stop listening. If a failure is in the way, it waits only once it
    /// `will_stop`, and ends the session rather than lose any in silence.
    pub(super) async fn hear_backlog(
        &mut self,
        engine: &Engine,
        client: &mut dyn Client,
        will_stop: bool,
    ) -> Result<(), Disconnected> {
        let (runtime, canceller, mut goal) =
            (engine.runtime(), self.identity.canceller.clone(), None);
        let patience = if will_stop { LAST_PATIENCE } else { PATIENCE };
        let mut deadline = runtime.now() + patience;
        self.has_unheard_backlog = true;
        let error = loop {
            let outcome = tokio::select! {
                biased;
                outcome = self.hear_within(deadline - runtime.now(), engine, client) => outcome,
                () = canceller.cancelled() => return Ok(()),
            };
            let waits = will_stop && !engine.database().membership().is_evicted();
            match outcome {
                Ok(Some(end)) if self.has_more_to_hear && self.heard < *goal.get_or_insert(end) => {
                    client.flush().await?;
                    deadline = runtime.now() + patience;
                }
                Ok(None) if waits && runtime.now() < deadline => runtime.sleep(PERIOD).await,
                Ok(None) if waits => {
                    break error!(
                        CANNOT_CONNECT_NOW,
                        "a failure keeps this listener from its last notifications"
                    );
                }
                Ok(end) => {
                    self.has_unheard_backlog = end.is_none();
                    return Ok(());
                }
                Err(error) => break error,
            }
        };
        self.identity.canceller.terminate_with(|| error);
        Ok(())
    }

    /// Returns where the queue ends, unless a failure is in the way. The scout then reads on, however long that takes.
    async fn hear_within(
        &mut self,
        patience: Duration,
        engine: &Engine,
        client: &mut dyn Client,
    ) -> Result<Option<u64>, SqlError> {
        let reading = engine.unless_given_up(None, self.read_queue(engine, client));
        match engine.runtime().timeout(patience, reading).await {
            Ok(Some(Ok(end))) => Ok(Some(end)),
            Ok(Some(Err(Stop::Error(error)))) => Err(error),
            _ => {
                self.scout.iter().for_each(|scout| scout.tell(Listener::Stuck));
                Ok(None)
            }
        }
    }

    /// Returns it with the next position to be heard, if the session listens.
    fn send_scout(&mut self, engine: &Engine) -> Option<(&Scout, u64)> {
        let channels = &self.configuration.channels;
        let start = self.heard.max(*channels.values().min()?);
        Some((Scout::sent(&mut self.scout, engine, channels, start), start))
    }

    async fn read_queue(&mut self, engine: &Engine, client: &mut dyn Client) -> Flow<u64> {
        self.has_more_to_hear = false;
        if let Some(finds) = self.send_scout(engine).and_then(|(scout, _)| scout.finds()) {
            self.pass_on(finds, client)?;
        }
        let channels = self.configuration.channels.clone();
        let Some((scout, start)) = self.send_scout(engine) else { return Ok(self.heard) };
        let end = notify::end_of_queue(engine).await?;
        if start < end {
            let (rows, next) = match notify::read(engine, &channels, (start, end), 1).await {
                Err(stop) => scout.finds().ok_or(stop)?,
                Ok(read) => read,
            };
            let next =
                if engine.runtime().planted(Bug("ListenerSkipsBacklog")) { end } else { next };
            self.pass_on((rows, next), client)?;
            self.has_more_to_hear = next < end;
        }
        if !self.has_more_to_hear {
            self.scout.iter().for_each(|scout| scout.tell(Listener::Abreast));
        }
        Ok(end)
    }

    fn pass_on(&mut self, (rows, next): Stretch, client: &mut dyn Client) -> Flow<()> {
        let (channels, encoding) = (&self.configuration.channels, self.configuration.encoding);
        for (position, row) in &rows {
            for (channel, payload) in
                row.sent.iter().filter(|it| channels.get(&it.0).is_some_and(|it| it <= position))
            {
                let channel = notify::shown_name(channel);
                if encoding != Encoding::Utf8 {
                    encoding.convert_from(0, &mut [channel, payload].concat().into_bytes())?;
                }
                client.send(Response::Notification { pid: row.pid, channel, payload });
            }
        }
        self.heard = next;
        Ok(())
    }
}
