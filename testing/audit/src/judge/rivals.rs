//! Hands the rivals' part of the record to their own judge.

use conclave_rivals::Breach;

use crate::record::{Record, Work};
use crate::{Claim, Findings};

pub fn check(record: &Record, findings: &mut Findings) {
    let visits = record.exchanges.iter().filter_map(|exchange| match &exchange.work {
        Work::Visit(visit) => Some(&**visit),
        _ => None,
    });
    let visits = Vec::from_iter(visits);
    let tables = record.remains.as_ref().map_or(&[][..], |remains| &remains.rivals);
    for (breach, evidence) in conclave_rivals::judge(&visits, tables) {
        let claim = match breach {
            Breach::DrawGoesBack => Claim::Rising,
            Breach::HoldersOverlap => Claim::Disjoint,
            Breach::DrawsOutOfTurn => Claim::InTurn,
            Breach::Lost => Claim::Durable,
            Breach::Invented => Claim::NoEffect,
        };
        findings.note(claim, evidence);
    }
    if let Some(remains) = &record.remains {
        let breaches = conclave_rivals::tabs::judge(&record.tabs, &remains.tab_entries);
        breaches.iter().for_each(|it| findings.note(Claim::Pipelined, it));
        if remains.tab_entries.is_empty() {
            findings.note(Claim::Exercised, "no pipelined call was booked");
        }
    }
    conclave_rivals::untried(&visits).iter().for_each(|it| findings.note(Claim::Exercised, it));
}
