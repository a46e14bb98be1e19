//! Turns arrays and system relations into rows.

use conclave_plan::memory::Charge;
use conclave_plan::plan::{ListSource, Unnest};
use conclave_plan::stop::Flow;
use conclave_plan::system::Sought;
use conclave_value::Value;

use super::rows::{Cursor, state};
use crate::executor::{Executor, Frame};

pub(super) async fn next(
    executor: &mut Executor<'_>,
    unnest: &Unnest,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let (arrays, given, _) = state!(cursor, Unnest, {
        let (mut arrays, mut charge) = (Vec::new(), Charge::default());
        for list in &unnest.lists {
            arrays.push(match &list.source {
                ListSource::Array(array) => executor.value(array, frame).await?,
                ListSource::Sequence(sequence) => {
                    let place = executor.drawing().place_of(sequence).await?;
                    Value::list([Value::list([
                        Value::Int(place.last),
                        Value::Int(0),
                        Value::Bool(place.is_called),
                    ])])
                }
                ListSource::System(table, Some(key)) => {
                    let values = &executor.values(&key.values, frame).await?;
                    let before = charge.used();
                    let look_up = || {
                        // It may be run twice.
                        charge.resize_for_role(before, executor.engine)?;
                        let sought = Sought { column: key.column, values, like: key.like };
                        table.look_up(executor, frame.described.as_deref(), sought, &mut charge)
                    };
                    executor.interrupts().run(look_up)??
                }
                ListSource::System(table, None) => {
                    crate::system::read(table, executor, frame.described.as_deref(), &mut charge)
                        .await?
                }
            });
            let bytes = || charge.used() + arrays.last().map_or(0, Value::memory_size);
            match list.source {
                ListSource::System(table, _) if table.is_of_sessions() => {
                    charge.resize(bytes(), &crate::engine::Monitoring(executor.engine))?
                }
                ListSource::System(..) => {}
                _ => charge.resize_for_role(bytes(), executor.engine)?,
            }
        }
        (arrays, 0, charge)
    });
    let element = |array| Value::items(array)?.get(*given);
    if arrays.iter().all(|array| element(array).is_none()) {
        return Ok(false);
    }
    for (list, array) in unnest.lists.iter().zip(&*arrays) {
        let element = element(array).map(std::slice::from_ref).unwrap_or_default();
        let values = match list.is_spread {
            true => element.first().and_then(Value::items).unwrap_or_default(),
            false => element,
        };
        for (position, slot) in list.slots.clone().enumerate() {
            frame.slots[slot] = values.get(position).cloned().unwrap_or_default();
        }
    }
    let length = arrays.iter().filter_map(Value::items).map(<[_]>::len).max().unwrap_or_default();
    executor.work.tape.supplies.rows_ahead = (length - *given) as u64;
    *given += 1;
    frame.slots[unnest.ordinal] = Value::Int(*given as i64);
    Ok(true)
}
