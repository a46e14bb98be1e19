//! Reading a slot for a client, and moving it on as that confirms (invariant 3).

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_plan::replication::{Chunk, Decision, FeedOptions, Transmission, in_doubt};
use conclave_plan::stop::{blames_a_failure, error, not_serving};
use conclave_runtime::{Bug, Instant, Watched};
use conclave_stream::{Break, Kind, Order, Reach, Time};
use conclave_value::{Lsn, Result, SqlError};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::decode::Decoder;
use crate::order::Sequencer;
use crate::selection::{Selection, require_known_names};
use crate::slot::{Progress, Relations, Slot};
use crate::source::{Boundary, Source};
use crate::starts::Ceiling;
use crate::tenure::Tenure;
use crate::{Feed, lost};

pub(crate) const POLL_PAUSE: Duration = Duration::from_millis(25);
const CHUNKS_AHEAD: usize = 4;
/// How often a slot is stored if its client has confirmed more,
const SAVE_PERIOD: Duration = Duration::from_secs(1);
/// and if only the stream has gone on.
const IDLE_SAVE_PERIOD: Duration = Duration::from_secs(5);
const CHECKPOINTS_MAX: usize = 1024;
/// Some clients add the length of the last message to its position. That is less than any transaction takes.
pub(crate) const OVERSHOOT_MAX: u64 = 32;

/// A place from which the slot could be read again.
#[derive(Clone)]
struct Checkpoint {
    boundary: Boundary,
    closed: Time,
    relations: Relations,
}

struct Sender {
    tenure: Arc<Tenure>,
    /// The client says that it has all before this.
    claimed: Lsn,
    /// Absent if the slot is only advanced, so that no client is sent anything.
    ceiling: Option<Ceiling>,
    confirmed: Watched<Lsn>,
    /// Those that have been passed, from the last that is confirmed on.
    checkpoints: Mutex<VecDeque<Checkpoint>>,
}

/// What the slot's rows have.
struct Stored {
    progress: Progress,
    relations: Relations,
    since: Instant,
}

fn foreign(position: Lsn, why: impl std::fmt::Display) -> SqlError {
    error!(INVALID_PARAMETER_VALUE, "{position} is {why}").with_hint(
        "The position is another cluster's, or from before the disks were put back. Begin again from a new snapshot.",
    )
}

fn require_within(position: Lsn, end: u64) -> Result<()> {
    match position.0 <= end + OVERSHOOT_MAX {
        true => Ok(()),
        false => Err(foreign(position, format_args!("beyond the end of the feed, {}", Lsn(end)))),
    }
}

pub(crate) fn require_outside_leap(claimed: Lsn, leap: Range<Lsn>) -> Result<()> {
    match (leap.start.0 + OVERSHOOT_MAX + 1..leap.end.0 - OVERSHOOT_MAX).contains(&claimed.0) {
        true => Err(foreign(claimed, "a position that this feed has never given")),
        false => Ok(()),
    }
}

/// It has a `target` if it is only to advance the slot.
pub(crate) async fn start(
    feed: &Feed,
    (name, pid): (&str, i32),
    mut options: FeedOptions,
    target: Option<Lsn>,
) -> Result<Transmission> {
    let (tenure, runtime) = (Tenure::take(feed, name, pid).await?, feed.runtime());
    let progress = tenure.change(None, |slot| slot).await?.ok_or_else(not_serving)?;
    tenure.break_if_forked().await?;
    let survey = feed.survey(Reach::AsItIs).await?;
    let missing = format!("Its client has confirmed {}.", progress.confirmed);
    match survey.status.readers.get(&Kind::Slot.reader(name)) {
        None => {
            return Err(lost(name, "this cluster's change stream was never kept for it")
                .with_detail(missing));
        }
        Some(it) if it.is_broken => {
            return Err(
                lost(name, it.last_break.map_or(Break::Lost, |it| it.1)).with_detail(missing)
            );
        }
        _ => options.from = options.from.max(progress.confirmed),
    }
    require_within(options.from, survey.offset)?;
    let starts = feed.starts_of(name).await?;
    if options.from.0 > progress.confirmed.0 + OVERSHOOT_MAX && !starts.may_have_given(options.from)
    {
        let why = format_args!("a position that replication slot \"{name}\" has never sent");
        return Err(foreign(options.from, why).with_detail(
            "To pass over changes on purpose, call pg_replication_slot_advance first.",
        ));
    }
    let claimed = target.unwrap_or(options.from);
    let ceiling = target.is_none().then(|| Ceiling::new(starts, Lsn(survey.offset)));
    let stored =
        Stored { progress, relations: feed.relations_of(name).await?, since: runtime.now() };
    require_known_names(&options, &stored.relations)?;
    let selection = Selection::new(&options, feed.system_trees().await?);
    let ((chunks, mut receiver), (end, ended)) = (mpsc::channel(CHUNKS_AHEAD), oneshot::channel());
    let confirmed = Watched::new(progress.confirmed);
    let sender = Arc::new(Sender {
        tenure,
        claimed,
        ceiling,
        confirmed: confirmed.clone(),
        checkpoints: Mutex::default(),
    });
    runtime
        .spawn(async move { _ = end.send(sender.run(stored, (options, selection), chunks).await) });
    Ok(Transmission {
        chunks: futures::stream::poll_fn(move |context| receiver.poll_recv(context)).boxed(),
        confirmed,
        ended: Box::pin(async { ended.await.map_err(|_| not_serving())? }),
    })
}

/// The stream is read, since it may change the definitions that the slot has to store.
pub(crate) async fn advance<'a>(
    feed: &Feed,
    name: &str,
    pid: i32,
    target: Lsn,
) -> Result<Decision<'a, Lsn>> {
    let mut transmission = start(feed, (name, pid), FeedOptions::default(), Some(target)).await?;
    let minimum = transmission.confirmed.get();
    if target < minimum {
        return Err(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot advance replication slot to {target}, minimum is {minimum}"
        ));
    }
    let target = target.min(Lsn(feed.survey(Reach::Acknowledged).await?.offset));
    while transmission.chunks.next().await.ok_or_else(not_serving)??.through < target {}
    Ok(Box::pin(async move {
        transmission.confirmed.set(target);
        // The slot's row is stored first, and the stream is told after that.
        transmission
            .finish()
            .await
            .map_err(|it| if blames_a_failure(&it) { in_doubt(it) } else { it })
    }))
}

impl Sender {
    async fn run(
        self: Arc<Self>,
        mut stored: Stored,
        wishes: (FeedOptions, Selection),
        chunks: mpsc::Sender<Result<Chunk>>,
    ) -> Result<Lsn> {
        let (runtime, sender, progress) =
            (self.tenure.feed.runtime(), self.clone(), stored.progress);
        let decoder =
            Decoder::new(runtime.clone(), wishes, stored.relations.clone(), chunks.clone());
        let mut reading = runtime.spawn_owned(async move { sender.read(progress, decoder).await });
        // A save is never given up halfway, or `stored` might not be what the rows have.
        let outcome = loop {
            tokio::select! {
                biased;
                () = chunks.closed() => break self.save(&mut stored).await,
                ended = &mut reading => break Err(ended.map_or_else(|_| not_serving(), |Err(error)| error)),
                () = runtime.sleep(SAVE_PERIOD) => {}
            }
            if let Err(error) = self.save(&mut stored).await {
                break Err(error);
            }
        };
        drop(reading);
        if let Err(error) = &outcome {
            tracing::info!(slot = self.tenure.name, %error, "a replication slot is no longer read");
            _ = chunks.send(Err(error.clone())).await;
        }
        outcome?;
        if !self
            .tenure
            .feed
            .temporary_slots
            .lock()
            .values()
            .any(|it| it.as_ptr() == Arc::as_ptr(&self.tenure))
        {
            self.tenure.release().await?;
        }
        Ok(stored.progress.confirmed)
    }

    async fn read(&self, progress: Progress, mut decoder: Decoder) -> Result<Infallible> {
        let (runtime, mut source) =
            (self.tenure.feed.runtime(), Source::new(&self.tenure, progress.boundary));
        decoder.flush().await?;
        let mut sequencer =
            Sequencer::new(&source, decoder, progress.restart, self.claimed, self.ceiling);
        loop {
            let contents = source.next().await?;
            if let Some(contents) = &contents {
                runtime.aside(sequencer.take(&mut source, contents)).await?;
            }
            sequencer.cover(source.boundary.position).await?;
            let (can_be_resumed, decoder) =
                (sequencer.can_be_resumed(&source), &mut sequencer.decoder);
            if can_be_resumed && source.boundary.position >= progress.restart {
                self.note(Checkpoint {
                    boundary: source.boundary,
                    closed: source.closed,
                    relations: decoder.relations.clone(),
                });
            }
            decoder.reach(source.boundary.position);
            decoder.flush().await?;
            if runtime.planted(Bug("SlotConfirmsWhatWasSent")) {
                self.confirmed.set(source.boundary.position);
            }
            match contents {
                Some(_) => runtime.yield_now().await,
                None => runtime.sleep(POLL_PAUSE).await,
            }
        }
    }

    fn note(&self, checkpoint: Checkpoint) {
        let mut all = self.checkpoints.lock();
        all.pop_back_if(|last| last.boundary.position == checkpoint.boundary.position);
        if all.len() == CHECKPOINTS_MAX {
            *all = all.drain(..).step_by(2).collect();
        }
        all.push_back(checkpoint);
    }

    fn last_checkpoint_by(&self, confirmed: Lsn) -> Option<Checkpoint> {
        let mut all = self.checkpoints.lock();
        let last = all.partition_point(|it| it.boundary.position <= confirmed).checked_sub(1)?;
        all.drain(..last);
        all.front().cloned()
    }

    async fn save(&self, stored: &mut Stored) -> Result<()> {
        let (Tenure { feed, name, .. }, old) = (&*self.tenure, stored.progress);
        let (confirmed, now) = (self.confirmed.get().max(old.confirmed), feed.runtime().now());
        let read = self.checkpoints.lock().back().map_or(old.confirmed, |it| it.boundary.position);
        if confirmed.0 > read.max(old.confirmed).0 + OVERSHOOT_MAX {
            // Or the slot would pass over commits that have yet to be made.
            require_within(confirmed, feed.survey(Reach::AsItIs).await?.offset)?;
        }
        let checkpoint = self.last_checkpoint_by(confirmed);
        let (progress, relations) = match checkpoint.clone() {
            Some(Checkpoint { boundary, relations, .. }) => {
                (Progress { boundary, restart: boundary.position, confirmed }, relations)
            }
            None => (Progress { confirmed, ..old }, stored.relations.clone()),
        };
        let is_due = progress.restart > old.restart
            || confirmed > old.confirmed
            || (progress != old && now - stored.since >= IDLE_SAVE_PERIOD);
        // A demoted cluster can store nothing, but still has its last commits to send.
        if is_due && feed.database.is_primary() {
            let are_new = !Arc::ptr_eq(&relations, &stored.relations)
                && !feed.runtime().planted(Bug("SlotKeepsOldDefinitions"));
            self.tenure
                .change(are_new.then_some(&relations), move |slot| Slot {
                    progress: Some(progress),
                    ..slot
                })
                .await?;
            feed.runtime().probe("feed: a slot has moved");
            *stored = Stored { progress, relations, since: now };
        }
        let (link, through) =
            (stored.progress.boundary.link, checkpoint.map_or(Time(0), |it| it.closed));
        feed.order(
            name,
            Order::Confirm { reader: Kind::Slot.reader(name), link, through, has_base: true },
        )
        .await
    }
}
