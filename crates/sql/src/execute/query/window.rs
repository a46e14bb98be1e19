//! Window functions, computed for one partition at a time.

use std::ops::Range;

use conclave_value::{Accumulator, Aggregate, Value};

use super::Cursor;
use super::rows::state;
use crate::execute::{Executor, Frame, RowStore};
use crate::plan::{FrameEdge, Window, WindowFunction};
use crate::stop::{Flow, fail};

#[derive(Default)]
pub(crate) struct WindowState {
    input: Cursor,
    /// Each row is the carried slots, the order's values, the arguments, and whether it counts.
    rows: RowStore,
    /// The key and the first row of the next partition.
    next_row: Option<(Vec<Value>, Vec<Value>)>,
    position: usize,
    /// The rows that the order does not tell from the current one, and their number among such.
    peers: Range<usize>,
    peer_number: i64,
    /// Holds these rows. While a frame only grows, it need not be started afresh.
    running: Option<(Accumulator, Range<usize>)>,
}

impl WindowState {
    fn row(&self, position: usize) -> &[Value] {
        self.rows.get(position).expect("it is within the partition")
    }

    fn arguments(&self, window: &Window, position: usize) -> &[Value] {
        &self.row(position)[window.carried.len() + window.order.len()..]
            [..window.call.arguments.len()]
    }

    fn find_peers(&mut self, window: &Window) {
        if self.position == self.peers.end {
            let order =
                |position| &self.row(position)[window.carried.len()..][..window.order.len()];
            let rest = self.position..self.rows.len();
            let count = rest.take_while(|&other| order(other) == order(self.position)).count();
            (self.peers, self.peer_number) =
                (self.position..self.position + count, self.peer_number + 1);
        }
    }
}

pub(super) async fn next_of_window(
    executor: &mut Executor<'_>,
    window: &Window,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let state = state!(cursor, Window, WindowState::default());
    if state.position == state.rows.len()
        && !Box::pin(read_partition(executor, window, state, frame)).await?
    {
        return Ok(false);
    }
    state.find_peers(window);
    let value = window_value(executor, window, state, frame).await?;
    frame.restore(window.carried.iter().copied(), state.row(state.position));
    frame.slots[window.call.slot] = value;
    state.position += 1;
    Ok(true)
}

async fn read_partition(
    executor: &mut Executor<'_>,
    window: &Window,
    state: &mut WindowState,
    frame: &mut Frame,
) -> Flow<bool> {
    let first = state.next_row.take();
    *state = WindowState { input: std::mem::take(&mut state.input), ..WindowState::default() };
    let mut partition = None;
    if let Some((key, row)) = first {
        // The input goes on from the row that it gave last, so that must be in its slots.
        frame.restore(window.carried.iter().copied(), &row);
        state.rows.push(row, executor.engine)?;
        partition = Some(key);
    }
    while state.input.next(&window.input, executor, frame).await? {
        let key = executor.values(&window.partition, frame).await?;
        let mut row: Vec<_> = frame.save(&window.carried).collect();
        row.extend(executor.values(&window.order, frame).await?);
        let counts = executor.all_hold(window.call.filter.as_slice(), frame).await?;
        for argument in &window.call.arguments {
            row.push(if counts { executor.value(argument, frame).await? } else { Value::Null });
        }
        row.push(Value::Bool(counts));
        if *partition.get_or_insert_with(|| key.clone()) != key {
            state.next_row = Some((key, row));
            return Ok(true);
        }
        state.rows.push(row, executor.engine)?;
    }
    state.input = Cursor::Done;
    Ok(partition.is_some())
}

async fn window_value(
    executor: &mut Executor<'_>,
    window: &Window,
    state: &mut WindowState,
    frame: &mut Frame,
) -> Flow<Value> {
    let rows = frame_rows(executor, window, state, frame).await?;
    let value_at = |position: usize| state.arguments(window, position)[0].clone();
    Ok(match window.call.function {
        WindowFunction::RowNumber => Value::Int(state.position as i64 + 1),
        WindowFunction::Rank => Value::Int(state.peers.start as i64 + 1),
        WindowFunction::DenseRank => Value::Int(state.peer_number),
        WindowFunction::FirstValue => rows.map(value_at).next().unwrap_or_default(),
        WindowFunction::LastValue => rows.map(value_at).next_back().unwrap_or_default(),
        WindowFunction::Shift { backward } => match state.arguments(window, state.position) {
            [_, Value::Int(distance), default] => {
                let other = state.position as i64 + if backward { -distance } else { *distance };
                let other = usize::try_from(other).ok().filter(|&other| other < state.rows.len());
                other.map_or_else(|| default.clone(), value_at)
            }
            _ => Value::Null,
        },
        WindowFunction::Aggregate(function) => {
            aggregate_rows(executor, function, rows, window, state).await?
        }
    })
}

async fn frame_rows(
    executor: &mut Executor<'_>,
    window: &Window,
    state: &WindowState,
    frame: &mut Frame,
) -> Flow<Range<usize>> {
    let mut edges = [0, state.rows.len()];
    for (side, edge) in window.call.frame.iter().enumerate() {
        edges[side] = match edge {
            FrameEdge::Partition => edges[side],
            FrameEdge::Peers => [state.peers.start, state.peers.end][side],
            FrameEdge::Row { distance, backward } => {
                let distance =
                    match executor.value(distance, frame).await?.as_int().map(usize::try_from) {
                        Some(Ok(distance)) => distance,
                        Some(Err(_)) => fail!(
                            INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                            "frame offset must not be negative"
                        ),
                        None => fail!(NULL_VALUE_NOT_ALLOWED, "frame offset must not be null"),
                    };
                let here = state.position + side;
                let edge = if *backward { here.saturating_sub(distance) } else { here + distance };
                edge.min(state.rows.len())
            }
        };
    }
    Ok(edges[0]..edges[1].max(edges[0]))
}

async fn aggregate_rows(
    executor: &mut Executor<'_>,
    function: Aggregate,
    rows: Range<usize>,
    window: &Window,
    state: &mut WindowState,
) -> Flow<Value> {
    let running =
        state.running.take().filter(|(_, held)| held.start == rows.start && held.end <= rows.end);
    let (mut accumulator, held) =
        running.unwrap_or_else(|| (Accumulator::new(function), rows.start..rows.start));
    for position in held.end..rows.end {
        executor.tick().await?;
        if state.row(position).last().is_some_and(Value::is_true) {
            accumulator.add(state.arguments(window, position))?;
        }
    }
    let result = accumulator.result(&executor.work.context)?;
    state.running = Some((accumulator, rows));
    Ok(result)
}
