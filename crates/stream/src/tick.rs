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
use conclave_runtime::Bug;
use conclave_types::{Member, codec};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::service::Call;
use crate::{Break, Result, Rings, Time, for_now, rings_of};

/// A clock that has gone back further has no say. A smaller step only makes the commits of a while share one time.
const CLOCK_STEP_MAX: Duration = Duration::from_secs(60);

pub(crate) struct Tick {
    pub view: Arc<View>,
    /// As of a commit that follows all within the tick.
    pub boundary: CommitHeader,
    pub rings: Rings,
    /// By the clocks of most members.
    pub began: Time,
    pub ended: Time,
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
    now: Time,
    log: LogSpan,
}

/// A member's part.
pub(crate) async fn answer(pages: &Pages, round: Round) -> Result<Answer> {
    match round {
        Round::Tell => {}
        Round::Raise(boundary) => pages.clock().observe(boundary),
        Round::OutwaitWriters => pages.outwait_writers().await,
        Round::End => pages.durable(pages.log_end()).await.map_err(for_now)?,
    }
    let now = pages.runtime().wall_clock().into();
    Ok(Answer { reading: pages.clock().reading(), now, log: pages.logs().span() })
}

impl Tick {
    /// The last tick has `closed` the stream up to that time.
    pub async fn close(pages: &Pages, closed: Time) -> Result<Self> {
        let (runtime, clock, view) = (pages.runtime(), pages.clock(), pages.membership().view());
        let start = runtime.now();
        let told = ask_all(pages, &view, Round::Tell).await?;
        let spent = (runtime.now() - start).as_micros() as u64 + 1;
        let began = Time(median_time(&told, closed)?.0.saturating_sub(spent));
        clock.enter(view.duties_since);
        told.iter().for_each(|answer| clock.observe(answer.reading));
        let (mut timestamp, mut unix_micros) = (clock.now(), clock.unix_micros());
        if runtime.planted(Bug::TickEndsRaggedly) {
            (timestamp, unix_micros) = (u64::MAX, u64::MAX);
        }
        let raised = ask_all(pages, &view, Round::Raise(clock.reading())).await?;
        raised.iter().for_each(|answer| clock.observe(answer.reading));
        let generation = clock.generation();
        if generation > view.duties_since {
            return Err(for_now("the members are changing"));
        }
        let ends = ask_all(pages, &view, Round::End).await?;
        let lives = pages.logs().lives().await.map_err(for_now)?;
        assert!(
            lives.iter().all(|it| it.end.is_some() || !view.has_evicted(it.member)),
            "listing seals the logs of the dead"
        );
        // Members that have all been evicted would find that nothing happens any more.
        pages.confirm().await.map_err(for_now)?;
        let (rings, _) = rings_of(&view, lives, &Vec::from_iter(ends.iter().map(|it| it.log)));
        let position = Position { generation, timestamp, index: u32::MAX };
        let boundary = CommitHeader { position, unix_micros, ..CommitHeader::default() };
        Ok(Self { view, boundary, rings, began, ended: median_time(&ends, closed)? })
    }
}

/// The first two rounds of a tick. Afterwards every member knows of the time, so it outlasts any of them.
pub(crate) async fn next_time(pages: &Pages, floor: Time) -> Result<Time> {
    let (clock, view) = (pages.clock(), pages.membership().view());
    let told = ask_all(pages, &view, Round::Tell).await?;
    told.iter().for_each(|answer| clock.observe(answer.reading));
    let time = Time(clock.date_uniquely(floor.max(pages.runtime().wall_clock().into()).0));
    ask_all(pages, &view, Round::Raise(clock.reading())).await.map(|_| time)
}

pub(crate) async fn ask_all(pages: &Pages, view: &View, round: Round) -> Result<Vec<Answer>> {
    let (runtime, call) = (pages.runtime(), &codec::encode(&Call::Tick(round)));
    let ask = |member: Member| async move {
        if runtime.buggify("stream: a member is asked late") {
            runtime.sleep(Duration::from_millis(runtime.random_in(0..30))).await;
        }
        let reply = pages.membership().mesh().call(member, Channel::Stream, call).await;
        codec::decode::<Result<_>>(&reply.map_err(for_now)?).expect("members speak one protocol")
    };
    try_join_all(view.members.iter().copied().map(ask)).await
}

fn median_time(answers: &[Answer], closed: Time) -> Result<Time, Break> {
    let mut times = Vec::from_iter(answers.iter().map(|answer| answer.now));
    times.retain(|&time| closed.since(time) <= CLOCK_STEP_MAX);
    let last = times.len().checked_sub(1).ok_or(Break::ClockWentBack)?;
    Ok(*times.select_nth_unstable(last / 2).1)
}
