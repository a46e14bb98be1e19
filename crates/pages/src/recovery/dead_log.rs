//! Reading one dead member's log, for the outcomes of the work that it was sent, or for its last commits.
//!
//! A cut or a retirement only lets a stretch of a log be overwritten. Until it is, its blocks still
//! name their life and their place, so the search passes both.

use std::ops::ControlFlow;

use conclave_redo::{Life, LogSpan, Lsn};
use conclave_types::Member;
use futures::{StreamExt, stream};

use crate::cache::entry::{self, Entry, Tag};
use crate::error::Error;
use crate::recovery::Recovery;

/// What a search of a dead member's log has found.
#[derive(Debug, PartialEq, Eq)]
pub struct Notes {
    pub found: Vec<Vec<u8>>,
    /// No record that begins here or later was missed.
    pub whole_from: Lsn,
}

impl Recovery {
    pub async fn notes_of(&self, dead: Member, since: Lsn) -> Result<Option<Notes>, Error> {
        let Some((span, whole_from)) = self.remains_of(dead, since).await? else { return Ok(None) };
        self.read_notes(span, whole_from).await.map(Some)
    }

    pub async fn read_back(
        &self,
        dead: Member,
        since: Lsn,
        mut visit: impl FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<bool, Error> {
        let Some((span, whole_from)) = self.remains_of(dead, since).await? else {
            return Ok(false);
        };
        let chunks = Vec::from_iter(span.chunks(self.context.settings.scan_chunk_bytes));
        for chunk in chunks.into_iter().rev() {
            let records = self.redo.read(chunk).await?;
            if records.iter().rev().try_for_each(|(_, record)| visit(record)).is_break() {
                return Ok(false);
            }
        }
        Ok(whole_from == since)
    }

    /// What can still be read of its log from `since` on, and from where no record is missing.
    async fn remains_of(&self, dead: Member, since: Lsn) -> Result<Option<(LogSpan, Lsn)>, Error> {
        let mut view = self.context.membership.view();
        while view.contains(dead) {
            view = self.context.membership.view_after(view.epoch).await?;
        }
        let lives = self.redo.lives().await?;
        let mut sealed = lives.iter().filter(|it| it.member.node == dead.node && it.end.is_some());
        let life = sealed.find(|it| it.member == dead);
        let Some(&Life { start, end: Some(end), kept_from, .. }) = life else { return Ok(None) };
        let lap_ago = Lsn(end.0.saturating_sub(self.context.settings.redo.capacity_bytes));
        let earliest = kept_from.unwrap_or(end).min(lap_ago).max(start);
        // Only of a node's last log is it sure that the directory knows where it began.
        let is_beginning = earliest == start && sealed.next().is_none();
        let whole_from = if is_beginning { since } else { since.max(earliest) };
        let span = LogSpan { member: dead, start: since.max(earliest).min(end), end };
        let start = self.first_readable(span).await?;
        let whole_from = if start > span.start { start } else { whole_from };
        Ok(Some((LogSpan { start, ..span }, whole_from)))
    }

    /// Where the part of `span` that has not been overwritten begins. One chunk of small records can fill a ring.
    async fn first_readable(&self, span: LogSpan) -> Result<Lsn, Error> {
        let (mut low, mut high, mut probe) = (span.start, span.end, span.start);
        while low < high {
            let byte = LogSpan { start: probe, end: probe.next(), ..span };
            match self.redo.read(byte.chunks(1).next().expect("it is not empty")).await {
                Err(conclave_redo::Error::Cut) => low = byte.end,
                records => high = records.map(|_| probe)?,
            }
            probe = Lsn(low.0.midpoint(high.0));
        }
        Ok(low)
    }

    async fn read_notes(&self, span: LogSpan, whole_from: Lsn) -> Result<Notes, Error> {
        let mut notes = Notes { found: Vec::new(), whole_from };
        let chunks: Vec<_> = span.chunks(self.context.settings.scan_chunk_bytes).collect();
        let read = |chunk| async move { (chunk, self.redo.read(chunk).await) };
        let mut reads = stream::iter(chunks).map(read).buffered(self.scan_workers());
        while let Some((chunk, records)) = reads.next().await {
            if matches!(records, Err(conclave_redo::Error::Cut)) {
                notes.whole_from = chunk.end();
                continue;
            }
            for entry in records?.iter().flat_map(|(_, record)| entry::entries(record)) {
                if let Entry::Tagged(Tag::NOTE, note) = entry {
                    notes.found.push(note.to_vec());
                }
            }
        }
        Ok(notes)
    }
}
