//! An instance's part in a backup. It keeps nothing between requests, so any member can answer any.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use conclave_cluster::View;
use conclave_mesh::Channel;
use conclave_pages::export::changes;
use conclave_pages::{PageId, Pages};
use conclave_redo::{Chunk, LogSpan};
use conclave_runs::RunId;
use conclave_runtime::{Bug, Task};
use conclave_stream::{Break, Rings, Stream, rings_of};
use conclave_transaction::Database;
use conclave_types::{Incarnation, Level, Member, NodeId, codec};
use futures::future::{BoxFuture, join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::manifest::Formats;
use crate::run::Run;

const PAGES_MAX: u64 = 4096;
/// No request makes a member hold its commits for longer.
pub(crate) const HOLD_MAX: Duration = Duration::from_millis(500);
/// For how long one request keeps runs from being deleted.
pub(crate) const PIN_LEASE: Duration = Duration::from_secs(15);
/// How often the logs' ends are read in one hold.
const LOOKS_MAX: usize = 8;
/// A silent member must not keep the others' logs from being followed.
const PEER_PATIENCE: Duration = Duration::from_secs(1);

/// What a backup asks of an instance.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Where the logs are. With a time for which commits may be held: where they were at one instant.
    Survey {
        hold_limit: Option<Duration>,
    },
    /// The same at one instant, for which roles' bulk transaction gives up its place in history.
    UrgentSurvey {
        hold_limit: Duration,
    },
    /// Images of these pages.
    Pages(Range<u64>),
    /// The changes in this part of a log.
    Redo(Chunk),
    /// The runs that are listed now, those that will last longest first.
    Runs,
    /// These blocks of a run.
    Run {
        run: RunId,
        blocks: Range<u64>,
    },
    /// That the members keep these runs for a while yet.
    Pin(Vec<RunId>),
    Stream(conclave_stream::Request),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// That redo has been overwritten.
    Overtaken,
    CorruptPage(PageId),
    CorruptRun(RunId),
    RunDeleted(RunId),
    /// Asking again, perhaps elsewhere, may succeed.
    ForNow(String),
    /// The archive cannot go on from where it was.
    Broken(Break),
    ForGood(String),
}

impl From<conclave_stream::Error> for Refusal {
    fn from(error: conclave_stream::Error) -> Self {
        match error {
            conclave_stream::Error::Broken(why) => Self::Broken(why),
            conclave_stream::Error::Refused(why) => Self::ForGood(why),
            conclave_stream::Error::ForNow(why) => Self::ForNow(why),
        }
    }
}

impl From<conclave_pages::Error> for Refusal {
    fn from(error: conclave_pages::Error) -> Self {
        match error {
            conclave_pages::Error::Corrupt(page) => Self::CorruptPage(page),
            other => Self::ForNow(other.to_string()),
        }
    }
}

impl From<conclave_redo::Error> for Refusal {
    fn from(error: conclave_redo::Error) -> Self {
        match error {
            conclave_redo::Error::Cut => Self::Overtaken,
            other => Self::ForNow(other.to_string()),
        }
    }
}

impl From<conclave_runs::Error> for Refusal {
    fn from(error: conclave_runs::Error) -> Self {
        match error {
            conclave_runs::Error::Deleted(run) => Self::RunDeleted(run),
            conclave_runs::Error::Damaged(run, _) => Self::CorruptRun(run),
            conclave_runs::Error::Storage(error) => Self::ForNow(error.to_string()),
            conclave_runs::Error::Unreadable => Self::ForNow(error.to_string()),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Survey {
    pub formats: Formats,
    /// Tells this database from an earlier one of the same cluster.
    pub database: u32,
    /// Names its last cold start.
    pub founding_id: u64,
    pub taken: SystemTime,
    /// Of every node that was ever a member.
    pub rings: Rings,
    /// Whether every open log's writer answered. One that did not is given as empty.
    pub is_complete: bool,
    /// Counted after the logs were looked at.
    pub page_count: u64,
    pub latest_lives: BTreeMap<NodeId, Incarnation>,
    /// Those of the instant, if it is one.
    pub runs: Vec<Run>,
    /// It is no instant, because a bulk transaction that may come before some commits had yet to commit.
    pub has_gap: bool,
    /// The cluster's, from level 6 on. It follows the rest, since release 0.5 takes no more.
    #[serde(skip)]
    pub level: Option<Level>,
}

impl Survey {
    fn encode(&self) -> Vec<u8> {
        self.level.map_or_else(|| codec::encode(self), |level| codec::encode(&(self, level)))
    }

    pub fn decode(answer: &[u8]) -> crate::Result<Self> {
        let garbled = |error: codec::Malformed| crate::Error::Unavailable(error.to_string());
        let (survey, rest) = codec::decode_prefix::<Self>(answer).map_err(garbled)?;
        let level = (!rest.is_empty()).then(|| codec::decode(rest)).transpose().map_err(garbled)?;
        Ok(Self { level, ..survey })
    }
}

/// Transactions that take their place in history before their commit. The time between the two is a *gap*.
pub trait LargeWork: Send + Sync {
    /// Whether there was one at some instant during the call, or `None` if that is not known.
    fn has_gap(&self) -> BoxFuture<'_, Option<bool>>;

    /// Why that can never be known, if so.
    fn lasting_obstacle(&self) -> BoxFuture<'_, Option<String>>;

    /// Tries to have there be none until the result is dropped. An administrator's work is left alone.
    fn close_gaps(&self) -> BoxFuture<'_, Box<dyn Send>>;
}

/// What was so at one instant.
struct Still {
    logs: Vec<LogSpan>,
    runs: Vec<Run>,
    has_gap: bool,
}

/// From one member to another. Each is answered with the receiver's log, from its cut.
#[derive(Clone, Serialize, Deserialize)]
enum Call {
    /// As far as it is durable.
    Durable,
    /// To its end, after holding back commits for at most this long.
    Hold(Duration),
    /// To its end.
    Look,
    /// As far as it is durable, once the hold is over and all that had been appended is.
    Release,
    /// As far as it is durable, after pinning these runs.
    Pin(Vec<RunId>),
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Service {
    pages: Pages,
    database: Database,
    stream: Stream,
    large_work: Arc<dyn LargeWork>,
    /// Keeps a hold until its time is up.
    holding: Arc<Mutex<Option<Task<()>>>>,
}

impl Service {
    /// Every member must start one, since each is asked about its log.
    pub fn start(database: &Database, stream: &Stream, large_work: Arc<dyn LargeWork>) -> Self {
        let pages = database.forest().pages();
        let service = Self {
            pages: pages.clone(),
            database: database.clone(),
            stream: stream.clone(),
            large_work,
            holding: Arc::default(),
        };
        let served = service.clone();
        pages.membership().mesh().serve_calls(Channel::Backup, move |_, call| {
            let (service, call) = (served.clone(), codec::decode(&call));
            async move { codec::encode(&service.take(call.expect("one protocol")).await) }
        });
        service
    }

    /// The caller must confirm the instance's membership before the answer leaves.
    pub async fn answer(&self, request: Request) -> Result<Bytes, Refusal> {
        let answer = match request {
            Request::Survey { hold_limit: None } => self.survey().await?.encode(),
            Request::Survey { hold_limit: Some(it) } => self.instant(it).await?.encode(),
            Request::UrgentSurvey { hold_limit } => {
                let _closed = self.large_work.close_gaps().await;
                self.instant(hold_limit).await?.encode()
            }
            Request::Pages(pages) => {
                require_batch(&pages)?;
                self.pages.export(pages).await?
            }
            Request::Redo(chunk) => {
                let records = self.pages.logs().read(chunk).await?;
                let mut all = Vec::with_capacity(records.buffer().len());
                let found = records.iter().flat_map(|(_, record)| changes(record));
                found.for_each(|change| all.extend_from_slice(change.encoded));
                all
            }
            Request::Runs => codec::encode(&self.listed_runs().await?),
            Request::Run { run, blocks } => {
                require_batch(&blocks)?;
                return Ok(self.database.runs().export(run, blocks).await?);
            }
            Request::Stream(request) => return Ok(self.stream.answer(request).await?),
            Request::Pin(runs) => {
                self.call_all(&self.pages.membership().view(), Call::Pin(runs)).await;
                Vec::new()
            }
        };
        Ok(answer.into())
    }

    /// At some instant during the call.
    async fn listed_runs(&self) -> Result<Vec<Run>, Refusal> {
        let manifests = self.database.read_manifests().await;
        let manifests = manifests.map_err(|error| Refusal::ForNow(error.to_string()))?;
        let mut runs = Vec::from_iter(manifests.values().flat_map(|it| it.levels.runs()));
        runs.sort_by_key(|&(rank, _)| rank);
        Ok(runs.iter().map(|(_, it)| Run { id: it.meta().id, blocks: it.meta().blocks }).collect())
    }

    async fn take(&self, call: Call) -> Option<LogSpan> {
        let (runtime, logs) = (self.pages.runtime(), self.pages.logs());
        match call {
            Call::Durable => return Some(logs.span()),
            Call::Hold(limit) => {
                runtime.probe("backup: commits are held");
                let (hold, expiry) = (self.pages.hold_log(), runtime.sleep(limit.min(HOLD_MAX)));
                let holding = runtime.spawn_owned(async move {
                    expiry.await;
                    drop(hold);
                });
                drop(self.holding.lock().replace(holding));
            }
            Call::Pin(runs) => {
                self.database.runs().pin(&runs, PIN_LEASE);
                return Some(logs.span());
            }
            Call::Look => {}
            Call::Release => {
                drop(self.holding.lock().take());
                logs.durable(logs.end()).await.ok()?;
                return Some(logs.span());
            }
        }
        Some(LogSpan { end: logs.end(), ..logs.span() })
    }

    /// The logs of those members that answer.
    async fn call_all(&self, view: &View, call: Call) -> Vec<LogSpan> {
        let (mesh, call) = (self.pages.membership().mesh(), codec::encode(&call));
        let ask = async |member: Member| {
            let reply = mesh.call(member, Channel::Backup, &call);
            let reply = self.pages.runtime().timeout(PEER_PATIENCE, reply).await.ok()?.ok()?;
            codec::decode::<Option<LogSpan>>(&reply).expect("members speak one protocol")
        };
        join_all(view.members.iter().copied().map(ask)).await.into_iter().flatten().collect()
    }

    async fn survey(&self) -> Result<Survey, Refusal> {
        let view = self.pages.membership().view();
        let live = self.call_all(&view, Call::Durable).await;
        self.describe(&view, &live).await
    }

    async fn instant(&self, hold_limit: Duration) -> Result<Survey, Refusal> {
        let view = self.pages.membership().view();
        // This brings the pages here, so that reading them again holds nobody up.
        let (runs, has_gap) = join(self.listed_runs(), self.large_work.has_gap()).await;
        runs?;
        if has_gap == Some(true) {
            return Ok(Survey { has_gap: true, ..self.survey().await? });
        } else if has_gap.is_none()
            && let Some(why) = self.large_work.lasting_obstacle().await
        {
            return Err(Refusal::ForGood(why));
        }
        let still = self.still_logs(&view, hold_limit).await;
        let instant = self.pages.runtime().raw_now();
        let durable = self.call_all(&view, Call::Release).await;
        self.pages.runtime().probe("backup: commits were released");
        let Some(Still { logs: live, runs, has_gap }) =
            still.filter(|_| durable.len() == view.members.len())
        else {
            self.pages.runtime().probe("backup: the logs did not stand still");
            return Err(Refusal::ForNow("its logs did not all stand still".into()));
        };
        if !runs.is_empty() {
            self.call_all(&view, Call::Pin(runs.iter().map(|run| run.id).collect())).await;
        }
        let survey = self.describe(&view, &live).await?;
        // A joiner can append nothing until every member, this one included, has seen it join.
        let now = self.pages.membership().view();
        let is_same = (now.members_since, now.level) == (view.members_since, view.level);
        let is_final = |span: &LogSpan| {
            let last = survey.rings[&span.member.node].logs.last();
            last.is_some_and(|log| (log.span.member, log.span.end) == (span.member, span.end))
        };
        if !(is_same && survey.is_complete && live.iter().all(is_final)) {
            self.pages.runtime().probe("backup: the members changed during an instant");
            return Err(Refusal::ForNow("its members keep changing".into()));
        }
        if self.pages.membership().view().demotion.is_some() {
            return Err(Refusal::ForGood(
                "it has given its place to its standby; back that up".into(),
            ));
        }
        let dating = self.stream.time_of_day_at(instant);
        let time = self.pages.runtime().timeout(PEER_PATIENCE, dating).await;
        let time =
            time.map_err(|_| Refusal::ForNow("a member does not tell its time".into()))??;
        let taken = SystemTime::UNIX_EPOCH + Duration::from_micros(time.0);
        Ok(Survey { taken, runs, has_gap, ..survey })
    }

    /// The members' logs and the listed runs as they all were at one instant, if one can be caught.
    async fn still_logs(&self, view: &View, hold_limit: Duration) -> Option<Still> {
        let runtime = self.pages.runtime();
        if runtime.planted(Bug("BackupEndsRaggedly")) {
            let runs = self.listed_runs().await.ok()?;
            return Some(Still {
                logs: self.call_all(view, Call::Durable).await,
                runs,
                has_gap: false,
            });
        }
        let first = match runtime.buggify("backup: look for an instant without holding commits") {
            true => Call::Look,
            false => Call::Hold(hold_limit),
        };
        let mut before = self.call_all(view, first).await;
        for _ in 0..LOOKS_MAX {
            if before.len() < view.members.len() {
                break;
            }
            let reads = join(self.listed_runs(), self.large_work.has_gap());
            let (runs, has_gap) = runtime.timeout(PEER_PATIENCE, reads).await.ok()?;
            let (runs, has_gap) = (runs.ok()?, has_gap?);
            let after = self.call_all(view, Call::Look).await;
            if after.iter().map(|log| log.end).eq(before.iter().map(|log| log.end)) {
                return Some(Still { logs: after, runs, has_gap });
            }
            before = after;
        }
        None
    }

    async fn describe(&self, view: &View, live: &[LogSpan]) -> Result<Survey, Refusal> {
        if view.role() == conclave_cluster::Role::Standby {
            return Err(Refusal::ForGood("it is a standby; back up the primary".into()));
        }
        let (rings, is_complete) = rings_of(view, self.pages.logs().lives().await?, live);
        Ok(Survey {
            formats: Formats::KNOWN,
            database: self.pages.group().identity(),
            founding_id: view.founding_id,
            taken: self.pages.runtime().wall_clock(),
            rings,
            is_complete,
            page_count: self.pages.page_count().await?,
            latest_lives: view.latest_lives.clone(),
            runs: Vec::new(),
            has_gap: false,
            level: Some(view.level).filter(|&level| level >= Level::V0_6),
        })
    }
}

fn require_batch(blocks: &Range<u64>) -> Result<(), Refusal> {
    let is_fit = blocks.start < blocks.end && blocks.end - blocks.start <= PAGES_MAX;
    match is_fit && blocks.end <= u64::MAX >> 16 {
        true => Ok(()),
        false => Err(Refusal::ForNow(format!("blocks {blocks:?} cannot be read at once"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!((Request, Call), (Refusal, Rings));
    }
}
