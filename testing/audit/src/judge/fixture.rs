//! Made-up records, for planting anomalies in.

use crate::record::{Exchange, Form, Moment, Outcome, Work};

pub fn seconds(seconds: u64) -> Moment {
    Moment::from_secs(seconds)
}

pub fn refused(code: &str) -> Outcome {
    Outcome::Refused { code: code.into(), message: String::new() }
}

pub fn exchange(sent: u64, answered: u64, outcome: Outcome, work: Work) -> Exchange {
    let (sent, answered) = (seconds(sent), seconds(answered));
    Exchange { client: 1, instance: 1, form: Form::Message, sent, answered, outcome, work }
}
