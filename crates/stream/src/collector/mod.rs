//! The control node's part: closing ticks, and appending their segments to the spool.
//!
//! A member begins only once it is the control node, and so when the one before has been fenced.

mod kept;
mod orders;
mod room;
mod survey;
mod takeover;

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use conclave_pages::Pages;
use conclave_runs::{RunId, RunMeta};
use conclave_runtime::{Bug, Runtime, Watched};
use conclave_storage::DiskGroup;
use conclave_transaction::Database;

pub(crate) use self::orders::Location;
pub use self::orders::{Order, Start};
pub use self::survey::{Reach, Survey};
use crate::merge::Merge;
use crate::positions::draw_leap;
use crate::register::Register;
use crate::register_file::{RegisterFile, Shown};
use crate::segment::{Progress, SegmentBuilder};
use crate::spool::{Appender, Opening, SpoolFile};
use crate::tick::Tick;
use crate::{Break, Error, Link, Reader, Result, Segment, Settings, Status, Time, for_now};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Collector {
    database: Database,
    pages: Pages,
    settings: Settings,
    state: Watched<State>,
    /// Held while the register is changed.
    changing: tokio::sync::Mutex<()>,
    register_file: tokio::sync::Mutex<RegisterFile>,
}

#[derive(Default)]
struct State {
    is_loaded: bool,
    /// As it was last saved, but for how far the readers have come.
    register: Register,
    shown: Option<Shown>,
    /// Present once the end of the register's spool has been found.
    live: Option<Live>,
    ticks: Ticks,
    /// The feed's positions leap to here at the next tick, if they are below.
    least_offset: u64,
    /// The runs that would have been deleted but for the readers.
    spared: BTreeSet<RunId>,
    /// Those of the last segment that was read for its attached runs.
    looked_up: Vec<RunMeta>,
}

struct Live {
    spool: u64,
    tip: Opening,
    /// The oldest comes first. The last is never deleted.
    files: VecDeque<SpoolFile>,
}

/// Each is the number of an attempt at a tick.
#[derive(Default)]
struct Ticks {
    begun: u64,
    /// The last that has succeeded.
    ended: u64,
    /// Somebody waits for this one.
    awaited: u64,
    /// This one is to make a segment, even if nothing has happened.
    marked: u64,
    /// Of a demoted cluster's, none closes any time once this one or a later has succeeded.
    last_closing: Option<u64>,
}

impl State {
    fn live(&self) -> Option<&Live> {
        self.live.as_ref().filter(|live| Some(live.spool) == self.register.spool)
    }
}

impl Collector {
    pub fn start(database: &Database, settings: Settings) -> Arc<Self> {
        let (pages, database) = (database.forest().pages(), database.clone());
        let (state, changing, register_file) = Default::default();
        let collector = Arc::new(Self {
            database,
            pages: pages.clone(),
            settings,
            state,
            changing,
            register_file,
        });
        let running = collector.clone();
        pages.runtime().spawn(async move {
            tokio::select! {
                biased;
                () = running.pages.membership().evicted() => {}
                _ = running.run() => {}
                _ = running.keep_yielding_runs() => {}
            }
        });
        collector
    }

    /// Absent unless this member is the control node.
    pub fn status(&self) -> Option<Status> {
        self.state.read(|state| state.is_loaded.then(|| state.register.status.clone()))
    }

    /// Only the control node can tell.
    pub fn has_no_stream(&self) -> bool {
        self.state.read(|state| state.is_loaded && state.register.spool.is_none())
    }

    /// The time up to which the stream is closed, if there is one.
    pub fn closed(&self) -> Option<Time> {
        self.state.read(|it| Some(it.live()?.tip.progress.dating.closed()))
    }

    /// A demoted cluster closes no time after the first call, since its successor may have commits of that.
    pub async fn mark_demotion(&self) -> Result<Option<Link>> {
        self.state.update(|it| _ = it.ticks.last_closing.get_or_insert(it.ticks.begun + 1));
        self.await_tick(true).await
    }

    fn runtime(&self) -> &Runtime {
        self.pages.runtime()
    }

    fn group(&self) -> &DiskGroup {
        self.pages.group()
    }

    fn now(&self) -> Time {
        self.pages.clock().day().now().into()
    }

    /// Only for the tasks of [`Self::collect`].
    fn with_live<R>(&self, change: impl FnOnce(&mut Live) -> R) -> R {
        self.state.update(|state| change(state.live.as_mut().expect("the spool is open")))
    }

    async fn run(&self) -> Option<Infallible> {
        let membership = self.pages.membership();
        let mut view = membership.view();
        while view.control != membership.me() {
            view = membership.view_after(view.epoch).await.ok()?;
        }
        while let Err(error) = self.load().await {
            self.rest_after(&for_now(error)).await;
        }
        self.state.wait_for(|state| (state.register.version > 0).then_some(())).await;
        loop {
            let spool = self.state.read(|state| state.register.spool);
            tokio::select! {
                biased;
                () = self.state.wait_for(|it| (it.register.spool != spool).then_some(())) => {}
                Err(error) = self.collect(spool) => {
                    if let Error::Broken(why) = error {
                        drop(self.break_readers(spool, why, |_, _| true).await);
                    }
                    self.rest_after(&error).await;
                }
            }
            self.state.update(|state| state.live = None);
        }
    }

    async fn load(&self) -> Result<(), conclave_storage::Error> {
        let (mut file, mut register, shown) = RegisterFile::load(self.group()).await?;
        if register.version > 0 {
            // The last write may have reached only some disks, and the next collector must not find otherwise.
            file.save(self.group(), &mut register).await?;
        }
        *self.register_file.lock().await = file;
        self.state.update(|it| (it.register, it.shown, it.is_loaded) = (register, shown, true));
        Ok(())
    }

    async fn rest_after(&self, error: &Error) {
        tracing::debug!(%error, "the change stream waits");
        self.runtime().sleep(RETRY_PAUSE).await;
    }

    async fn collect(&self, spool: Option<u64>) -> Result<Infallible> {
        let mut files = self.delete_other_spools().await?;
        let Some(spool) = spool else { return std::future::pending().await };
        let last_index = files.back().map_or(0, |file| file.index);
        let mut tip = self.find_tip(&mut files).await?;
        self.note_shown(files[files.len() - 1], &tip).await?;
        if tip.link.number > 0 {
            self.runtime().probe("stream: a collector took over");
            if self.runtime().planted(Bug("StreamForgetsSpool")) {
                return Err(Break::Lost.into());
            }
        }
        if self.runtime().planted(Bug("StreamForgetsAttachments")) {
            tip.attached.clear();
        }
        self.state.update(|state| state.live = Some(Live { spool, tip, files }));
        let mut output = Output { spool, last_index, made_bytes: 0, appender: None };
        let ticking = async {
            let outcome = self.keep_ticking(&mut output).await;
            // A write of the register must not be left under way.
            drop(self.changing.lock().await);
            outcome
        };
        tokio::select! {
            biased;
            outcome = ticking => outcome,
            outcome = self.keep_making_room(spool) => outcome,
        }
    }

    /// Returns the files that are left.
    async fn delete_other_spools(&self) -> Result<VecDeque<SpoolFile>> {
        let _changing = self.changing.lock().await;
        let spool = self.state.read(|state| state.register.spool);
        let files = SpoolFile::list(self.group()).await?.into_iter();
        let (kept, others): (VecDeque<_>, _) = files.partition(|file| Some(file.spool) == spool);
        for file in others {
            file.delete(self.group()).await?;
        }
        Ok(kept)
    }

    async fn keep_ticking(&self, output: &mut Output) -> Result<Infallible> {
        let (runtime, mut unreadable_since) = (self.runtime(), None);
        loop {
            let next = runtime.now() + self.settings.tick_period;
            let (number, is_marked) = self.state.update(|State { ticks, .. }| {
                ticks.begun += 1;
                (ticks.begun, ticks.marked > ticks.ended)
            });
            match self.tick(output, is_marked).await {
                Ok(()) => {
                    unreadable_since = None;
                    runtime.probe("stream: a tick has ended");
                    self.state.update(|state| state.ticks.ended = number);
                    let awaited =
                        self.state.wait_for(|it| (it.ticks.awaited > number).then_some(()));
                    _ = runtime.timeout_at(next, awaited).await;
                }
                Err(error @ Error::Broken(Break::RedoLost))
                    if runtime.now()
                        < *unreadable_since.get_or_insert(runtime.now())
                            + self.settings.redo_patience =>
                {
                    self.rest_after(&error).await;
                }
                Err(error @ Error::Broken(_)) => return Err(error),
                Err(error) => {
                    unreadable_since = None;
                    self.rest_after(&error).await;
                }
            }
        }
    }

    async fn tick(&self, output: &mut Output, is_marked: bool) -> Result<()> {
        let Settings { chunk_bytes, segment_bytes, .. } = self.settings;
        self.leap_if_due(output).await?;
        let mut before = self.with_live(|it| it.tip.progress.clone());
        let is_last = self.state.read(|State { ticks, .. }| ticks.last_closing > Some(ticks.ended));
        let mut tick = Tick::close(&self.pages).await?;
        tick.closes_time |= is_last;
        let mut merge = Merge::new(&self.database, &tick, before.clone(), chunk_bytes)?;
        let mut leap = self.leap_before(&tick, &before);
        loop {
            let mut builder = SegmentBuilder::leaping(std::mem::take(&mut leap));
            let has_more = merge.fill(&mut builder, segment_bytes).await?;
            let is_new_period = merge.progress.dating.period.since != before.dating.period.since;
            if is_new_period {
                // Idle ticks may have closed the last one further than any segment says.
                self.emit(output, &tick, SegmentBuilder::default(), before.clone()).await?;
                self.note_new_period(merge.progress.dating.period.since);
            }
            if merge.progress.cursors != before.cursors || is_marked || is_new_period {
                before = merge.progress.clone();
                self.emit(output, &tick, builder, before.clone()).await?;
            }
            if !has_more {
                self.with_live(|live| live.tip.progress = merge.progress);
                return Ok(());
            }
            self.runtime().probe("stream: a tick had several segments");
        }
    }

    /// There has been no cold start if any member of this tick was in an earlier one.
    fn leap_before(&self, Tick { view, .. }: &Tick, before: &Progress) -> u64 {
        let is_warm = view.members.iter().any(|&member| before.cursors.have_reached(member));
        if is_warm {
            return 0;
        }
        draw_leap(self.runtime(), self.with_live(|live| live.tip.offset))
    }

    async fn emit(
        &self,
        output: &mut Output,
        tick: &Tick,
        builder: SegmentBuilder,
        progress: Progress,
    ) -> Result<()> {
        let (link, span) = (self.with_live(|it| it.tip.link), builder.span);
        // The level may have risen since the tick began.
        let (lives, level) = (tick.view.latest_lives.clone(), self.pages.membership().view().level);
        let packing = async { builder.finish(link, progress, lives).at_level(level) };
        let segment = self.runtime().aside(packing).await;
        self.append(output, &segment, span).await?;
        self.runtime().probe("stream: a segment was written");
        self.with_live(|live| live.tip.pass(&segment, span));
        if self.runtime().planted(Bug("StreamForgetsSpills")) {
            for (_, run) in &segment.header.attached[segment.attached().len()..] {
                self.with_live(|live| live.tip.attached.remove(&run.id));
            }
        }
        Ok(())
    }

    fn note_new_period(&self, since: Time) {
        self.runtime().probe("stream: a period began");
        match since {
            Time::NEVER => {
                tracing::warn!("the clocks disagree; no moment can be restored until most agree")
            }
            _ => {
                tracing::warn!(%since, "the clocks have stepped, or changed their pace; the moments just before cannot be restored")
            }
        }
        // Or a reader that has stopped would not seem to lag.
        self.state.update(|state| {
            let readers = state.register.status.readers.values_mut();
            readers.for_each(|reader| reader.through = reader.through.min(since));
        });
    }

    /// Only a file's opening says where the feed's positions stand.
    async fn leap_if_due(&self, output: &mut Output) -> Result<()> {
        let offset = self.state.read(|state| state.least_offset);
        if let Some(tip) = self.with_live(|it| (it.tip.offset < offset).then(|| it.tip.clone())) {
            output.appender = Some(self.begin_file(output, Opening { offset, ..tip }, 0).await?);
            self.with_live(|live| live.tip.offset = offset);
            self.runtime().probe("stream: the feed's positions leapt");
        }
        Ok(())
    }

    async fn begin_file(&self, output: &mut Output, tip: Opening, bytes: u64) -> Result<Appender> {
        output.last_index += 1;
        let room = self.measure_room().await?;
        let (group, name) =
            (self.group().for_purpose(room.purpose()), (output.spool, output.last_index));
        // The rest of a collector's last file stays unused, and counts against the readers. So its files begin small.
        let bytes = room.file_bytes.min(output.made_bytes).max(bytes);
        let appender = Appender::create(&group, name, &tip, bytes).await?;
        output.made_bytes += appender.place.file.size;
        self.note_shown(appender.place.file, &tip).await?;
        self.with_live(|live| live.files.push_back(appender.place.file));
        Ok(appender)
    }

    async fn append(&self, output: &mut Output, segment: &Segment, span: u64) -> Result<()> {
        let (frame, mut tip) = (&segment.frame, self.with_live(|it| it.tip.clone()));
        let appender = match output.appender.take().filter(|it| it.has_room_for(frame)) {
            Some(appender) => appender,
            None => self.begin_file(output, tip.clone(), frame.room()).await?,
        };
        self.runtime().probe("stream: a segment is about to be written");
        let appender = appender.append(frame).await?;
        tip.pass(segment, span);
        self.note_shown(appender.place.file, &tip).await?;
        output.appender = Some(appender);
        Ok(())
    }

    /// Waits for a tick that begins after the call, and returns the last segment then. `None` if there is no stream.
    async fn await_tick(&self, is_marked: bool) -> Result<Option<Link>> {
        let number = self.state.update(|State { ticks, .. }| {
            ticks.awaited = ticks.begun + 1;
            ticks.marked = if is_marked { ticks.awaited } else { ticks.marked };
            ticks.awaited
        });
        self.await_state(|state| match state.register.spool {
            None => Some(None),
            Some(_) => {
                state.live().filter(|_| state.ticks.ended >= number).map(|it| Some(it.tip.link))
            }
        })
        .await
    }

    async fn await_state<T>(&self, find: impl Fn(&State) -> Option<T>) -> Result<T> {
        let waiting = self.state.wait_for(|state| find(state).filter(|_| state.is_loaded));
        let found = self.runtime().timeout(self.settings.tick_patience, waiting).await;
        found.map_err(|_| for_now("the change stream's collector is held up"))
    }

    /// Saves a change of the register, and only then lets it be seen.
    async fn change(&self, change: impl FnOnce(&mut Register)) -> Result<()> {
        self.change_with(&self.changing.lock().await, change).await
    }

    async fn change_with(
        &self,
        _changing: &tokio::sync::MutexGuard<'_, ()>,
        change: impl FnOnce(&mut Register),
    ) -> Result<()> {
        let mut register = self.state.read(|state| state.register.clone());
        change(&mut register);
        register.spool = register.spool.filter(|_| register.released().is_some());
        let mut file = self.register_file.lock().await;
        // The next stream begins above this one, and above a segment that is under way.
        register
            .skip_to(self.state.read(|state| state.shown).map_or(0, |it| it.offset + (1 << 32)));
        // So each change repairs all of the file.
        file.note(self.group(), self.state.read(|state| state.shown)).await.map_err(for_now)?;
        file.save(self.group(), &mut register).await.map_err(for_now)?;
        self.state.update(|state| state.register = register);
        Ok(())
    }

    /// It does nothing once `spool` is no longer the stream's.
    async fn break_readers(
        &self,
        spool: Option<u64>,
        why: Break,
        chosen: impl Fn(&str, &Reader) -> bool,
    ) -> Result<()> {
        self.runtime().probe("stream: a reader was broken");
        self.change(|register| {
            if register.spool == spool {
                register.break_readers(self.now(), why, chosen);
            }
        })
        .await
    }
}

/// Where this collector writes.
struct Output {
    spool: u64,
    /// That of the last file which may have been made.
    last_index: u64,
    /// Of all the files that it has made.
    made_bytes: u64,
    appender: Option<Appender>,
}
