//! Chooses the key by which a system table is read.

use conclave_value::{Comparison, Function, Value};

use super::access::Merit;
use super::{Expression, List, ListSource, Operation, Unnest};
use crate::system::KeyKind;

/// The rows in which a column equals one of some values, or else is `LIKE` the one value.
#[derive(Clone)]
pub struct SystemKey {
    pub column: usize,
    pub values: Vec<Expression>,
    pub like: Option<&'static Function>,
}

impl Unnest {
    /// The conditions must still be tested on its rows.
    pub(super) fn restrict(&mut self, conditions: &[Expression]) {
        if let (Some(best), ListSource::System(_, key)) =
            (self.best_key(conditions), &mut self.lists[0].source)
        {
            *key = Some(best);
        }
    }

    pub(super) fn merit(&self, conditions: &[Expression]) -> Merit {
        self.best_key(conditions).map_or_else(Merit::default, |it| Merit::of_key(it.like.is_none()))
    }

    fn best_key(&self, conditions: &[Expression]) -> Option<SystemKey> {
        let [List { source: ListSource::System(table, _), slots, .. }] = &self.lists[..] else {
            return None;
        };
        let key = |own: &Expression, values: &[Expression], like: Option<&'static Function>| {
            let column = own.as_slot().filter(|it| slots.contains(it))? - slots.start;
            let kind = table.columns[column].key?;
            let is_fixed =
                |it: &Expression| !it.reads(|slot| slots.contains(&slot)) && !it.is_volatile();
            let rank = (like.is_some(), values.len(), kind == KeyKind::Name);
            (values.iter().all(is_fixed))
                .then(|| (rank, SystemKey { column, values: values.to_vec(), like }))
        };
        let is_open = |it: &Expression| it.as_constant().and_then(Value::as_str) == Some("%");
        let of_condition = |it: &Expression| match (&it.operation, &it.operands[..]) {
            (Operation::In, [own, values @ ..]) => key(own, values, None),
            (Operation::Function(test), both @ [left, right]) => match test.comparison() {
                Some(Comparison::Equal) => {
                    key(left, &both[1..], None).or_else(|| key(right, &both[..1], None))
                }
                None if test.name() == "~~" && !is_open(right) => key(left, &both[1..], Some(test)),
                _ => None,
            },
            _ => None,
        };
        conditions.iter().filter_map(of_condition).min_by_key(|it| it.0).map(|it| it.1)
    }
}
