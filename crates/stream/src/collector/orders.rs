//! What the collector is asked, through any member.

use conclave_runs::RunId;
use conclave_runtime::Bug;
use conclave_types::{Member, codec};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{Collector, State};
use crate::positions::{draw_leap, position_at};
use crate::register::NAME_BYTES_MAX;
use crate::segment::Progress;
use crate::spool::{Appender, Opening, SpoolFile};
use crate::tick::Tick;
use crate::{Break, Cursors, Error, Link, Reader, Result, Time, for_now};

/// Each may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Has the stream kept for a reader. Answered with the [`Link`] after which it is. One that is known, and not
    /// broken, stays where it was.
    Subscribe { reader: String, start: Start },
    /// The reader needs nothing up to `link` any more. See [`Reader`].
    Confirm { reader: String, link: Link, through: Time, has_base: bool },
    /// Forgets a reader. Answered with whether it was known.
    Unsubscribe(String),
    /// Breaks one reader, or all.
    Break { reader: Option<String>, why: Break },
    /// Answered with the link of a new segment, by which the stream has all commits that were acknowledged before
    /// the order, or with `None` if there is no stream.
    Mark,
    /// A backup of this instant has been finished.
    NoteBackup(Time),
    /// Answered with whether a run that nothing lists must be kept.
    NeedsRun(RunId),
    /// Answered with where the reader's next segments are.
    Locate { reader: String, after: Link },
    /// Answered with a [`crate::Survey`].
    Survey(crate::Reach),
    /// Lists a reader of the cluster that this one was copied from, as broken, unless it is known.
    Inherit(String),
    /// Answered with the description of a run, if a reader has yet to copy it.
    FindRun(RunId),
    /// Answered with the time up to which the stream is closed, if there is one.
    Closed,
}

/// Where a new reader would like to begin. If it cannot, it begins at the present.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Start {
    /// If there is a stream, after this segment of it.
    pub after: Option<Link>,
    /// Otherwise, in a stream with this id that begins at these places of the logs. They were noted after
    /// the cold start with this `founding_id`. Earlier logs may be of another history, or of another release.
    pub cut: Option<(u64, Cursors, u64)>,
}

impl Start {
    /// No stream has this id. A collector that cannot leap begins at the present, as for any link that it lacks.
    const POSITIONS: u64 = 0;

    /// At the present, once the feed's positions have leapt to at least there. No slot may be counting on from below it.
    pub fn at_position(least: u64) -> Self {
        let mut link = Link::start_of(Self::POSITIONS);
        link.number = least;
        Self { after: Some(link), cut: None }
    }

    fn least_position(&self) -> u64 {
        self.after.filter(|it| it.stream == Self::POSITIONS).map_or(0, |it| it.number)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Location {
    pub file: SpoolFile,
    /// The number of the last segment that counts in that file.
    pub last: u64,
    pub tip: Link,
    /// No commit after the tip has this time, or an earlier one.
    pub closed: Time,
}

impl Collector {
    /// An order changes nothing once its `asker` is evicted, since another may have made a reader of that name since.
    pub async fn obey(&self, asker: Member, order: Order) -> Result<Vec<u8>> {
        let spool = self.await_state(|state| Some(state.register.spool)).await?;
        let done = |()| Vec::new();
        match order {
            Order::Subscribe { reader, start } => {
                let least_position = start.least_position();
                let link = self.subscribe(asker, reader, start).await?;
                self.leap_to(least_position).await?;
                Ok(codec::encode(&link))
            }
            Order::Confirm { reader, link, through, has_base } => {
                let _changing = self.turn_of(asker).await?;
                self.state.update(|state| {
                    let known = state.reader_in(&reader, link.stream)?;
                    let link = std::cmp::max_by_key(known.link, link, |link| link.number);
                    let closed = state.live().map(|it| it.tip.progress.dating.closed());
                    let through = through.min(closed.unwrap_or_default()).max(known.through);
                    let news = Reader { link, through, has_base, ..known };
                    state.register.status.readers.insert(reader, news);
                    Ok(Vec::new())
                })
            }
            Order::Unsubscribe(reader) => {
                let mut was_known = false;
                self.change_with(&self.turn_of(asker).await?, |it| {
                    was_known = it.status.readers.remove(&reader).is_some()
                })
                .await?;
                Ok(codec::encode(&was_known))
            }
            Order::Break { reader, why } => {
                let chosen = |name: &str, _: &_| {
                    reader.as_ref().is_none_or(|it| it == name)
                        && !self.pages.membership().knows_evicted(asker)
                };
                match spool {
                    Some(_) => self.break_readers(spool, why, chosen).await.map(done),
                    None => Ok(Vec::new()),
                }
            }
            Order::Survey(reach) => Ok(codec::encode(&self.survey(reach).await?)),
            Order::Inherit(reader) => {
                self.change(|it| it.inherit(reader, self.now())).await.map(done)
            }
            Order::Mark => Ok(codec::encode(&self.await_tick(true).await?)),
            Order::NoteBackup(instant) => {
                self.change(|register| register.status.last_backup = Some(instant)).await.map(done)
            }
            Order::NeedsRun(run) => Ok(codec::encode(&self.needs_run(run).await?)),
            Order::Closed => Ok(codec::encode(&self.closed())),
            Order::FindRun(run) => Ok(codec::encode(&self.find_run(run).await?)),
            Order::Locate { reader, after } => {
                let location = self.await_state(|state| state.locate(&reader, after).transpose());
                Ok(codec::encode(&location.await??))
            }
        }
    }

    async fn turn_of(&self, asker: Member) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        let changing = self.changing.lock().await;
        match self.pages.membership().knows_evicted(asker) {
            true => Err(for_now("the instance that asked has been evicted")),
            false => Ok(changing),
        }
    }

    async fn subscribe(&self, asker: Member, name: String, start: Start) -> Result<Link> {
        self.await_state(|it| (it.register.spool.is_none() || it.live().is_some()).then_some(()))
            .await?;
        let changing = self.turn_of(asker).await?;
        let mut register = self.state.read(|state| state.register.clone());
        let known = register.status.readers.get(&name).copied();
        if let Some(reader) = known.filter(|reader| !reader.is_broken) {
            return Ok(reader.link);
        } else if name.len() > NAME_BYTES_MAX {
            return Err(Error::Refused(format!("its name has over {NAME_BYTES_MAX} bytes")));
        } else if known.is_none() && !register.has_room_for(&name) {
            let count = register.status.readers.len();
            return Err(Error::Refused(format!("the change stream has {count} readers already")));
        }
        let (spool, link) = match register.spool.zip(register.released()) {
            None => {
                let (least, by_clock) = (register.first_offset(), position_at(self.now()));
                let first = if by_clock > least {
                    by_clock
                } else {
                    least + draw_leap(self.runtime(), least)
                };
                register.skip_to(first);
                self.begin(start, register.first_offset()).await?
            }
            Some((spool, released)) => {
                let tip = self.state.read(|state| state.live().map(|live| live.tip.link));
                let tip = tip.ok_or_else(|| for_now("the change stream is just beginning"))?;
                let is_kept = |it: &Link| {
                    it.stream == tip.stream && (released..tip.number).contains(&it.number)
                };
                (spool, start.after.filter(is_kept).unwrap_or(tip))
            }
        };
        let (through, last_break) = (self.now(), known.and_then(|reader| reader.last_break));
        let reader = Reader { link, through, has_base: false, is_broken: false, last_break };
        let add = |saved: &mut super::Register| {
            (saved.version, saved.spool) = (register.version, Some(spool));
            saved.status.readers.insert(name, reader);
        };
        self.change_with(&changing, add).await.map(|()| link)
    }

    async fn leap_to(&self, position: u64) -> Result<()> {
        let position =
            if self.runtime().planted(Bug("CollectorCannotLeap")) { 0 } else { position };
        if position > 0 && self.survey(crate::Reach::AsItIs).await?.offset < position {
            self.change(|register| register.skip_to(position)).await?;
            self.state.update(|state| state.least_offset = state.least_offset.max(position));
            self.await_tick(false).await?;
        }
        Ok(())
    }

    /// Makes the first file of a new spool.
    async fn begin(&self, start: Start, offset: u64) -> Result<(u64, Link)> {
        let (runtime, closing) = (self.runtime(), Tick::close(&self.pages));
        let tick =
            runtime.timeout(self.settings.tick_patience, closing).await.map_err(for_now)??;
        let (stream, cursors) = match start.cut {
            Some((stream, cursors, founding_id))
                if founding_id == tick.view.founding_id
                    && self.can_read_from(&cursors, &tick).await =>
            {
                runtime.probe("stream: it began at the instant of a backup");
                (stream, cursors)
            }
            _ => (runtime.random(), Cursors::at_end(&tick.rings)),
        };
        let (spool, link) = (runtime.random(), Link::start_of(stream));
        let progress = Progress { cursors, ..Progress::default() };
        let opening = Opening { link, progress, offset, ..Opening::default() };
        // Only a switchover begins the stream of a standby, and nobody takes writes until it has.
        let purpose = match self.database.is_primary() {
            true => self.measure_room().await?.purpose(),
            false => conclave_storage::Purpose::Growth,
        };
        let group = self.group().for_purpose(purpose);
        Appender::create(&group, (spool, 0), &opening, 0).await?;
        tracing::info!(stream = format_args!("{stream:016x}"), "the change stream begins");
        Ok((spool, link))
    }

    /// Whether each node's logs have yet to be overwritten there.
    async fn can_read_from(&self, cursors: &Cursors, tick: &Tick) -> bool {
        let Some(mut chunks) = cursors.first_ahead(&tick.rings) else { return false };
        chunks.dedup_by_key(|chunk| chunk.member().node);
        try_join_all(chunks.into_iter().map(|chunk| self.pages.logs().read(chunk))).await.is_ok()
    }
}

impl State {
    fn reader_in(&self, name: &str, stream: u64) -> Result<Reader, Break> {
        let reader = *self.register.status.readers.get(name).ok_or(Break::Lost)?;
        match reader.is_broken || reader.link.stream != stream {
            true => Err(reader.last_break.map_or(Break::Lost, |(_, why)| why)),
            false => Ok(reader),
        }
    }

    /// The inner error is one for which the reader has yet to be broken. `None` until the spool is open.
    fn locate(&self, reader: &str, after: Link) -> Result<Option<Result<Location, Break>>> {
        if self.reader_in(reader, after.stream)?.link.number > after.number {
            return Err(Error::Refused("another command is copying the stream there".into()));
        }
        Ok(self.live().map(|live| {
            let (tip, closed) = (live.tip.link, live.tip.progress.dating.closed());
            if after.number >= tip.number && after != tip {
                return Err(Break::Forked);
            }
            let count = live.files.partition_point(|file| file.first <= after.number + 1);
            let file = live.files[count.checked_sub(1).ok_or(Break::Lost)?];
            let last = live.files.get(count).map_or(tip.number, |next| next.first - 1);
            Ok(Location { file, last, tip, closed })
        }))
    }
}
