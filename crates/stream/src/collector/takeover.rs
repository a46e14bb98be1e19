//! Finding the end of the spool that the last collector has left (invariant 8).

use std::collections::VecDeque;

use conclave_runtime::Bug;

use super::Collector;
use crate::register_file::Shown;
use crate::spool::{Frames, Opening, SpoolFile};
use crate::{Break, Result, Segment, for_now};

impl Collector {
    /// Takes the last of the `files` away for as long as they hold nothing.
    pub(super) async fn find_tip(&self, files: &mut VecDeque<SpoolFile>) -> Result<Opening> {
        loop {
            let file = *files.back().ok_or(Break::Lost)?;
            let shown = self.state.read(|state| state.shown).filter(|it| it.spool == file.spool);
            let here = shown.filter(|it| it.file == file.index);
            let (tip, has_gap, frames) = self.scan(file, here).await?;
            let has_all = match shown {
                Some(shown) if shown.file < file.index => true,
                Some(_) => {
                    here.zip(tip.as_ref()).is_some_and(|(it, tip)| tip.link.number >= it.segment)
                }
                // In the spool of a release before 0.5, nothing tells a write that one disk has dropped from one that was never made.
                None => frames.looks_unfinished && !has_gap,
            };
            // What lies in a gap may have attached runs, and has moved the feed's position.
            let may_lack_runs = has_gap && here.is_none_or(|it| it.keeps_runs);
            let knows_offset = !has_gap || has_all && here.is_some();
            if frames.is_in_doubt && (!has_all || may_lack_runs) || !knows_offset {
                self.runtime().probe("stream: a collector lacked the end of the spool");
                return Err(frames.lack());
            } else if let Some(tip) = tip {
                return Ok(tip);
            } else if shown.is_some() || !frames.is_in_doubt {
                file.delete(self.group()).await?;
            }
            files.pop_back();
        }
    }

    /// Where the stream stands after the last sound frame of `file`, and whether any before that is missing.
    async fn scan(
        &self,
        file: SpoolFile,
        shown: Option<Shown>,
    ) -> Result<(Option<Opening>, bool, Frames)> {
        let file = file.open(self.group()).await?;
        let (mut frames, mut tip) = (Frames::of(&file, 0), Opening::default());
        let (mut last, mut end, mut has_gap) = (None, 0, false);
        while let Some(frame) =
            frames.next(shown.is_none_or(|it| tip.link.number < it.segment)).await?
        {
            let follows = frames.start == std::mem::replace(&mut end, frames.records.offset);
            (last, has_gap) = (Some((frames.start, frame.clone())), has_gap || !follows);
            if frames.start == 0 {
                tip = Opening::of(&frame).map_err(|_| Break::Lost)?;
                continue;
            }
            let segment = Segment::of(frame).map_err(|_| Break::Lost)?;
            if follows {
                segment.link_after(tip.link).map_err(|_| Break::Lost)?;
            }
            let span = segment.span().map_err(|_| Break::Lost)?;
            tip.pass(
                &segment,
                if self.runtime().planted(Bug("FeedPositionsRestart")) { 0 } else { span },
            );
            if let Some(shown) = shown.filter(|it| has_gap && it.segment == tip.link.number) {
                tip.offset = shown.offset;
            }
        }
        if let Some((start, frame)) = &last {
            // Its writer may have died before all copies had it.
            file.write_record(*start, frame.bytes()).await.map_err(for_now)?;
        }
        Ok((last.map(|_| tip), has_gap, frames))
    }

    /// Comes before any reader is shown the spool up to `tip`, which is in `file`.
    pub(super) async fn note_shown(&self, file: SpoolFile, tip: &Opening) -> Result<()> {
        let shown = Some(Shown {
            spool: file.spool,
            file: file.index,
            segment: tip.link.number,
            offset: tip.offset,
            keeps_runs: !tip.attached.is_empty(),
        });
        let mut file = self.register_file.lock().await;
        self.state.update(|state| state.shown = shown);
        file.note(self.group(), shown).await.map_err(for_now)
    }
}
