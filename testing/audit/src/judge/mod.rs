//! Checks a record against the claims. Nothing here touches a cluster or a clock.

mod backups;
mod books;
mod excuses;
mod feed;
#[cfg(test)]
mod fixture;
mod hearings;
mod history;
mod instalments;
mod lists;
mod locks;
mod office;
mod order;
mod rivals;
mod service;
pub mod stalls;
mod trades;

use crate::Findings;
use crate::record::Record;

/// Who made the faults.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Faults {
    /// The audit did, and none of them excuses a request that gets no answer.
    Known,
    /// Someone else did. A machine that loses power leaves its clients waiting for ever.
    Outside,
}

pub fn judge(record: &Record, faults: Faults) -> Findings {
    let mut findings = record.findings.clone();
    lists::check(record, &mut findings);
    books::check(record, &mut findings);
    office::check(record, &mut findings);
    locks::check(record, &mut findings);
    rivals::check(record, &mut findings);
    trades::check(record, &mut findings);
    feed::check(record, &mut findings);
    hearings::check(record, &mut findings);
    instalments::check(record, &mut findings);
    backups::check(record, &mut findings);
    service::check(record, faults, &mut findings);
    service::check_amount_of_work(record, &mut findings);
    findings
}

/// The claims that only a machine with processors to spare can be held to.
pub fn judge_strictly(record: &Record, stalls: &stalls::Stalls, findings: &mut Findings) {
    excuses::check(record, findings);
    stalls.check(findings);
}
