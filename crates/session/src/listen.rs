//! Gives a session the notifications of the channels that it listens on.

use std::time::Duration;

use conclave_execute::{Engine, notify};
use conclave_plan::protocol::{Client, Disconnected, Response};
use conclave_plan::stop::{Flow, Stop};
use conclave_runtime::Bug;
use conclave_value::{Encoding, SqlError};

use crate::scout::Scout;
use crate::{Session, State};

/// A failure may block the queue's pages. The client must not wait for that.
const PATIENCE: Duration = Duration::from_millis(250);

impl Session {
    /// How long an idle connection should wait before [`Self::hear`], if it listens at all.
    pub fn listening_period(&self) -> Option<Duration> {
        let period = Duration::from_millis(if self.has_more_to_hear { 0 } else { 20 });
        (!self.configuration.channels.is_empty()).then_some(period)
    }

    /// Queues the next notifications. After an error the connection must be closed, since some are lost.
    pub async fn hear(&mut self, engine: &Engine, client: &mut dyn Client) -> Result<(), SqlError> {
        self.has_more_to_hear = false;
        let reading = engine.unless_given_up(None, self.read_queue(engine, client));
        match engine.runtime().timeout(PATIENCE, reading).await {
            Ok(Some(Err(Stop::Error(error)))) => Err(error),
            // It goes on from the same place next time.
            _ => Ok(()),
        }
    }

    /// An error would pass for the request's, so it ends the session.
    pub(super) async fn hear_in_request(&mut self, engine: &Engine, client: &mut dyn Client) {
        if let Err(error) = self.hear(engine, client).await {
            self.identity.canceller.terminate_with(|| error);
        }
    }

    /// Must precede a transaction in which it may stop listening.
    pub(super) async fn hear_backlog(
        &mut self,
        engine: &Engine,
        client: &mut dyn Client,
    ) -> Result<(), Disconnected> {
        self.hear_in_request(engine, client).await;
        let end = self.queue_end;
        while self.has_more_to_hear && self.heard < end {
            client.flush().await?;
            self.hear_in_request(engine, client).await;
        }
        Ok(())
    }

    async fn read_queue(&mut self, engine: &Engine, client: &mut dyn Client) -> Flow<()> {
        let channels = &self.configuration.channels;
        let Some(start) = channels.values().min().map(|&first| self.heard.max(first)) else {
            return Ok(());
        };
        let scout = Scout::sent(&mut self.scout, engine, channels, start);
        if !matches!(self.state, State::Idle) {
            return Ok(());
        }
        let end = notify::end_of_queue(engine).await?;
        if start < end {
            let (rows, next) = match scout.first_finds() {
                Some(finds) => finds,
                None => match notify::read(engine, channels, (start, end), 1).await {
                    Err(stop) => scout.first_finds().ok_or(stop)?,
                    Ok(read) => read,
                },
            };
            for (position, row) in &rows {
                for (channel, payload) in row
                    .sent
                    .iter()
                    .filter(|it| channels.get(&it.0).is_some_and(|it| it <= position))
                {
                    let channel = notify::shown_name(channel);
                    if self.configuration.encoding != Encoding::Utf8 {
                        let mut text = [channel, payload].concat().into_bytes();
                        self.configuration.encoding.convert_from(0, &mut text)?;
                    }
                    client.send(Response::Notification { pid: row.pid, channel, payload });
                }
            }
            let next = if engine.runtime().planted(Bug::ListenerSkipsBacklog) { end } else { next };
            (self.heard, self.has_more_to_hear, self.queue_end) = (next, next < end, end);
        }
        if !self.has_more_to_hear {
            scout.rest();
        }
        Ok(())
    }
}
