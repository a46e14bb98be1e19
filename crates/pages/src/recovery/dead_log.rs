//! Reading one dead member's log in order, for the outcomes of the work that it was sent.

use conclave_redo::{LogSpan, Lsn};
use conclave_types::Member;
use futures::{StreamExt, stream};

use crate::cache::entry::{self, Entry};
use crate::error::Error;
use crate::recovery::Recovery;

impl Recovery {
    pub async fn notes_of(&self, dead: Member, since: Lsn) -> Result<Option<Vec<Vec<u8>>>, Error> {
        let mut view = self.context.membership.view();
        while view.contains(dead) {
            view = self.context.membership.view_after(view.epoch).await?;
        }
        let logs = self.redo.sealed_logs().await?;
        let Some(log) = logs.iter().find(|log| log.member == dead && log.start <= since) else {
            return Ok(None);
        };
        let mut notes = Vec::new();
        let mut keep = |entry: Entry| {
            if let Entry::Note(note) = entry {
                notes.push(note.to_vec());
            }
        };
        match self.read_dead_log(log, since, &mut keep).await {
            Err(conclave_redo::Error::Cut) => Ok(None),
            outcome => Ok(outcome.map(|()| Some(notes))?),
        }
    }

    /// Shows `look`, in order, the entries of the records that end after `since`.
    async fn read_dead_log(
        &self,
        log: &LogSpan,
        since: Lsn,
        look: &mut (impl FnMut(Entry) + Send),
    ) -> Result<(), conclave_redo::Error> {
        let span = LogSpan { start: since.min(log.end), ..*log };
        let chunks: Vec<_> = span.chunks(self.context.settings.scan_chunk_bytes).collect();
        let reads = stream::iter(chunks).map(|chunk| self.redo.read(chunk));
        let mut reads = reads.buffered(self.scan_workers());
        while let Some(records) = reads.next().await {
            records?.iter().flat_map(|(_, record)| entry::entries(record)).for_each(&mut *look);
        }
        Ok(())
    }
}
