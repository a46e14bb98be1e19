//! Copying the runs that the store lacks: most of them ahead of the pages, and the rest after the instant.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use conclave_runs::{RunId, verify_block};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::{Job, Pace, decode};
use crate::run::{BLOCK, Piece, Run, batches, of_file, read_all};
use crate::service::PIN_LEASE;
use crate::{Behind, Error, Request, Result, Series, Tally, outcome_of};

/// What the store lacks of some runs.
type Gaps = Vec<(RunId, Range<u64>)>;

fn blocks_in(gaps: &Gaps) -> u64 {
    gaps.iter().map(|(_, blocks)| blocks.end - blocks.start).sum()
}

/// Whether blocks that are being copied may become several pieces.
#[derive(Clone, Copy, PartialEq)]
enum Cutting {
    WhenDue,
    /// They replace one piece, which earlier backups need at its full length.
    Never,
}

impl Job {
    /// Goes over the listed runs for as long as each pass halves what is left. Nothing is kept for it,
    /// and no redo has to be followed yet, so it may take days.
    pub(super) async fn copy_runs_ahead(&self) -> Result<()> {
        self.runtime.probe("backup: runs are copied ahead");
        let mut left_before = u64::MAX;
        loop {
            let runs: Vec<Run> = decode(&self.insist(Request::Runs).await?)?;
            let gaps = self.gaps_in(&runs).await?;
            if gaps.is_empty() || blocks_in(&gaps) > left_before / 2 {
                return Ok(());
            }
            left_before = blocks_in(&gaps);
            let (mut pace, mut saving) = (Pace::new(self), Behind::default());
            for (run, blocks) in gaps {
                match self.copy_run(run, blocks, Cutting::WhenDue, &mut pace, &mut saving).await {
                    Err(Error::RunDeleted(_)) => self.runtime.probe("backup: a run went early"),
                    copied => copied?,
                }
            }
            saving.finish().await?;
        }
    }

    /// Reads the runs that this backup would share with earlier ones. If any of that
    /// has rotted, it reads each of them, and copies again what has.
    pub(super) async fn repair_shared_runs(&self) -> Result<()> {
        let files = self.store.list().await?;
        if files.keys().all(|name| of_file(name).is_none()) {
            return Ok(());
        }
        let runs: Vec<Run> = decode(&self.insist(Request::Runs).await?)?;
        let pieces = Vec::from_iter(runs.iter().flat_map(|run| run.pieces(&files)));
        let series = Series::read(&*self.store).await?;
        // They may be why the last backup found no room.
        series.discard_runs(&*self.store, &runs).await?;
        let due =
            Vec::from_iter(pieces.iter().flat_map(|it| it.batches(self.settings.batch_pages)));
        match read_all(&*self.store, due, |_| ()).await {
            Err(error) if error.may_be_rot() => {}
            outcome => return outcome,
        }
        let (mut pace, mut saving) = (Pace::new(self), Behind::default());
        for piece in pieces {
            match self.read_piece(&piece).await {
                Ok(()) => continue,
                Err(error) if error.may_be_rot() => tracing::warn!(%error, "a run is copied anew"),
                Err(error) => return Err(error),
            }
            self.runtime.probe("backup: a shared run had rotted");
            match self
                .copy_run(piece.run, piece.blocks, Cutting::Never, &mut pace, &mut saving)
                .await
            {
                Err(Error::RunDeleted(_)) => {}
                copied => copied?,
            }
        }
        saving.finish().await
    }

    /// Copies the rest of an instant's runs, and asks the members to keep those meanwhile.
    pub(super) async fn complete_runs(&self, runs: &[Run]) -> Result<()> {
        let gaps = self.gaps_in(runs).await?;
        let wanted = Arc::new(Mutex::new(Vec::from_iter(gaps.iter().map(|gap| gap.0))));
        let _pinning = self.runtime.spawn_owned(self.clone().keep_pinned(wanted.clone()));
        let (mut pace, mut saving) = (Pace::new(self), Behind::default());
        for (run, blocks) in gaps {
            self.runtime.probe("backup: a run was copied after the instant");
            if let Err(error) =
                self.copy_run(run, blocks, Cutting::WhenDue, &mut pace, &mut saving).await
            {
                return saving.finish().await.and(Err(error));
            }
            wanted.lock().remove(0);
        }
        saving.finish().await
    }

    async fn keep_pinned(self, wanted: Arc<Mutex<Vec<RunId>>>) {
        loop {
            self.runtime.sleep(PIN_LEASE / 5).await;
            let request = Request::Pin(wanted.lock().clone());
            drop(self.source.ask(request, self.settings.request_patience).await);
        }
    }

    async fn gaps_in(&self, runs: &[Run]) -> Result<Gaps> {
        let files = self.store.list().await?;
        let gaps = runs.iter().flat_map(|run| std::iter::repeat(run.id).zip(run.gaps(&files)));
        let gaps = Gaps::from_iter(gaps);
        let total: u64 = runs.iter().map(|run| run.blocks).sum();
        let done = total - blocks_in(&gaps);
        self.progress.update(|progress| {
            let copied = progress.run_blocks.done - progress.run_blocks.found;
            progress.run_blocks = Tally { done, total, found: done.saturating_sub(copied) };
        });
        Ok(gaps)
    }

    async fn copy_run(
        &self,
        run: RunId,
        blocks: Range<u64>,
        cutting: Cutting,
        pace: &mut Pace,
        saving: &mut Behind,
    ) -> Result<()> {
        let Job { runtime, settings, progress, .. } = self;
        let request = |blocks: Range<u64>| {
            let at = pace.admit(blocks.end - blocks.start);
            let task = self.spawn_request(Request::Run { run, blocks: blocks.clone() }, at);
            async move { (blocks, outcome_of(task).await) }
        };
        let batches = batches(blocks.clone(), settings.batch_pages);
        let mut answers = stream::iter(batches).map(request).buffered(settings.requests);
        let (mut pending, mut saved_at) = (BytesMut::new(), runtime.now());
        while let Some((batch, bytes)) = answers.next().await {
            let bytes = bytes?;
            let mut found = batch.clone().zip(bytes.chunks(BLOCK as usize));
            if bytes.len() as u64 != (batch.end - batch.start) * BLOCK
                || !found.all(|(place, block)| verify_block(run, place, block))
            {
                return Err(Error::CorruptRun(run));
            }
            pending.extend_from_slice(&bytes);
            progress.update(|progress| progress.run_blocks.done += batch.end - batch.start);
            let is_due = cutting == Cutting::WhenDue && self.is_due(pending.len(), saved_at);
            if is_due || batch.end == blocks.end {
                let first = batch.end - pending.len() as u64 / BLOCK;
                let piece = Piece { run, blocks: first..batch.end };
                let bytes = std::mem::take(&mut pending).freeze();
                saving.start(runtime, self.clone().save_piece(piece, bytes)).await?;
                saved_at = runtime.now();
            }
        }
        Ok(())
    }

    /// This backup will not read it again, so it is read back now. If that fails it stays, for the next backup to read.
    async fn save_piece(self, piece: Piece, bytes: Bytes) -> Result<()> {
        self.store.put(piece.name(), bytes).await?;
        self.read_piece(&piece).await
    }

    async fn read_piece(&self, piece: &Piece) -> Result<()> {
        read_all(&*self.store, piece.batches(self.settings.batch_pages), |_| ()).await
    }
}
