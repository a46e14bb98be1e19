//! A value of an enum carries its label. So a routine that has one cannot go on once that label has been renamed.

use std::cell::RefCell;
use std::sync::Arc;

use conclave_plan::plan::has_enum;
use conclave_plan::stop::{Flow, unsupported};
use conclave_value::{Labeled, Type, Value};

use super::run::Activation;

/// By number and label.
pub(super) type Labels = std::collections::BTreeSet<(i64, conclave_value::Text)>;

fn key_of(value: &Labeled) -> (i64, conclave_value::Text) {
    (value.number, value.label.clone())
}

fn collect(value: &Value, all: &mut Labels) {
    match value {
        Value::Labeled(own) => _ = all.insert(key_of(own)),
        _ => value.items().unwrap_or_default().iter().for_each(|it| collect(it, all)),
    }
}

/// Those that its variables have, and that the rows of its loops and cursors may have.
pub(super) fn labels_of(activation: &mut Activation, variables: &[Value]) -> Labels {
    let all = RefCell::new(Labels::new());
    variables.iter().for_each(|it| collect(it, &mut all.borrow_mut()));
    let note = |base: Type| {
        all.borrow_mut().extend(base.labels().unwrap_or_default().iter().map(|it| key_of(it)));
        false
    };
    let note_rows = |rows: &super::loops::Loop| {
        rows.shape.iter().for_each(|it| _ = has_enum(it.declared.base, &note))
    };
    activation.loops.iter().for_each(note_rows);
    activation.rare().cursors.iter().for_each(|it| note_rows(&it.rows));
    all.into_inner()
}

pub(super) fn has(labels: &Labels, value: &Labeled) -> bool {
    labels.contains(&key_of(value))
}

/// `former` are values as they were spelt before.
pub(super) fn require_none_of(labels: &Labels, former: &[Arc<Labeled>]) -> Flow<()> {
    if former.iter().any(|it| has(labels, it)) {
        unsupported!("going on in a routine that has a value of an enum whose label was renamed");
    }
    Ok(())
}
