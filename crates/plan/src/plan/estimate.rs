//! Guesses at how many rows a plan gives, and at what cost.
//!
//! A condition is judged by running it on its table's sample, with the statement's real parameters.
//! So patterns, functions and conditions that go together need no rules of their own.

use std::cell::RefCell;

use conclave_transaction::TreeId;
use conclave_types::{HashMap, HashSet};
use conclave_value::fuel::Ration;
use conclave_value::{Comparison, Context, Value};

use super::*;

/// In units of scanning one row.
pub(super) mod cost {
    /// Reading a snapshot anywhere takes a round of messages, and waits for it.
    pub const SEEK: f64 = 3000.0;
    /// The same, when many are under way at once.
    pub const BATCHED_SEEK: f64 = 300.0;
    /// The same for a whole key, of which a thousand share one round.
    pub const BATCHED_GET: f64 = 40.0;
    pub const BUILD: f64 = 3.0;
    pub const PROBE: f64 = 1.5;
    pub const SORT: f64 = 4.0;
    /// Writing a row to disk and reading it again, which a hash table of so many rows may need.
    pub const SPILL: f64 = 4.0;
    pub const ROWS_IN_MEMORY: f64 = 4e6;
}

const LONG_LIST: f64 = 32.0;

/// What a condition keeps, if nothing is known of it.
pub(super) const UNKNOWN_FRACTION: f64 = 0.4;
const UNKNOWN_ROWS: f64 = 1000.0;
/// Planning cannot pause, so only so much is tried on samples: conditions in all, and parts in each.
const TRIALS_MAX: usize = 48;
const TRIAL_PARTS_MAX: usize = 64;

pub struct Sizes {
    samples: HashMap<TreeId, Arc<Sample>>,
    /// For a slot that is a copy of a column: the table, the base of its scan, and the column.
    origins: HashMap<Slot, (Arc<Table>, Slot, usize)>,
    /// The slots that the query itself writes. The others keep the values that they have now.
    written: HashSet<Slot>,
    outer: Vec<Slot>,
    slots: RefCell<Vec<Value>>,
    context: Context,
    ration: Ration,
    /// For a condition, whether each row of its table's sample meets it.
    trials: RefCell<Vec<(Expression, Vec<bool>)>>,
    subqueries: RefCell<HashMap<usize, Estimate>>,
    /// A scan of fewer rows is not worth dividing.
    parallel_rows: f64,
}

impl Sizes {
    /// `samples` must have one for each table that [`Node::visit`] finds.
    pub fn new(
        query: &Adaptive,
        samples: HashMap<TreeId, Arc<Sample>>,
        slots: &[Value],
        context: &Context,
        parallel_rows: usize,
    ) -> Self {
        let (mut origins, mut written, mut copies) =
            (HashMap::default(), HashSet::default(), Vec::new());
        query.logical.visit(&mut |node| {
            written.extend(node.slots());
            for expression in node.expressions() {
                expression.visit(&mut |part| {
                    let Some(Subquery { query, logical: Some((_, spare)), .. }) =
                        part.as_subquery()
                    else {
                        return;
                    };
                    written.extend(*spare..spare + query.outputs.len().max(2));
                    copies.extend((*spare..).zip(&query.outputs));
                });
            }
            match node {
                Node::Scan(scan) => origins.extend(
                    scan.row()
                        .map(|slot| (slot, (scan.table.clone(), scan.base, slot - scan.base))),
                ),
                Node::Spooled { source, slots } => {
                    copies.extend(slots.clone().zip(&source.rows.query.outputs))
                }
                Node::Recursion(recursion) => written.extend(recursion.current.clone()),
                Node::Project { assignments, .. } => {
                    copies.extend(assignments.iter().map(|(slot, value)| (*slot, value)))
                }
                _ => {}
            }
        });
        // A copy is made after what it copies, and so has the later slot.
        copies.sort_by_key(|(slot, _)| *slot);
        for (slot, value) in copies {
            let origin = value.as_slot().and_then(|source| origins.get(&source)).cloned();
            origins.extend(origin.map(|origin| (slot, origin)));
        }
        let (slots, context, parallel_rows) =
            (RefCell::new(slots.to_vec()), context.clone(), parallel_rows as f64);
        Self {
            samples,
            origins,
            written,
            outer: query.outer.clone(),
            slots,
            context,
            ration: Ration::new(effort::ESTIMATING_FUEL),
            trials: RefCell::default(),
            subqueries: RefCell::default(),
            parallel_rows,
        }
    }

    /// Of an operation on constants, or of a slot that keeps its value throughout the statement.
    pub(super) fn value_of(&self, expression: &Expression) -> Option<Value> {
        let is_fixed =
            !expression.reads(|slot| self.written.contains(&slot) || self.outer.contains(&slot));
        is_fixed.then(|| self.evaluate(expression))?
    }

    fn evaluate(&self, expression: &Expression) -> Option<Value> {
        self.ration.run(|| expression.evaluate(&self.slots.borrow(), &self.context))?.ok()
    }

    /// With more rows, `NOT IN` had better be a join, which can spill, than a set.
    pub(super) fn set_rows_max(&self) -> f64 {
        10.0 * self.parallel_rows
    }

    pub(super) fn row_count(&self, table: &Table) -> f64 {
        self.samples[&table.storage_id()].row_count
    }

    pub(super) fn cuts(&self, scan: &Scan) -> Vec<Vec<u8>> {
        let Access { path, equal, direction, .. } = &scan.access;
        let is_one_range = *path == Path::Primary
            && *direction == conclave_transaction::Direction::Forward
            && equal.iter().all(|choices| matches!(choices, Choices::One(_)))
            && !scan.access.expressions().any(|it| it.reads(|slot| self.written.contains(&slot)));
        let is_large = scan.estimate.is_some_and(|it| it.cost - cost::SEEK >= self.parallel_rows);
        if is_one_range && is_large {
            self.samples[&scan.table.storage_id()].cuts.clone()
        } else {
            Vec::new()
        }
    }

    /// Of reading the rows that meet `conditions` by `access`.
    pub(super) fn scan(&self, scan: &Scan, access: &Access, conditions: &[Expression]) -> Estimate {
        let is_bounded = access.lower.is_some() || access.upper.is_some();
        let (parts, mut used) = (scan.key_parts(access.path), Vec::new());
        parts[..access.equal.len() + usize::from(is_bounded)]
            .iter()
            .for_each(|it| it.add_reads(&mut used));
        let is_unused = |slot| scan.row().contains(&slot) && !used.contains(&slot);
        let narrows = |condition: &&Expression| {
            condition.reads(|slot| scan.row().contains(&slot)) && !condition.reads(is_unused)
        };
        let seeks = access.equal.iter().fold(1.0, |seeks, choices| match choices {
            Choices::One(_) | Choices::Null | Choices::Paired(_) | Choices::PairedOutput(_) => {
                seeks
            }
            Choices::List(values) => seeks * values.len() as f64,
            Choices::Subquery(task, _) => {
                seeks * task.as_subquery().map_or(1.0, |it| self.estimate_subquery(it).rows)
            }
        });
        let total = self.row_count(&scan.table);
        let mut read = total * self.fraction(scan, conditions.iter().filter(narrows));
        if access.has_whole_keys(&scan.table) {
            read = read.min(seeks);
        }
        // A long list is not tried on the sample.
        if seeks > LONG_LIST {
            let columns =
                scan.table.columns_of(access.path).get(..access.equal.len()).unwrap_or_default();
            read = read.min(total * seeks / self.distinct_columns(&scan.table, columns).0);
        }
        let rows = (total * self.fraction(scan, conditions.iter())).min(read);
        let each = if access.path == Path::Primary { 1.0 } else { 1.0 + cost::BATCHED_SEEK };
        Estimate {
            rows,
            cost: cost::SEEK + ((seeks - 1.0) * cost::BATCHED_SEEK).min(total) + read * each,
        }
    }

    /// The share of a table's rows that meet all the conditions.
    fn fraction<'e>(&self, scan: &Scan, conditions: impl Iterator<Item = &'e Expression>) -> f64 {
        let sample = &self.samples[&scan.table.storage_id()];
        let (mut meets, mut guessed) = (None::<Vec<bool>>, 1.0);
        let (mut pinned, mut joined) = (Vec::new(), Vec::new());
        for condition in conditions {
            let column = pinned_column(scan, condition);
            match (self.try_on_sample(scan, sample, condition), column) {
                (Some(own), _) => {
                    let all = meets.get_or_insert_with(|| own.clone());
                    all.iter_mut().zip(own).for_each(|(all, own)| *all &= own);
                    pinned.extend(column);
                }
                (None, Some(column)) => joined.push(column),
                (None, None) => guessed *= UNKNOWN_FRACTION,
            }
        }
        let size = sample.rows.len().max(1) as f64;
        let tried = match meets.map(|meets| meets.iter().filter(|&&it| it).count()) {
            None => 1.0,
            // Too rare for the sample to tell.
            Some(0 | 1) => (0.7 / size).min(1.0 / self.distinct_columns(&scan.table, &pinned).0),
            Some(count) => count as f64 / size,
        };
        tried * guessed / self.distinct_columns(&scan.table, &joined).0
    }

    fn try_on_sample(
        &self,
        scan: &Scan,
        sample: &Sample,
        condition: &Expression,
    ) -> Option<Vec<bool>> {
        let (mut trials, mut slots) = (self.trials.borrow_mut(), self.slots.borrow_mut());
        if let Some((_, meets)) = trials.iter().find(|(own, _)| own == condition) {
            return Some(meets.clone());
        }
        let (mut parts, mut columns, mut is_known) = (0, Vec::new(), true);
        condition.visit(&mut |part| {
            parts += 1;
            is_known &= match &part.operation {
                Operation::Slot(slot) if scan.row().contains(slot) => {
                    columns.push(slot - scan.base);
                    true
                }
                Operation::Slot(slot) => {
                    !self.written.contains(slot) && !effort::is_long(&slots[*slot])
                }
                Operation::Constant(value) => !effort::is_long(value),
                Operation::Function(function) => !effort::is_costly(function, std::iter::empty()),
                operation => !matches!(operation, Operation::Task(_)),
            };
        });
        if !is_known || columns.is_empty() || parts > TRIAL_PARTS_MAX || trials.len() == TRIALS_MAX
        {
            return None;
        }
        let meets = |row: &Vec<Value>| {
            columns.iter().for_each(|&column| slots[scan.base + column] = row[column].clone());
            condition.evaluate(&slots, &self.context).is_ok_and(|value| value.is_true())
        };
        let verdicts = self.ration.run(|| sample.rows.iter().map(meets).collect())?;
        trials.push((condition.clone(), verdicts));
        trials.last().map(|(_, meets)| meets.clone())
    }

    /// How many combinations of values these columns have, and whether that is one for each row.
    fn distinct_columns(&self, table: &Table, columns: &[usize]) -> (f64, bool) {
        let sample = &self.samples[&table.storage_id()];
        let covers = |path| table.columns_of(path).iter().all(|column| columns.contains(column));
        if !columns.is_empty() && table.unique_paths().any(covers) {
            return (sample.row_count, true);
        }
        let product: f64 = columns.iter().map(|&column| sample.distinct(column)).product();
        (product.min(sample.row_count), false)
    }

    /// The same for any expressions, as their tables have them before any filter.
    fn distinct<'e>(
        &self,
        expressions: impl IntoIterator<Item = &'e Expression>,
    ) -> Option<(f64, bool)> {
        let (mut slots, mut scans) = (Vec::new(), Vec::<(&Table, Slot, Vec<usize>)>::new());
        expressions.into_iter().for_each(|expression| expression.add_reads(&mut slots));
        for slot in slots.iter().filter(|slot| self.written.contains(slot)) {
            let (table, base, column) = self.origins.get(slot)?;
            match scans.iter_mut().find(|(_, own, _)| own == base) {
                Some((.., columns)) => columns.push(*column),
                None => scans.push((table, *base, vec![*column])),
            }
        }
        let each = scans.iter().map(|(table, _, columns)| self.distinct_columns(table, columns));
        Some(each.fold((1.0, scans.len() == 1), |all, own| (all.0 * own.0, all.1 && own.1)))
    }

    /// The share of all pairs of rows whose keys are equal.
    pub(super) fn join_fraction(&self, keys: &[Vec<Expression>; 2], rows: [f64; 2]) -> f64 {
        if keys[0].is_empty() {
            return 1.0;
        }
        let side = |at: usize| self.distinct(&keys[at]).unwrap_or((rows[at].max(1.0), false));
        1.0 / match (side(0), side(1)) {
            // The other side most likely refers to it.
            ((unique, true), (_, false)) | ((_, false), (unique, true)) if keys[0].len() > 1 => {
                unique
            }
            ((left, _), (right, _)) => left.max(right),
        }
    }

    pub(super) fn estimate_subquery(&self, subquery: &Subquery) -> Estimate {
        let Some((logical, _)) = &subquery.logical else {
            return Estimate { rows: UNKNOWN_ROWS, cost: 0.0 };
        };
        let planner =
            super::optimize::Planner { sizes: Some(self), ..super::optimize::Planner::BY_RULES };
        if let Some(&known) = self.subqueries.borrow().get(&address(logical)) {
            return known;
        }
        let estimate = self.estimate(&planner.plain(logical.clone(), Vec::new()));
        self.subqueries.borrow_mut().insert(address(logical), estimate);
        estimate
    }

    /// Of a node that has been planned.
    pub(super) fn estimate(&self, node: &Node) -> Estimate {
        match node {
            Node::Scan(scan) if let Some(estimate) = scan.estimate => return estimate,
            Node::Join(join) if let Some(estimate) = join.estimate => return estimate,
            _ => {}
        }
        let inputs: Vec<_> = node.inputs().into_iter().map(|input| self.estimate(input)).collect();
        let (input, cost) =
            inputs.iter().fold((0.0, 0.0), |sum, it| (sum.0 + it.rows, sum.1 + it.cost));
        let (rows, own) = match node {
            Node::Once => (1.0, 0.0),
            Node::Scan(scan) if scan.access.equal.is_empty() && scan.enough.is_none() => {
                (self.row_count(&scan.table), self.row_count(&scan.table) + cost::SEEK)
            }
            Node::Scan(_) => (1.0, cost::SEEK),
            Node::Values { rows, .. } => (rows.len() as f64, 0.0),
            Node::Spooled { source, .. } => {
                let rows = self.estimate_subquery(&source.rows).rows;
                (rows, rows)
            }
            Node::Series(series) => (self.series_length(series).unwrap_or(UNKNOWN_ROWS), 0.0),
            Node::Filter { conditions, .. } => {
                (input * UNKNOWN_FRACTION.powi(conditions.len().min(3) as i32), 0.0)
            }
            Node::Aggregate(grouping) => {
                let groups = self.distinct(grouping.keys.iter().map(|(_, key)| key));
                (
                    groups.map_or(input, |(groups, _)| groups.min(input)).max(1.0),
                    input * cost::PROBE,
                )
            }
            Node::Sort(_) => (input, input * cost::SORT),
            Node::Limit { limit, .. } => {
                (self.number(&limit.count).map_or(input, |count| count.min(input)), 0.0)
            }
            _ if inputs.is_empty() => (UNKNOWN_ROWS, 0.0),
            _ => (input, 0.0),
        };
        Estimate { rows, cost: cost + own }
    }

    fn number(&self, expression: &Expression) -> Option<f64> {
        let is_plain = !expression.any(&|part| matches!(part.operation, Operation::Function(_)))
            && !expression.reads(|slot| self.written.contains(&slot));
        Some(is_plain.then(|| self.evaluate(expression))??.as_int()? as f64)
    }

    fn series_length(&self, series: &Series) -> Option<f64> {
        let [start, stop, step] = series.bounds.each_ref().map(|bound| self.number(bound));
        Some(((stop? - start?) / step.filter(|&step| step != 0.0)? + 1.0).max(1.0))
    }
}

/// The column that `condition` allows one value.
fn pinned_column(scan: &Scan, condition: &Expression) -> Option<usize> {
    let (Comparison::Equal, a, b) = condition.as_comparison()? else { return None };
    let is_own = |slot| scan.row().contains(&slot);
    let column = |(column, value): (&Expression, &Expression)| {
        column.as_slot().filter(|&slot| is_own(slot) && !value.reads(is_own))
    };
    [(a, b), (b, a)].into_iter().find_map(column).map(|slot| slot - scan.base)
}
