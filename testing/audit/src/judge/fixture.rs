//! Made-up records, for planting anomalies in.

use crate::errands::{Due, Errand, Trade};
use crate::record::{Exchange, Form, Moment, Outcome, Work};

pub fn seconds(seconds: u64) -> Moment {
    Moment::from_secs(seconds)
}

pub fn refused(code: &str) -> Outcome {
    Outcome::Refused { code: code.into(), message: String::new() }
}

pub fn exchange(sent: u64, answered: u64, outcome: Outcome, work: Work) -> Exchange {
    let (sent, answered) = (seconds(sent), seconds(answered));
    let (form, longest_wait) = (Form::Message, answered - sent);
    Exchange { client: 1, instance: 1, form, sent, answered, longest_wait, outcome, work }
}

pub fn errand(due: Due) -> Errand {
    Errand { trade: Trade::Queues, what: "try", ticket: None, due, is_long: false, number: None }
}
