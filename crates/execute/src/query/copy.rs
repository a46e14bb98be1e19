//! The rows of a `COPY FROM`, decoded as the client sends them.

use std::mem::take;

use conclave_plan::plan::CopyIn;
use conclave_plan::protocol::CopyInput;
use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, not_serializable};
use conclave_value::copy::CopyDecoder;
use conclave_value::{Type, Value};

use super::Cursor;
use super::rows::state;
use crate::executor::{Executor, Frame};
use crate::spill::{Reader, Record, spill};

/// How much of the data that was kept is decoded at a time.
const FEED_BYTES: usize = 64 << 10;
/// In columns.
const NUMBERS_UNWATCHED_MAX: usize = 128;
/// So much of it is spilled at a time.
const PARTS_OF_OPERATOR_MEMORY: usize = 16;

pub struct CopyState {
    decoder: CopyDecoder,
    row: Vec<Value>,
    /// What an earlier run has spilled, and the decoder has yet to have.
    spilled: Reader,
    /// How many of the kept bytes the decoder has had.
    position: usize,
    is_finished: bool,
    /// Even a short row may take long, since `9e99999` takes a millisecond.
    has_many_numbers: bool,
}

pub(super) async fn next_of_copy(
    executor: &mut Executor<'_>,
    copy: &CopyIn,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let state = state!(cursor, Copy, {
        if executor.work.tape.copy_data(executor.work.attempt.statement).is_spent {
            return Err(Stop::Abort(Abort::Lost(not_serializable(
                "A table changed while the data was being loaded.",
            ))));
        }
        let decoder = CopyDecoder::new(
            copy.options.clone(),
            &copy.table,
            copy.columns.clone(),
            &executor.work.context,
        )?;
        let spilled =
            executor.work.tape.copy_data(executor.work.attempt.statement).spilled.reader();
        let may_have_numbers = |base: Type| {
            matches!(base, Type::Numeric | Type::Jsonb) || base.is_row() || base.element().is_some()
        };
        let numbers = copy.columns.iter().filter(|(_, it)| may_have_numbers(it.base));
        let has_many_numbers = numbers.count() > NUMBERS_UNWATCHED_MAX;
        CopyState {
            decoder,
            spilled,
            row: Vec::new(),
            position: 0,
            is_finished: false,
            has_many_numbers,
        }
    });
    while !decode_row(executor, state)? {
        if state.is_finished {
            return Ok(false);
        }
        Box::pin(feed(executor, state)).await?;
    }
    copy.slots.clone().zip(state.row.drain(..)).for_each(|(slot, value)| frame.slots[slot] = value);
    Ok(true)
}

/// A row cannot be decoded twice, so it is watched from the start if it may be long.
fn decode_row(executor: &Executor<'_>, state: &mut CopyState) -> Flow<bool> {
    let may_be_long = state.has_many_numbers || state.decoder.pending_bytes() > 4 * FEED_BYTES;
    let mut decode = || state.decoder.next_row(&mut state.row, &executor.work.context);
    Ok(if may_be_long { executor.interrupts().run_watched(&mut decode)? } else { decode() }?)
}

/// Gives the decoder more: what an earlier run received, or else what the client sends next.
async fn feed(executor: &mut Executor<'_>, state: &mut CopyState) -> Flow<()> {
    if state.spilled.advance().await? {
        return Ok(state.decoder.push(state.spilled.record().payload)?);
    }
    let statement = executor.work.attempt.statement;
    let data = executor.work.tape.copy_data(statement);
    if let Some(chunk) =
        data.bytes.get(state.position..).and_then(|rest| rest.chunks(FEED_BYTES).next())
    {
        state.position += chunk.len();
        return Ok(state.decoder.push(chunk)?);
    }
    if data.is_complete {
        state.decoder.finish();
        state.is_finished = true;
        return Ok(());
    }
    // In a replay the client has long finished: this copy must have failed the first time.
    executor.work.answers.require_caught_up()?;
    executor.work.weigh(executor.engine, 0)?;
    let input = executor.await_client(|client| client.copy_input()).await?;
    let data = executor.work.tape.copy_data(statement);
    match input {
        CopyInput::Data(chunk) if executor.is_loading => {
            set_aside(executor, Some(&chunk)).await;
            state.position = 0;
            state.decoder.push(&chunk)?;
        }
        CopyInput::Data(_)
            if data.bytes.len() > executor.engine.settings().operator_memory_bytes =>
        {
            return Err(Stop::Retry(RetryCause::TooLarge));
        }
        CopyInput::Data(chunk) => data.bytes.extend_from_slice(&chunk),
        CopyInput::Done if data.spilled.memory_bytes() > 0 => {
            data.is_complete = true;
            set_aside(executor, None).await;
        }
        CopyInput::Done => data.is_complete = true,
        CopyInput::Failed(error) => return Err(Stop::Abort(Abort::Interrupted(error))),
    }
    Ok(())
}

/// Takes all the data so far, and `chunk`, out of memory. It is spent unless it is needed and there is room.
/// After the last chunk nothing stays behind, since a transaction may have many copies.
async fn set_aside(executor: &mut Executor<'_>, chunk: Option<&[u8]>) {
    let (pool, statement) = (executor.pool(), executor.work.attempt.statement);
    let data = executor.work.tape.copy_data(statement);
    let (bytes, mut spools) = (take(&mut data.bytes), [take(&mut data.spilled)]);
    if std::mem::replace(&mut data.is_spent, true) || data.may_be_spent {
        return;
    }
    let keep = async {
        for payload in bytes.chunks(FEED_BYTES).chain(chunk.unwrap_or(&[]).chunks(FEED_BYTES)) {
            spools[0].push(Record { key: &[], payload }, &pool)?;
            if spools[0].memory_bytes() > pool.limit() / PARTS_OF_OPERATOR_MEMORY {
                spill(&mut spools, &pool).await?;
            }
        }
        if chunk.is_none() && spools[0].memory_bytes() > 0 {
            spill(&mut spools, &pool).await?;
        }
        Ok::<_, Stop>(())
    };
    if keep.await.is_ok() {
        (data.spilled, data.is_spent) = (take(&mut spools[0]), false);
    }
}
