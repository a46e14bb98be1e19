//! Finding how far the logs can be merged, without holding up any commit.
//!
//! A tick takes three rounds of calls to all members of one view:
//!
//! 1. Each tells its clock. The greatest is the *boundary*, so all that was acknowledged before lies within it.
//! 2. Each raises its clock to the boundary. From here on no commit gets a rank within it, and no joiner does.
//! 3. Each tells the end of its log, once that is durable.
//!
//! A commit within the boundary held its latches before the third round. Whatever it rests on had been appended
//! by then, and so lies before those ends. It may itself be appended later, and then belongs to the next tick.

use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::View;
use conclave_mesh::Channel;
use conclave_pages::{CommitHeader, Pages, Position, Reading};
use conclave_redo::LogSpan;
use conclave_runtime::{Bug, Instant};
use conclave_types::{Level, Member, codec};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::dating::Clocks;
use crate::service::Call;
use crate::{Result, Rings, Time, for_now, rings_of};

pub(crate) struct Tick {
    pub view: Arc<View>,
    /// As of a commit that follows all within the tick.
    pub boundary: CommitHeader,
    pub rings: Rings,
    pub clocks: Clocks,
    /// Whether it may promise that the database has no other commits up to its start.
    pub closes_time: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Round {
    Tell,
    Raise(Reading),
    End,
    /// No part of a tick. Every commit that has a position is then in its log, or has given up.
    OutwaitWriters,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    reading: Reading,
    /// The time of day at the instant of that reading.
    now: Time,
    log: LogSpan,
    /// See [`conclave_pages::Clock::lagged_until`]. From level 7 on it follows the answer.
    #[serde(skip)]
    lagged_until: u64,
}

/// A member's part.
pub(crate) async fn reply(pages: &Pages, round: Round) -> Vec<u8> {
    let mut reply = codec::encode(&answer(pages, round).await);
    if pages.membership().view().level >= Level::V0_7 {
        codec::encode_into(&pages.clock().lagged_until(), &mut reply);
    }
    reply
}

fn decode_reply(reply: &[u8]) -> Result<Answer> {
    let (answer, rest): (Result<Answer>, _) =
        codec::decode_prefix(reply).expect("members speak one protocol");
    Ok(Answer { lagged_until: codec::decode(rest).unwrap_or_default(), ..answer? })
}

async fn answer(pages: &Pages, round: Round) -> Result<Answer> {
    let clock = pages.clock();
    match round {
        Round::Tell => {}
        Round::Raise(boundary) => {
            clock.steer();
            clock.observe(boundary);
        }
        Round::OutwaitWriters => pages.outwait_writers().await,
        Round::End => pages.durable(pages.log_end()).await.map_err(for_now)?,
    }
    if clock.day().is_in_doubt() {
        clock.day().compare().await;
    }
    let reading = clock.fresh_reading();
    let now = Time(reading.steady_time().saturating_sub_signed(clock.lead()));
    Ok(Answer { reading, now, log: pages.logs().span(), lagged_until: 0 })
}

impl Tick {
    pub async fn close(pages: &Pages) -> Result<Self> {
        let (runtime, clock, view) = (pages.runtime(), pages.clock(), pages.membership().view());
        let start = runtime.raw_now();
        ask_all(pages, &view, Round::Tell).await?;
        clock.enter(view.duties_since);
        let (mut timestamp, mut unix_micros) = (clock.now(), clock.unix_micros());
        if runtime.planted(Bug("TickEndsRaggedly")) {
            (timestamp, unix_micros) = (u64::MAX, u64::MAX);
        }
        ask_all(pages, &view, Round::Raise(clock.fresh_reading())).await?;
        let generation = clock.generation();
        if generation > view.duties_since {
            return Err(for_now("the members are changing"));
        }
        let ends = ask_all(pages, &view, Round::End).await?;
        let ended = clock.steady_time();
        let began = ended.saturating_sub((runtime.raw_now() - start).as_micros() as u64 + 1);
        let lead = |Answer { reading, now, .. }: &Answer| {
            reading.steady_time().wrapping_sub(now.0).cast_signed()
        };
        let mut leads = Vec::from_iter(ends.iter().map(lead).zip(view.members.iter().copied()));
        leads.sort_unstable();
        let lives = pages.logs().lives().await.map_err(for_now)?;
        assert!(
            lives.iter().all(|it| it.end.is_some() || !view.has_evicted(it.member)),
            "listing seals the logs of the dead"
        );
        // Members that have all been evicted would find that nothing happens any more.
        pages.confirm().await.map_err(for_now)?;
        let (mut rings, _) = rings_of(&view, lives, &Vec::from_iter(ends.iter().map(|it| it.log)));
        crate::discards::look_up(pages, &mut rings).await?;
        let position = Position { generation, timestamp, index: u32::MAX };
        let boundary = CommitHeader { position, unix_micros, ..CommitHeader::default() };
        let closes_time = view.demotion.is_none();
        let lagged_until = ends.iter().map(|it| it.lagged_until).fold(0, u64::max);
        let lagged_until = if runtime.planted(Bug("StreamIgnoresLags")) { 0 } else { lagged_until };
        let clocks = Clocks { began, ended, leads, lagged_until };
        Ok(Self { view, boundary, rings, clocks, closes_time })
    }
}

/// The time of day at an earlier `instant` of the raw clock, as most members have it. Of two that are as good it takes the
/// earlier: clients send again only what came after it.
pub(crate) async fn time_of_day_at(pages: &Pages, instant: Instant) -> Result<Time> {
    let (runtime, asked) = (pages.runtime(), pages.runtime().raw_now());
    let answers = ask_all(pages, &pages.membership().view(), Round::Tell).await?;
    let mut times = Vec::from_iter(answers.iter().map(|answer| answer.now));
    let (answered, own) = (runtime.raw_now(), Time::from(pages.clock().day().now()));
    times.sort_unstable();
    let median = times[(times.len() - 1) / 2];
    let back = |time: Time, at: Instant| time.0.saturating_sub((at - instant).as_micros() as u64);
    Ok(Time(back(own, answered).clamp(back(median, answered), back(median, asked))))
}

/// This member's clock hears of each answer.
pub(crate) async fn ask_all(pages: &Pages, view: &View, round: Round) -> Result<Vec<Answer>> {
    let (runtime, call) = (pages.runtime(), &codec::encode(&Call::Tick(round)));
    let ask = |member: Member| async move {
        if runtime.buggify("stream: a member is asked late") {
            runtime.sleep(Duration::from_millis(runtime.random_in(0..30))).await;
        }
        let reply = pages.membership().mesh().call(member, Channel::Stream, call).await;
        decode_reply(&reply.map_err(for_now)?).inspect(|it| pages.clock().observe(it.reading))
    };
    try_join_all(view.members.iter().copied().map(ask)).await
}
