//! Merging the logs of one tick, in bounded memory.
//!
//! Ranks need not rise along a log, since a commit takes its own before it appends. But one that rests on a commit
//! of another log cannot be the least of the logs' next records while that is still to come (see [`crate::rank`]).

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use conclave_pages::{CommitHeader, Lsn, Pages};
use conclave_redo::{Chunk, Records};
use conclave_runtime::Bug;
use conclave_transaction::{Attachment, Database, LoggedCommit, commits_of, era_of};
use conclave_types::{Epoch, NodeId};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use crate::rank::{Rank, Ranking};
use crate::segment::{Progress, SegmentBuilder, append_part};
use crate::tick::Tick;
use crate::{Break, Commit, Result, for_now};

/// Of each log, so many chunks are read at a time.
const CHUNKS_AT_ONCE: usize = 4;

/// The commits of one chunk that change anything, and have yet to be taken.
struct Extract {
    chunk: Chunk,
    commits: VecDeque<Extracted>,
    rows: Vec<u8>,
}

struct Extracted {
    /// The greatest in its record, whose commits stay together.
    rank: Rank,
    /// See [`Ranking::barrier`].
    barrier: Option<Epoch>,
    end: Lsn,
    header: CommitHeader,
    attachments: Vec<Attachment>,
    rows: Range<usize>,
}

impl Extract {
    async fn read(pages: Pages, ranking: Arc<Ranking>, chunk: Chunk) -> Result<Self> {
        use conclave_redo::Error::{Corrupt, Cut};
        let is_whole = || {
            let view = pages.membership().view();
            view.vote_disks().all(|disk| view.is_online(disk))
        };
        let was_whole = is_whole();
        match pages.logs().read(chunk).await {
            Ok(records) => {
                pages.runtime().aside(async { Self::of(&ranking, chunk, &records) }).await
            }
            Err(Cut) if pages.runtime().planted(Bug("StreamSkipsLostRedo")) => {
                Self::of(&ranking, chunk, &Records::default())
            }
            Err(Cut) => Err(Break::RedoLost.into()),
            // Otherwise a disk that is away may have it, until the ring wraps.
            Err(Corrupt { .. }) if was_whole && is_whole() => Err(Break::RedoLost.into()),
            Err(error) => Err(for_now(error)),
        }
    }

    fn of(ranking: &Ranking, chunk: Chunk, records: &Records) -> Result<Self> {
        let mut commits = VecDeque::with_capacity(records.iter().len());
        let mut bytes = Vec::with_capacity(records.buffer().len());
        for (end, record) in records.iter() {
            let logged = commits_of(record).map_err(|_| Break::RedoLost)?;
            let rank = logged.iter().map(|it| ranking.rank(&it.header)).max().unwrap_or_default();
            let barrier = ranking.barrier(chunk.member(), rank);
            for LoggedCommit { header, attachments, rows, changes } in logged {
                if !rows.is_empty() || !attachments.is_empty() || !changes.is_empty() {
                    let start = bytes.len();
                    changes.iter().for_each(|part| append_part(part, &mut bytes));
                    rows.iter().for_each(|row| row.append_to(&mut bytes));
                    let rows = start..bytes.len();
                    commits.push_back(Extracted { rank, barrier, end, header, attachments, rows });
                }
            }
        }
        Ok(Self { chunk, commits, rows: bytes })
    }
}

/// One node's logs, one after the other.
struct Source {
    node: NodeId,
    ahead: BoxStream<'static, Result<Extract>>,
    current: Option<Extract>,
}

impl Source {
    fn next(&self) -> Option<&Extracted> {
        self.current.as_ref()?.commits.front()
    }
}

/// Consecutive commits of one generation and era. Sorting them by their times keeps each after those that it rests on.
#[derive(Default)]
struct Stretch {
    number: u32,
    generation_and_era: (Epoch, u64),
}

impl Stretch {
    /// What stands for the generation of the stream's next commit. See [`Commit::header`].
    fn take(&mut self, Rank { cuts, position, .. }: Rank) -> Epoch {
        let own = (position.generation, era_of(position));
        self.number += u32::from(std::mem::replace(&mut self.generation_and_era, own) != own);
        Epoch(u64::from(cuts) << 32 | u64::from(self.number))
    }
}

pub(crate) struct Merge<'a> {
    tick: &'a Tick,
    /// Those that may have more.
    sources: Vec<Source>,
    boundary: Rank,
    stretch: Stretch,
    ignores_positions: bool,
    /// Up to the end of what has been taken.
    pub progress: Progress,
}

impl<'a> Merge<'a> {
    pub fn new(
        database: &Database,
        tick: &'a Tick,
        mut progress: Progress,
        chunk_bytes: usize,
    ) -> Result<Self> {
        let pages = database.forest().pages();
        if progress.cursors.are_beyond(&tick.rings) {
            return Err(Break::Forked.into());
        }
        progress.dating.begin_tick(&tick.clocks);
        let ranking = Arc::new(Ranking::new(database, tick.view.clone()));
        let chunks = progress.cursors.ahead(&tick.rings, chunk_bytes).ok_or(Break::RedoLost)?;
        let source = |&node: &NodeId| {
            let own = Vec::from_iter(chunks.iter().copied().filter(|it| it.member().node == node));
            let (pages, ranking) = (pages.clone(), ranking.clone());
            let read = move |chunk| {
                let task = pages.runtime().spawn_owned(Extract::read(
                    pages.clone(),
                    ranking.clone(),
                    chunk,
                ));
                async { task.await.map_err(for_now)? }
            };
            let ahead = stream::iter(own).map(read).buffered(CHUNKS_AT_ONCE).boxed();
            Source { node, ahead, current: None }
        };
        Ok(Self {
            tick,
            sources: tick.rings.keys().map(source).collect(),
            boundary: ranking.rank(&tick.boundary),
            stretch: Stretch::default(),
            ignores_positions: pages.runtime().planted(Bug("StreamIgnoresPositions")),
            progress,
        })
    }

    /// Takes whole records until `segment` has `bytes`. Returns whether the tick may have more.
    pub async fn fill(&mut self, segment: &mut SegmentBuilder, bytes: usize) -> Result<bool> {
        while segment.bytes() < bytes {
            while let Some(index) = self.dry_source() {
                self.read_on(index).await?;
            }
            let Some(index) = self.next_source() else {
                if self.tick.closes_time {
                    self.progress.dating.end_tick();
                }
                return Ok(false);
            };
            self.take_record(index, segment);
        }
        Ok(true)
    }

    /// The source of the stream's next record, if the tick has another.
    fn next_source(&self) -> Option<usize> {
        let records = || self.sources.iter().filter_map(Source::next);
        let after_tick = self.boundary.position.generation.next();
        let barrier = records().filter_map(|it| it.barrier).fold(after_tick, Epoch::min);
        // The boundary knows nothing of the clocks of the dead, whose logs had ended before it.
        let due = records().zip(0..).filter(|(it, _)| {
            it.rank.position.generation < barrier
                && (it.rank <= self.boundary || it.barrier.is_some())
        });
        let mut due = due.map(|(it, index)| (it.rank, index));
        Some(if self.ignores_positions { due.next() } else { due.min() }?.1)
    }

    fn dry_source(&self) -> Option<usize> {
        self.sources.iter().position(|it| it.next().is_none())
    }

    async fn read_on(&mut self, index: usize) -> Result<()> {
        let (source, cursors) = (&mut self.sources[index], &mut self.progress.cursors);
        source.current.take().inspect(|extract| cursors.advance(&extract.chunk));
        source.current = source.ahead.try_next().await?;
        if source.current.is_none() {
            cursors.pass_ring(&self.tick.rings[&source.node]);
            self.sources.remove(index);
        }
        Ok(())
    }

    fn take_record(&mut self, index: usize, segment: &mut SegmentBuilder) {
        let extract = self.sources[index].current.as_mut().expect("it has a next record");
        let (member, end) = (extract.chunk.member(), extract.commits[0].end);
        let Progress { cursors, dating } = &mut self.progress;
        while let Some(commit) = extract.commits.pop_front_if(|commit| commit.end == end) {
            let Extracted { rank, mut header, attachments, rows, .. } = commit;
            let is_evicted = |member| self.tick.view.has_evicted(member);
            header.unix_micros = dating.date(member, &header, is_evicted).0;
            header.position.generation = self.stretch.take(rank);
            segment.push(Commit { member, end, header, attachments, rows: &extract.rows[rows] });
        }
        cursors.raise(member, end, false);
    }
}
