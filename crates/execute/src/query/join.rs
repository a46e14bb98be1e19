//! Joins that read their right side again for each left row.

use conclave_plan::plan::{Join, JoinKind};
use conclave_plan::stop::Flow;

use super::Cursor;
use super::rows::state;
use crate::executor::{Executor, Frame};

#[derive(Default)]
pub struct LoopState {
    left: Cursor,
    right: Cursor,
    /// Whether there is a current left row, and if so whether it has found a partner.
    is_matched: Option<bool>,
}

/// A cursor for the join of these left rows.
pub(super) fn over(left: Cursor) -> Cursor {
    Cursor::Loop(Box::new(LoopState { left, ..LoopState::default() }))
}

pub(super) async fn next_of_loop(
    executor: &mut Executor<'_>,
    join: &Join,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let state = state!(cursor, Loop, LoopState::default());
    loop {
        executor.tick().await?;
        if state.is_matched.is_none() {
            if !state.left.next(&join.left, executor, frame).await? {
                return Ok(false);
            }
            (state.right, state.is_matched) = (Cursor::Fresh, Some(false));
        }
        let has_right = state.right.next(&join.right, executor, frame).await?;
        if (!has_right || executor.all_hold(&join.conditions, frame).await?)
            && gives_row(join, has_right, &mut state.is_matched, frame)
        {
            return Ok(true);
        }
    }
}

/// Takes note that the current left row has found a partner, or that there are no more to find.
#[inline]
pub(super) fn gives_row(
    join: &Join,
    is_partner: bool,
    is_matched: &mut Option<bool>,
    frame: &mut Frame,
) -> bool {
    let is_lonely = is_matched.take() == Some(false) && !is_partner;
    match join.kind {
        JoinKind::Inner | JoinKind::Left if is_partner => {
            *is_matched = Some(true);
            true
        }
        JoinKind::Left if is_lonely => {
            join.carried[1].iter().for_each(|&slot| frame.slots[slot] = Default::default());
            true
        }
        JoinKind::Inner | JoinKind::Left => false,
        JoinKind::Semi => is_partner,
        JoinKind::Anti => is_lonely,
        JoinKind::Apply(_) => unreachable!("its subquery reads the partners"),
    }
}
