//! Window functions, computed for one partition at a time.

use std::ops::Range;

use conclave_plan::plan::{FrameEdge, Window, WindowFunction};
use conclave_plan::stop::{Flow, fail};
use conclave_value::{Accumulator, Aggregate, Value};
use smallvec::SmallVec;

use super::Cursor;
use super::partition::Partition;
use crate::executor::{Executor, Frame};

pub struct WindowState {
    input: Cursor,
    /// Each row is the carried slots, the order's values, the arguments, and whether it counts.
    rows: Partition,
    /// The key and the first row of the next partition, if there is one.
    next_key: Vec<u8>,
    next_row: Vec<Value>,
    position: usize,
    /// The rows that the order does not tell from the current one, and their number among such.
    peers: Range<usize>,
    peer_number: i64,
    /// Holds these rows. While a frame only grows, it need not be started afresh.
    running: Option<(Accumulator, Range<usize>)>,
}

/// A cursor for the window over these rows.
pub(super) fn over(executor: &Executor, window: &Window, input: Cursor) -> Cursor {
    let width = window.carried.len() + window.order.len() + window.call.arguments.len() + 1;
    let (next_key, next_row, position, peers, peer_number, running) = Default::default();
    let rows = Partition::new(width, executor.pool());
    Cursor::Window(Box::new(WindowState {
        input,
        rows,
        next_key,
        next_row,
        position,
        peers,
        peer_number,
        running,
    }))
}

impl WindowState {
    /// The arguments, and whether the row counts.
    async fn arguments(&mut self, window: &Window, position: usize) -> Flow<&[Value]> {
        Ok(&self.rows.row(position).await?[window.carried.len() + window.order.len()..])
    }

    async fn find_peers(&mut self, executor: &mut Executor<'_>, window: &Window) -> Flow<()> {
        let order = window.carried.len()..window.carried.len() + window.order.len();
        let own: SmallVec<[Value; 2]> = self.rows.row(self.position).await?[order.clone()].into();
        let mut end = if own.is_empty() { self.rows.len() } else { self.position + 1 };
        while end < self.rows.len() && self.rows.row(end).await?[order.clone()] == own[..] {
            executor.tick().await?;
            end += 1;
        }
        (self.peers, self.peer_number) = (self.position..end, self.peer_number + 1);
        Ok(())
    }
}

pub(super) async fn next_of_window(
    executor: &mut Executor<'_>,
    window: &Window,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    if let Cursor::Fresh = cursor {
        *cursor = over(executor, window, Cursor::Fresh);
    }
    let Cursor::Window(state) = cursor else { unreachable!("a cursor of another node") };
    if state.position == state.rows.len()
        && !Box::pin(read_partition(executor, window, state, frame)).await?
    {
        return Ok(false);
    }
    if state.position == state.peers.end {
        state.find_peers(executor, window).await?;
    }
    let value = window_value(executor, window, state, frame).await?;
    frame.restore(window.carried.iter().copied(), state.rows.row(state.position).await?);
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
    (state.position, state.peers, state.peer_number, state.running) = Default::default();
    let WindowState { input, rows, next_key, next_row: row, .. } = state;
    rows.clear();
    let mut key = next_key.clone();
    if !row.is_empty() {
        // The input goes on from the row that it gave last, so that must be in its slots.
        frame.restore(window.carried.iter().copied(), row);
        rows.push(row, executor).await?;
    }
    while input.next(&window.input, executor, frame).await? {
        executor.encode_key(&window.partition, frame, next_key).await?;
        row.extend(frame.save(&window.carried));
        for key in &window.order {
            row.push(executor.value(key, frame).await?);
        }
        let counts = executor.all_hold(window.call.filter.as_slice(), frame).await?;
        for argument in &window.call.arguments {
            row.push(if counts { executor.value(argument, frame).await? } else { Value::Null });
        }
        row.push(Value::Bool(counts));
        if rows.len() == 0 {
            key.clone_from(next_key);
        } else if key != *next_key {
            return rows.finish(executor).await.map(|()| true);
        }
        rows.push(row, executor).await?;
    }
    *input = Cursor::Done;
    rows.finish(executor).await.map(|()| rows.len() > 0)
}

async fn window_value(
    executor: &mut Executor<'_>,
    window: &Window,
    state: &mut WindowState,
    frame: &mut Frame,
) -> Flow<Value> {
    let mut rows = frame_rows(executor, window, state, frame).await?;
    let (other, default) = match window.call.function {
        WindowFunction::RowNumber => return Ok(Value::Int(state.position as i64 + 1)),
        WindowFunction::Rank => return Ok(Value::Int(state.peers.start as i64 + 1)),
        WindowFunction::DenseRank => return Ok(Value::Int(state.peer_number)),
        WindowFunction::Aggregate(function) => {
            return aggregate_rows(executor, function, rows, window, state).await;
        }
        WindowFunction::FirstValue => (rows.next(), Value::Null),
        WindowFunction::LastValue => (rows.next_back(), Value::Null),
        WindowFunction::Shift { backward } => {
            let (position, count) = (state.position, state.rows.len());
            let [_, Value::Int(distance), default, _] = state.arguments(window, position).await?
            else {
                return Ok(Value::Null);
            };
            let other = position as i64 + if backward { -distance } else { *distance };
            (usize::try_from(other).ok().filter(|&other| other < count), default.clone())
        }
    };
    match other {
        Some(other) => Ok(state.arguments(window, other).await?[0].clone()),
        None => Ok(default),
    }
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
        if let [arguments @ .., Value::Bool(true)] = state.arguments(window, position).await? {
            accumulator.add(arguments)?;
        }
    }
    let result = executor.interrupts().run(|| accumulator.result(&executor.work.context))??;
    state.running = Some((accumulator, rows));
    Ok(result)
}
