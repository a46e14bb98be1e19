//! Taking a backup: one task copies the pages, while another follows the logs until it has. The runs
//! are copied before and after that.

mod runs;

use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Bug, Instant, Runtime, Task, Watched};
use conclave_stream::{Cursors, Link, Order};
use conclave_types::{BLOCK_SIZE, codec};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::base::{self, Base};
use crate::manifest::{self, Cut, DRAFT, Draft, Manifest, require_parts};
use crate::part::{Kind, Part};
use crate::rebuild::read_through;
use crate::run::batches;
use crate::series::{Series, is_ours};
use crate::service::{HOLD_MAX, Survey};
use crate::{Behind, Error, Progress, Refusal, Request, Result, Settings, Store, outcome_of};

/// How many instants one run of the command may lose because a run of theirs was deleted.
const LOST_INSTANTS_MAX: usize = 8;

/// How many cold starts one run of the command rides out.
const COLD_STARTS_MAX: usize = 8;

/// Nobody follows the logs while a backup waits for its first mark.
const MARK_PATIENCE: Duration = Duration::from_secs(15);

/// The way to a cluster.
pub trait Source: Send + Sync {
    /// Puts a request to some member's [`Service`](crate::Service), and gives up after `patience`.
    fn ask(&self, request: Request, patience: Duration) -> BoxFuture<'_, Result<Bytes, Refusal>>;
}

/// By the clock of one of its members.
pub async fn time_of_day(
    source: &dyn Source,
    settings: &Settings,
) -> Result<std::time::SystemTime> {
    let answer = source.ask(Request::Survey { hold_limit: None }, settings.patience).await?;
    Survey::decode(&answer).map(|survey| survey.taken)
}

/// Adds a backup of `source` to those in `store`. It may be dropped at any point: the next call keeps
/// the runs that were copied, and the pages too if their redo can still be followed.
pub async fn take(
    runtime: &Runtime,
    source: Arc<dyn Source>,
    store: Arc<dyn Store>,
    settings: &Settings,
    progress: &Watched<Progress>,
) -> Result<Manifest> {
    take_for_reader(runtime, (source, None), store, settings, progress).await
}

/// The same, and the stream is kept for a `reader` from before the backup's instant. That begins only with its last pass,
/// since copying the runs ahead may take longer than the stream can be kept.
pub async fn take_for_reader(
    runtime: &Runtime,
    (source, reader): (Arc<dyn Source>, Option<&str>),
    store: Arc<dyn Store>,
    settings: &Settings,
    progress: &Watched<Progress>,
) -> Result<Manifest> {
    let (settings, progress) = (settings.clone(), progress.clone());
    let job = Job { runtime: runtime.clone(), source, store, settings, progress };
    let (mut earlier, mut deleted) = (job.earlier_draft().await?, Vec::new());
    job.repair_shared_runs().await?;
    let (mut inherits, mut cold_starts, mut restarts) = (true, 0, 0);
    loop {
        let draft = match earlier.take() {
            Some(draft) if draft.next_page > 0 => draft,
            _ => job.begin(inherits).await?,
        };
        if let Some(reader) = reader {
            let order = Order::Subscribe { reader: reader.to_owned(), start: Default::default() };
            job.ask_stream::<Link>(conclave_stream::Request::Order(order)).await?;
        }
        let attempt = Arc::new(Attempt { job: job.clone(), draft: Mutex::new(draft) });
        match attempt.clone().run().await {
            Err(Error::Overtaken) if restarts < job.settings.restarts => {
                restarts += 1;
                runtime.probe("backup: redo was overwritten, and it started over");
                job.progress.update(|progress| progress.restarts += 1);
            }
            Err(Error::Refounded) if cold_starts < COLD_STARTS_MAX => {
                runtime.probe("backup: the pages started over after a cold start");
                cold_starts += 1;
            }
            Err(Error::UnfitBase(why)) if std::mem::take(&mut inherits) => {
                runtime.probe("backup: the last one's pages were of no use");
                tracing::warn!(why, "all pages are copied anew");
            }
            // It was listed after it had been found missing.
            Err(Error::RunDeleted(run)) if deleted.contains(&run) => {
                return Err(Error::CorruptRun(run));
            }
            Err(Error::RunDeleted(run)) if deleted.len() < LOST_INSTANTS_MAX => {
                runtime.probe("backup: a run of its instant was deleted");
                deleted.push(run);
                earlier = Some(attempt.draft.lock().clone());
            }
            Err(error @ Error::RunDeleted(_)) => return Err(Error::Unavailable(error.to_string())),
            outcome => return outcome,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Job {
    pub runtime: Runtime,
    pub source: Arc<dyn Source>,
    pub store: Arc<dyn Store>,
    pub settings: Settings,
    pub progress: Watched<Progress>,
}

impl Job {
    /// It fails if the store holds another database's backups, or other files and no backup.
    pub async fn earlier_draft(&self) -> Result<Option<Draft>> {
        let files = self.store.list().await?;
        let is_foreign = |name: &&String| !is_ours(name) && !name.starts_with(crate::archive::END);
        let draft = match manifest::read::<Draft>(&*self.store, &files, DRAFT).await {
            Err(error) if error.may_be_rot() => None,
            Err(Error::UnknownFormat { found, known, .. }) if found < known => None,
            draft => draft?,
        };
        let (series, survey) = (Series::read(&*self.store).await?, self.survey().await?);
        let is_new_place = draft.is_none() && series.latest().is_none();
        if let Some(foreign) = files.keys().find(is_foreign).filter(|_| is_new_place) {
            return Err(Error::Occupied(foreign.clone()));
        }
        let owners =
            series.backups().map(|it| it.database).chain(draft.iter().map(|it| it.database));
        if owners.into_iter().any(|owner| owner != survey.database) {
            return Err(Error::OtherDatabase);
        }
        Ok(draft.filter(|draft| require_parts(&draft.parts, &files).is_ok()))
    }

    /// The first draft only says whose the runs are. Redo is followed from the second on.
    async fn begin(&self, inherits: bool) -> Result<Draft> {
        self.discard_draft().await?;
        let Draft { page_count, .. } = self.new_draft().await?;
        self.progress.update(|it| (it.done_pages, it.total_pages) = (0, page_count));
        self.copy_runs_ahead().await?;
        let (series, files) = (Series::read(&*self.store).await?, self.store.list().await?);
        let draft = self.new_draft().await?;
        let latest = series.latest().filter(|_| inherits);
        let inherited = latest.map(|latest| base::inheritance(latest, draft.page_count));
        let inherited = inherited.filter(|(parts, _)| require_parts(parts, &files).is_ok());
        let (parts, layer) = inherited.unwrap_or_default();
        Ok(Draft { parts, layer, ..draft })
    }

    async fn discard_draft(&self) -> Result<()> {
        Series::read(&*self.store).await?.discard_draft(&*self.store).await
    }

    async fn new_draft(&self) -> Result<Draft> {
        let deadline = self.runtime.now() + self.settings.patience;
        let Survey { formats, database, founding_id, rings, page_count, .. } = loop {
            let survey = self.survey().await?;
            if survey.is_complete {
                break survey;
            } else if self.runtime.now() > deadline {
                return Err(Error::Unavailable("an instance does not answer".into()));
            }
            self.runtime.sleep(self.settings.poll_period).await;
        };
        formats.require_known()?;
        let mut cursors = Cursors::at_start(&rings);
        if self.runtime.planted(Bug("BackupStartsLate")) {
            cursors.pass(&rings);
        }
        let draft = Draft {
            formats,
            database,
            founding_id,
            page_count,
            layer: 0,
            next_page: 0,
            cursors,
            parts: vec![],
        };
        self.store.put(DRAFT.into(), manifest::encode(&draft)).await?;
        Ok(draft)
    }

    /// A page that has turned to zeros was taken for a blank one, which shows only in the whole.
    async fn read_back(&self, manifest: &Manifest) -> Result<()> {
        let total = manifest.page_count;
        let report = |pages| self.progress.update(|it| it.read_back = Some((pages, total)));
        let outcome = read_through((&self.store, manifest).into(), &self.settings, report).await;
        if let Err(Error::MissingPage(_) | Error::Damaged(_)) = outcome {
            // No later run must go on from these files.
            self.discard_draft().await?;
        }
        outcome.map_err(|error| match error {
            Error::MissingPage(page) => Error::CorruptPage(page),
            other => other,
        })
    }

    /// Whether answers that have gathered since then should go into a file.
    fn is_due(&self, bytes: usize, since: Instant) -> bool {
        bytes >= self.settings.part_bytes || self.runtime.now() - since >= self.settings.save_period
    }

    pub async fn survey(&self) -> Result<Survey> {
        Survey::decode(&self.insist(Request::Survey { hold_limit: None }).await?)
    }

    pub async fn ask_stream<T: DeserializeOwned>(
        &self,
        request: conclave_stream::Request,
    ) -> Result<T> {
        decode(&self.insist(Request::Stream(request)).await?)
    }

    /// A new segment of the stream, if there is one. A stream that is stuck must not prevent a backup.
    async fn mark(&self) -> Option<Link> {
        let marking = self.ask_stream(conclave_stream::Request::Order(Order::Mark));
        self.runtime.timeout(MARK_PATIENCE, marking).await.ok()?.ok()?
    }

    /// Asks until some instance answers.
    pub async fn insist(&self, request: Request) -> Result<Bytes> {
        let deadline = self.runtime.now() + self.settings.patience;
        let mut patience = self.settings.request_patience;
        loop {
            let asked = self.runtime.now();
            let why = match self.source.ask(request.clone(), patience).await {
                Ok(answer) => return Ok(answer),
                Err(Refusal::ForNow(why)) => why,
                Err(refusal) => return Err(refusal.into()),
            };
            tracing::debug!(?request, why, "a request of a backup was not answered");
            self.runtime.probe("backup: a request was repeated");
            if self.runtime.now() > deadline {
                return Err(Error::Unavailable(why));
            } else if self.runtime.now() - asked >= patience {
                patience *= 2;
            }
            self.runtime.sleep(self.settings.poll_period).await;
        }
    }

    /// As a task, so that it goes on while the caller waits for the store.
    fn spawn_request(&self, request: Request, at: Instant) -> Task<Result<Bytes>> {
        let job = self.clone();
        self.runtime.spawn_owned(async move {
            job.runtime.sleep_until(at).await;
            job.insist(request).await
        })
    }
}

pub(crate) fn decode<T: DeserializeOwned>(answer: &[u8]) -> Result<T> {
    codec::decode(answer).map_err(|error| Error::Unavailable(error.to_string()))
}

/// Keeps reads to the backup's rate.
struct Pace {
    runtime: Runtime,
    bytes_per_second: u64,
    due: Instant,
}

impl Pace {
    fn new(Job { runtime, settings, .. }: &Job) -> Self {
        Self {
            runtime: runtime.clone(),
            bytes_per_second: settings.bytes_per_second,
            due: runtime.now(),
        }
    }

    /// When so many blocks may be read.
    fn admit(&mut self, blocks: u64) -> Instant {
        let seconds = (blocks * BLOCK_SIZE as u64) as f64 / self.bytes_per_second as f64;
        let next = self.runtime.now().max(self.due + Duration::from_secs_f64(seconds));
        mem::replace(&mut self.due, next)
    }
}

/// Answers that are not yet in a file.
struct Pending {
    pieces: Vec<Bytes>,
    bytes: usize,
    since: Instant,
}

impl Pending {
    fn new(job: &Job) -> Self {
        Self { pieces: Vec::new(), bytes: 0, since: job.runtime.now() }
    }

    fn push(&mut self, piece: &[u8]) {
        self.bytes += piece.len();
        // A short answer would otherwise keep the whole buffer that it arrived in.
        self.pieces.push(Bytes::copy_from_slice(piece));
    }

    fn is_due(&self, job: &Job) -> bool {
        job.is_due(self.bytes, self.since)
    }
}

struct Attempt {
    job: Job,
    /// Lists only what is durable.
    draft: Mutex<Draft>,
}

impl Attempt {
    async fn run(self: Arc<Self>) -> Result<Manifest> {
        let Job { runtime, store, progress, .. } = &self.job;
        let draft = self.draft.lock().clone();
        let survey = self.job.survey().await?;
        self.require_same_database(&survey)?;
        let redo = draft.parts.iter().filter(|part| part.kind == Kind::Redo);
        progress.update(|progress| {
            *progress = Progress {
                done_pages: draft.next_page,
                total_pages: draft.page_count,
                resumed_pages: draft.next_page,
                shared_pages: 0,
                redo_bytes: redo.map(|part| part.bytes).sum(),
                ..*progress
            };
        });
        if draft.next_page > 0 {
            runtime.probe("backup: it went on from an earlier run");
        }

        let before = self.job.mark().await;
        let copying = outcome_of(runtime.spawn_owned(self.clone().copy_pages()));
        let following = outcome_of(runtime.spawn_owned(self.clone().follow_logs()));
        let ((), instant) = tokio::try_join!(biased; copying, following)?;
        let marking = async { Ok(self.job.mark().await) };
        let ((), after) = tokio::try_join!(biased; self.job.complete_runs(&instant.runs), marking)?;
        let anchor = before.zip(after).filter(|(before, after)| before.stream == after.stream);
        if anchor.is_some() {
            // After a cold start, the second segment may be of another history.
            self.require_same_database(&self.job.survey().await?)?;
        }
        let cursors = Cursors::at_end(&instant.rings);
        let series = Series::read(&**store).await?;
        let manifest = Manifest {
            formats: instant.formats,
            database: instant.database,
            number: series.next_number(),
            id: runtime.random(),
            instant: instant.taken,
            page_count: instant.page_count,
            latest_lives: instant.latest_lives,
            parts: self.draft.lock().parts.clone(),
            runs: instant.runs,
            cut: Some(Cut { founding_id: instant.founding_id, cursors, anchor }),
            level: instant.level,
        };
        self.job.read_back(&manifest).await?;
        series.append(&self.job.runtime, &**store, &manifest).await?;
        // Only the metrics depend on this.
        let note = conclave_stream::Request::Order(Order::NoteBackup(manifest.instant.into()));
        drop(self.job.source.ask(Request::Stream(note), self.job.settings.request_patience).await);
        Ok(manifest)
    }

    fn require_same_database(&self, survey: &Survey) -> Result<()> {
        let draft = self.draft.lock();
        let is_same = (survey.database, survey.formats) == (draft.database, draft.formats);
        if !is_same {
            Err(Error::OtherDatabase)
        } else if survey.founding_id != draft.founding_id {
            Err(Error::Refounded)
        } else {
            Ok(())
        }
    }

    async fn copy_pages(self: Arc<Self>) -> Result<()> {
        let Job { runtime, store, settings, progress, .. } = &self.job;
        let Draft { next_page: first, page_count: end, parts, layer, .. } =
            self.draft.lock().clone();
        let is_inherited = |part: &Part| part.layer() < Some(layer) && part.last_page.0 >= first;
        let inherited = parts.into_iter().filter(is_inherited);
        let mut base = Base(base::readers(store, inherited, settings.read_ahead_bytes));
        let mut pace = Pace::new(&self.job);
        let request = |pages: Range<u64>| {
            let at = pace.admit(pages.end - pages.start);
            let task = self.job.spawn_request(Request::Pages(pages.clone()), at);
            async move { (pages, outcome_of(task).await) }
        };
        let batches = batches(first..end, settings.batch_pages);
        let mut answers = stream::iter(batches).map(request).buffered(settings.requests);

        let (mut pending, mut saving) = (Pending::new(&self.job), Behind::default());
        while let Some((pages, images)) = answers.next().await {
            let (next_page, (lacking, shared)) = (pages.end, base.lacking(pages, &images?).await?);
            if shared == 0 || !self.job.runtime.planted(Bug("BackupSharesChangedPages")) {
                pending.push(&lacking);
            }
            progress.update(|it| {
                (it.done_pages, it.shared_pages) = (next_page, it.shared_pages + shared)
            });
            if pending.is_due(&self.job) || next_page == end {
                let full = mem::replace(&mut pending, Pending::new(&self.job));
                saving.start(runtime, self.clone().save_pages(full, next_page)).await?;
            }
        }
        saving.finish().await
    }

    /// Returns the instant up to which all redo has been saved.
    async fn follow_logs(self: Arc<Self>) -> Result<Survey> {
        let mut saving = Behind::default();
        let instant = self.follow_logs_saving(&mut saving).await;
        // A save that was left running could write its draft over that of the next attempt.
        saving.finish().await.and(instant)
    }

    async fn follow_logs_saving(self: &Arc<Self>, saving: &mut Behind) -> Result<Survey> {
        let Job { runtime, settings, progress, .. } = &self.job;
        let (mut cursors, mut pending) =
            (self.draft.lock().cursors.clone(), Pending::new(&self.job));
        let mut search = Search::new(settings);
        loop {
            let next_poll = runtime.now() + settings.poll_period;
            let (survey, is_last) = match self.try_for_instant(&mut search).await? {
                Some(instant) => (instant, true),
                None => (self.job.survey().await?, false),
            };
            self.require_same_database(&survey)?;
            let request = |chunk| {
                let task = self.job.spawn_request(Request::Redo(chunk), runtime.now());
                async move { (chunk, outcome_of(task).await) }
            };
            let chunks =
                cursors.ahead(&survey.rings, settings.chunk_bytes).ok_or(Error::Overtaken)?;
            let mut answers = stream::iter(chunks).map(request).buffered(settings.requests);
            loop {
                let answer = answers.next().await;
                let has_all = answer.is_none();
                if let Some((chunk, changes)) = answer {
                    let changes = changes?;
                    pending.push(&changes);
                    cursors.advance(&chunk);
                    progress.update(|progress| progress.redo_bytes += changes.len() as u64);
                } else {
                    cursors.pass(&survey.rings);
                }
                if pending.is_due(&self.job) || has_all && is_last {
                    let full = mem::replace(&mut pending, Pending::new(&self.job));
                    saving.start(runtime, self.clone().save_redo(full, cursors.clone())).await?;
                }
                if has_all {
                    break;
                }
            }
            if is_last {
                return Ok(survey);
            }
            runtime.sleep_until(next_poll).await;
        }
    }

    /// Tries once, if all pages have been copied. Between tries the logs must still be followed.
    async fn try_for_instant(&self, search: &mut Search) -> Result<Option<Survey>> {
        let Job { runtime, source, settings, .. } = &self.job;
        let has_all_pages = |draft: &Draft| draft.next_page == draft.page_count;
        if !has_all_pages(&self.draft.lock()) {
            return Ok(None);
        }
        let since = *search.since.get_or_insert(runtime.now());
        let request = search.next_request();
        match source.ask(request, settings.request_patience + (runtime.now() - since) / 4).await {
            Ok(instant) => {
                let instant = Survey::decode(&instant)?;
                if !instant.has_gap {
                    return Ok(Some(instant));
                }
                runtime.probe("backup: it waited for large work that had its place");
                search.note_gap(runtime.now(), settings).map(|()| None)
            }
            Err(refusal @ Refusal::ForGood(_)) => Err(refusal.into()),
            Err(refusal) if runtime.now() - since > settings.patience => Err(refusal.into()),
            Err(_) => Ok(None),
        }
    }

    async fn save_pages(self: Arc<Self>, pending: Pending, next_page: u64) -> Result<()> {
        let layer = self.draft.lock().layer;
        let part = self.put(Kind::Pages { layer }, pending).await?;
        let mut draft = self.draft.lock();
        draft.parts.extend(part);
        draft.next_page = next_page;
        Ok(())
    }

    /// Also records the pages that have been saved so far.
    async fn save_redo(self: Arc<Self>, pending: Pending, cursors: Cursors) -> Result<()> {
        let part = self.put(Kind::Redo, pending).await?;
        let encoded = {
            let mut draft = self.draft.lock();
            draft.parts.extend(part);
            draft.cursors = cursors;
            manifest::encode(&*draft)
        };
        Ok(self.job.store.put(DRAFT.into(), encoded).await?)
    }

    async fn put(&self, kind: Kind, pending: Pending) -> Result<Option<Part>> {
        let runtime = &self.job.runtime;
        let encoding = async move { Part::encode(kind, runtime.random(), &pending.pieces) };
        let Some((part, file)) = runtime.aside(encoding).await else { return Ok(None) };
        self.job.store.put(part.name(), file).await?;
        Ok(Some(part))
    }
}

/// The tries for an instant so far.
struct Search {
    hold_limit: Duration,
    /// When the tries began that have had no answer.
    since: Option<Instant>,
    /// When large work was first found in the way.
    first_gap: Option<Instant>,
    is_urgent: bool,
}

impl Search {
    fn new(settings: &Settings) -> Self {
        Self { hold_limit: settings.hold_limit, since: None, first_gap: None, is_urgent: false }
    }

    fn next_request(&mut self) -> Request {
        let hold_limit = self.hold_limit;
        self.hold_limit = HOLD_MAX.min(2 * hold_limit);
        match self.is_urgent {
            true => Request::UrgentSurvey { hold_limit },
            false => Request::Survey { hold_limit: Some(hold_limit) },
        }
    }

    fn note_gap(&mut self, now: Instant, settings: &Settings) -> Result<()> {
        let waited = now - *self.first_gap.get_or_insert(now);
        if waited > settings.patience_with_administrators {
            return Err(Error::NoInstant(waited));
        } else if waited > settings.patience_with_roles && !mem::replace(&mut self.is_urgent, true)
        {
            tracing::warn!("large transactions delay the backup; those of roles will run again");
        }
        (self.hold_limit, self.since) = (settings.hold_limit, None);
        Ok(())
    }
}
