//! Carrying out a compaction.

use conclave_runtime::Bug;
use conclave_storage::{Priority, Purpose};
use conclave_types::{Direction, KeyRange};

use crate::filter::KeyHash;
use crate::layout::Digest;
use crate::stack::ends_at_edge;
use crate::{Compaction, Error, NewRun, Pace, Prefixer, Result, Scan, Writer};

/// About a tenth of a millisecond of work, after which other tasks get a turn.
const ENTRIES_PER_TURN: usize = 512;

/// How a merge's outputs differ from its inputs.
#[derive(Default)]
struct Balance {
    dropped: Digest,
    /// The tombstones of rows that have expired.
    added: Digest,
}

impl Compaction {
    /// Writes the runs that are to replace the inputs.
    pub async fn merge(
        &self,
        prefixer: Option<Prefixer>,
        pace: Pace,
        purpose: Purpose,
    ) -> Result<Vec<NewRun>> {
        // A run that it passed could sink out of its way meanwhile, and have lost its tombstones to it.
        debug_assert!(
            self.levels.admits(&self.edit(&[]), self.target),
            "invariant 5: it passes no run"
        );
        let (mut outputs, mut balance) = (Vec::new(), Balance::default());
        let (store, inputs) =
            (&self.levels.store, Vec::from_iter(self.inputs.iter().map(|it| it.1.clone())));
        let of_outputs = store.purpose_for(&inputs, purpose).await;
        let edges = self.cuts.iter().map(|cut| &cut[..]);
        let edges = Vec::from_iter([&[][..]].into_iter().chain(edges).chain([KeyRange::END]));
        for part in edges.windows(2).map(|pair| KeyRange::new(pair[0], pair[1])) {
            self.merge_part(part, &prefixer, (&pace, of_outputs), (&mut outputs, &mut balance))
                .await?;
        }
        self.require_balance(&outputs, balance)?;
        store.stamp(&outputs).await?;
        store.require_as_many_copies((&inputs, &outputs), purpose).await?;
        if self.levels.spares_any() {
            store.runtime().probe("runs: a merge spared the runs that have two copies");
        }
        Ok(outputs)
    }

    async fn merge_part(
        &self,
        part: KeyRange,
        prefixer: &Option<Prefixer>,
        (pace, purpose): (&Pace, Purpose),
        (outputs, balance): (&mut Vec<NewRun>, &mut Balance),
    ) -> Result<()> {
        let (store, run_bytes) = (&self.levels.store, self.run_bytes());
        let reading = (Priority::Background, usize::MAX);
        let mut scan = Scan::new(&self.input_layers(), part, Direction::Forward, reading);
        let highs = self.inputs.iter().map(|(_, run)| &run.meta().keys.high);
        let high = highs.max().expect("a compaction has an input").min(&scan.rest().high);
        let edges = self.levels.stack().edges(self.target, &KeyRange::new(&scan.rest().low, high));
        let (mut edges, mut written) = (&edges[..], outputs.iter().map(|it| it.meta.bytes()).sum());
        let mut written_at_edge = written;
        while !scan.rest().is_empty() {
            // A remainder too small for a run of its own joins the one before.
            let left = self.input_bytes().saturating_sub(written);
            let is_last = left < run_bytes * 3 / 2;
            let expected = if is_last { left } else { run_bytes } / (1 + self.cuts.len() as u64);
            let writer = store.writer(prefixer.clone(), expected).paced(pace.clone());
            let mut writer = writer.for_purpose(purpose);
            // The last segment's filter and the directory must still fit the file.
            let may_overrun = is_last || !edges.is_empty();
            let full = if may_overrun { 2 * run_bytes } else { run_bytes - run_bytes / 256 };
            while !scan.rest().is_empty() && writer.bytes() < full {
                let passed = edges.partition_point(|&edge| edge <= &scan.rest().low[..]);
                if passed > 0 {
                    let gained = written + writer.bytes() - written_at_edge;
                    (edges, written_at_edge) = (&edges[passed..], written + writer.bytes());
                    let is_rest_tiny = left < writer.bytes() + run_bytes / 4;
                    if ends_at_edge(writer.bytes(), gained, run_bytes) && !is_rest_tiny {
                        store.runtime().probe("runs: a run ended where one beneath it does");
                        break;
                    }
                }
                scan.read().await?;
                let next = KeyRange::new(&[], edges.first().copied().unwrap_or(KeyRange::END));
                self.copy_some((&mut scan, &next), &mut writer, balance);
                writer.drain().await?;
                store.runtime().yield_now().await;
            }
            written += writer.bytes();
            outputs.extend(writer.finish_unstamped().await?);
        }
        balance.dropped += scan.hidden();
        Ok(())
    }

    fn copy_some(
        &self,
        (scan, range): (&mut Scan, &KeyRange),
        writer: &mut Writer,
        balance: &mut Balance,
    ) {
        let runtime = self.levels.store.runtime();
        let drops_all = runtime.planted(Bug("DropTombstonesEarly"));
        let forgets_expired = runtime.planted(Bug("ExpiryLeavesNoTombstone"));
        let mut count = 0;
        scan.advance_within(range, |key, mut value| {
            let expired = value.take_if(|value| self.expiry.as_ref().is_some_and(|it| it(value)));
            if expired.is_some() {
                runtime.probe("runs: a merge met an expired row");
                // It may hide an older entry of its key that expires later.
                balance.dropped += Digest::of(KeyHash::of(key), expired);
                balance.added += Digest::of(KeyHash::of(key), None);
            }
            let is_hasty = drops_all || (forgets_expired && expired.is_some());
            if value.is_none() && (is_hasty || !self.may_be_below(key)) {
                balance.dropped += Digest::of(KeyHash::of(key), None);
            } else {
                writer.push(key, value);
            }
            count += 1;
            count < ENTRIES_PER_TURN
        });
    }

    /// Invariant 5. Either this merge or the writer of an input went wrong, so it is not our own
    /// invariant alone: stopping the process would only stop the next one too.
    fn require_balance(&self, outputs: &[NewRun], balance: Balance) -> Result<()> {
        let (mut went_in, mut came_out) = (balance.added, balance.dropped);
        self.inputs.iter().for_each(|(_, run)| went_in += run.meta().digest);
        outputs.iter().for_each(|run| came_out += run.meta.digest);
        if went_in == came_out {
            return Ok(());
        }
        let problem = format!("a merge with it took in {went_in:?}, but gave out {came_out:?}");
        Err(Error::Damaged(self.inputs[0].1.meta().id, problem))
    }
}
