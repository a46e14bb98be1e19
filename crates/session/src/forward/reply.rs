//! What a hub says of work that has stopped without answers. Chains and statements share this.

use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::statement::Statement;
use conclave_execute::statistics::Setback;
use conclave_plan::stop::{Abort, Decline, Detour, Stop};
use conclave_routing::Forwarded;
use conclave_runtime::Instant;
use conclave_value::{SqlError, SqlState};

use super::message::Reply;

/// A hub that cannot tell whether it committed is being evicted. If it stays silent until then, the
/// origin finds the outcome in its log.
const SILENCE_WHEN_UNSURE: Duration = Duration::from_secs(30);
/// Work that a hub has been unable to do for this long is blocked by a failure. Trying it again at
/// the origin would only double its client's wait.
pub(super) const BLOCKED_AFTER: Duration = Duration::from_secs(5);

/// How the work has come to the hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Form {
    /// As the steps of a script at the origin, which can wait for locks and be sent again.
    Statements,
    FirstCall,
    /// As a call that has had only what its chain has left of the time.
    LaterCall,
}

#[derive(Debug)]
pub(super) enum Verdict {
    /// The work keeps its place in a lock's queue, and the origin sends it again.
    PutOff,
    Decline(Decline),
    /// Nothing is said of the call, so the origin sends it again in its next chain.
    PassOver,
    /// The work was queued behind a transaction that a failure has blocked.
    Dismiss(SqlError),
    Lose(SqlError),
}

/// Whether the work has been here so long that a failure must be blocking it.
pub(super) fn is_blocked(engine: &Engine, forwarded: &Forwarded, deadline: Instant) -> bool {
    engine.runtime().now() >= deadline.min(forwarded.arrived_at + BLOCKED_AFTER)
}

pub(super) fn reply_for(stop: Stop, form: Form, is_blocked: bool) -> Verdict {
    let is_call = form != Form::Statements;
    match stop {
        Stop::Detour(Detour::Queued) if !is_call => Verdict::PutOff,
        Stop::Abort(Abort::Dismissed) => Verdict::Dismiss(stop.into_error()),
        Stop::Detour(Detour::Declined(reason)) if !is_blocked => Verdict::Decline(reason),
        Stop::Detour(Detour::Queued) if !is_blocked => Verdict::Decline(Decline::LockWait),
        Stop::Detour(Detour::Rerouted) if !is_blocked => Verdict::Decline(Decline::OtherHome),
        Stop::Retry(_) | Stop::Detour(_) if is_call && !is_blocked => {
            Verdict::Decline(Decline::Failed)
        }
        _ => match stop.into_error() {
            error if error.state != SqlState::CANNOT_CONNECT_NOW => Verdict::Lose(error),
            _ if form == Form::LaterCall => Verdict::PassOver,
            // That this instance cannot serve does not mean that the origin cannot.
            _ if !is_blocked => Verdict::Decline(Decline::Unavailable),
            error => Verdict::Lose(error),
        },
    }
}

/// The one way to decline work, and so the one place where that is counted.
pub(super) fn declined(
    engine: &Engine,
    reason: Decline,
    statement: Option<&Statement>,
) -> Reply<'static> {
    engine.retry_counts().count_decline(reason);
    statement.inspect(|it| engine.count_setback(it, Setback::Declined(reason)));
    Reply::Declined
}

/// The work must have let go of all that it held, since this may wait for an eviction.
pub(super) async fn lost(engine: &Engine, error: SqlError) -> Reply<'static> {
    if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN {
        engine.runtime().sleep(SILENCE_WHEN_UNSURE).await;
    }
    Reply::Lost(error)
}

#[cfg(test)]
mod tests {
    use conclave_transaction::Error;

    use super::*;

    #[test]
    fn each_stop_has_its_reply() {
        // For statements, a first call and a later call; and then the same for work that is blocked.
        type Row = (fn() -> Stop, &'static str, &'static str);
        let table: [Row; 7] = [
            (|| Stop::Detour(Detour::Queued), "PutOff LockWait LockWait", "PutOff 57P03 PassOver"),
            (
                || Stop::declined(Decline::TooLong),
                "TooLong TooLong TooLong",
                "57P03 57P03 PassOver",
            ),
            (
                || Stop::Abort(Abort::Dismissed),
                "Dismiss Dismiss Dismiss",
                "Dismiss Dismiss Dismiss",
            ),
            (|| Error::Conflict.into(), "40001 Failed Failed", "40001 40001 40001"),
            (|| Error::TooLarge.into(), "54000 Failed Failed", "54000 54000 54000"),
            (
                || Error::Unavailable.into(),
                "Unavailable Unavailable PassOver",
                "57P03 57P03 PassOver",
            ),
            (|| Error::Unknown.into(), "08007 08007 08007", "08007 08007 08007"),
        ];
        for (stop, usual, blocked) in table {
            for (is_blocked, expected) in [(false, usual), (true, blocked)] {
                let describe = |form| match reply_for(stop(), form, is_blocked) {
                    Verdict::Decline(reason) => format!("{reason:?}"),
                    Verdict::Dismiss(_) => "Dismiss".to_owned(),
                    Verdict::Lose(error) => error.state.to_string(),
                    other => format!("{other:?}"),
                };
                let replies = [Form::Statements, Form::FirstCall, Form::LaterCall].map(describe);
                assert_eq!(replies.join(" "), expected, "{:?}", stop());
            }
        }
    }
}
