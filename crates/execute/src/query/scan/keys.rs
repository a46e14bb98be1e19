//! Works out which keys a scan must read, from its equalities and bounds.

use conclave_plan::plan::{Choices, Scan};
use conclave_plan::stop::Flow;
use conclave_transaction::{KEY_LENGTH_MAX, prefix_end};
use conclave_value::{Value, key};

use crate::executor::{Executor, Frame};
use crate::query::subquery::members;
use crate::query::sweep::KeyRange;

pub(super) async fn prefixes(
    executor: &mut Executor<'_>,
    scan: &Scan,
    frame: &mut Frame,
) -> Flow<Vec<Vec<u8>>> {
    let access = &scan.access;
    // Nothing equals a null, but a list keeps its places for the values that are paired with it.
    let (mut prefixes, mut subquery) = (vec![Some(Vec::new())], None);
    for choices in &access.equal {
        let values = match choices {
            Choices::One(value) => vec![executor.value(value, frame).await?],
            Choices::Null => vec![Value::Null],
            Choices::List(values) | Choices::Paired(values) => {
                executor.values(values, frame).await?
            }
            Choices::Subquery(task, place) => {
                members(executor, (subquery.insert(task), *place), frame).await?
            }
            Choices::PairedOutput(place) => {
                members(executor, (subquery.expect("it follows one"), *place), frame).await?
            }
        };
        let extend = |(prefix, value): (&Option<Vec<u8>>, &Value)| {
            prefix
                .as_ref()
                .filter(|_| !value.is_null() || matches!(choices, Choices::Null))
                .map(|it| extended(it, value))
        };
        prefixes = match choices {
            Choices::Paired(_) | Choices::PairedOutput(_) => {
                prefixes.iter().zip(&values).map(extend).collect()
            }
            _ => prefixes
                .iter()
                .flat_map(|it| values.iter().map(move |value| (it, value)))
                .map(extend)
                .collect(),
        };
        // They are sorted too, however few rows the scan then gives.
        executor.note_copied(256 * prefixes.len().max(values.len()).saturating_sub(4));
    }
    Ok(prefixes.into_iter().flatten().collect())
}

/// Nothing is within a bound that is null.
pub(super) async fn bounds(
    executor: &mut Executor<'_>,
    scan: &Scan,
    frame: &mut Frame,
) -> Flow<Option<[Option<(Value, bool)>; 2]>> {
    let mut bounds = [None, None];
    for (bound, given) in bounds.iter_mut().zip([&scan.access.lower, &scan.access.upper]) {
        if let Some((value, inclusive)) = given {
            *bound = Some((executor.value(value, frame).await?, *inclusive));
        }
    }
    Ok(Some(bounds).filter(|bounds| !bounds.iter().flatten().any(|(value, _)| value.is_null())))
}

fn extended(prefix: &[u8], value: &Value) -> Vec<u8> {
    let mut key = Vec::with_capacity(prefix.len() + 16);
    key.extend_from_slice(prefix);
    key::encode(value, &mut key);
    key
}

/// The keys that begin with `prefix` and go on within the bounds, if there can be any.
pub(super) fn range(
    prefix: &[u8],
    [lower, upper]: &[Option<(Value, bool)>; 2],
) -> Option<KeyRange> {
    // A bound too long to be a key is widened, which is safe because the filter applies it too.
    let cut = |mut key: Vec<u8>| {
        key.truncate(KEY_LENGTH_MAX);
        key
    };
    let low = match lower {
        _ if prefix.len() > KEY_LENGTH_MAX => return None,
        None => prefix.to_vec(),
        Some((value, inclusive)) => match extended(prefix, value) {
            key if *inclusive || key.len() > KEY_LENGTH_MAX => cut(key),
            key => prefix_end(&key)?,
        },
    };
    let high = match upper {
        None => prefix_end(prefix),
        Some((value, inclusive)) => match extended(prefix, value) {
            key if *inclusive || key.len() > KEY_LENGTH_MAX => prefix_end(&cut(key)),
            key => Some(key),
        },
    };
    high.as_ref().is_none_or(|high| low < *high).then_some(KeyRange { low, high })
}
