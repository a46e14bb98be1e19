//! What `EXPLAIN ANALYZE` counts, in a statement and in its workers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use conclave_plan::plan::{Actuals, Node, Plan, address};
use conclave_types::HashMap;
use parking_lot::Mutex;

#[derive(Default)]
pub struct Analysis {
    actuals: Mutex<Actuals>,
    /// For each node that workers run, the one of which it is a copy.
    originals: Mutex<HashMap<usize, usize>>,
    pub(crate) spilled_bytes: Arc<AtomicUsize>,
}

/// One executor's counts. They are added to the analysis when this is dropped.
pub(crate) struct Counts {
    pub analysis: Arc<Analysis>,
    pub rows: HashMap<usize, u64>,
}

/// Says that some nodes are copies, until it is dropped.
pub struct PlanCopy(Arc<Analysis>, Vec<usize>);

impl Drop for PlanCopy {
    fn drop(&mut self) {
        self.0.originals.lock().retain(|copy, _| !self.1.contains(copy));
    }
}

impl Drop for Counts {
    fn drop(&mut self) {
        let (mut actuals, originals) =
            (self.analysis.actuals.lock(), self.analysis.originals.lock());
        for (mut node, rows) in self.rows.drain() {
            while let Some(&original) = originals.get(&node) {
                node = original;
            }
            *actuals.rows.entry(node).or_default() += rows;
        }
    }
}

impl Analysis {
    pub fn explain(&self, plan: &Plan) -> Vec<String> {
        let (mut lines, spilled) =
            (plan.explain(Some(&self.actuals.lock())), self.spilled_bytes.load(Ordering::Relaxed));
        lines.extend((spilled > 0).then(|| format!("Spilled: {} kB", spilled.div_ceil(1024))));
        lines
    }
}

/// Empty unless the statement is being analyzed.
#[derive(Default)]
pub(crate) struct Counting(pub Option<Box<Counts>>);

impl Counting {
    /// Counts for this analysis from now on, or for none.
    pub fn analyze(&mut self, analysis: Option<Arc<Analysis>>) {
        self.0 = analysis.map(|analysis| Box::new(Counts { analysis, rows: HashMap::default() }));
    }

    pub(crate) fn analysis(&self) -> Option<Arc<Analysis>> {
        self.0.as_ref().map(|counts| counts.analysis.clone())
    }

    pub(crate) fn note_plan(&self, node: &Node, plan: &Arc<Node>) {
        self.analysis()
            .inspect(|it| drop(it.actuals.lock().plans.insert(address(node), plan.clone())));
    }

    pub(crate) fn note_copy(&self, copy: &Node, original: &Node) -> Option<PlanCopy> {
        let (analysis, mut pairs, mut copies) =
            (self.analysis()?, vec![(copy, original)], Vec::new());
        while let Some((copy, original)) = pairs.pop() {
            analysis.originals.lock().insert(address(copy), address(original));
            copies.push(address(copy));
            pairs.extend(copy.inputs().into_iter().zip(original.inputs()));
        }
        Some(PlanCopy(analysis, copies))
    }
}
