//! What each routine that commits has left, against its answer.

use crate::errands::{Instalments, RAISED};
use crate::record::{DRAINED, NOT_SERVING, Outcome, Record};
use crate::{Claim, Findings};

/// The manual has a client send its request again after these, which would repeat any part that is there.
const INVITATIONS: [&str; 2] = [NOT_SERVING, DRAINED];

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(remains) = &record.remains else { return };
    for call in &record.instalments {
        let parts = remains.parts.get(&call.ticket).map_or(&[][..], Vec::as_slice);
        if !is_right(call, parts) {
            findings.note(Claim::Parts, format!("{call:?} left the parts {parts:?}"));
        }
    }
}

fn is_right(call: &Instalments, parts: &[i64]) -> bool {
    let (due, fails) = (call.due_parts(), call.last < Instalments::PARTS);
    match &call.outcome {
        Outcome::Committed => parts == due && !fails,
        Outcome::Refused { code, .. } if code == RAISED => parts == due && fails,
        Outcome::Refused { code, .. } if INVITATIONS.contains(&code.as_str()) => parts.is_empty(),
        Outcome::Abandoned => parts.is_empty(),
        _ => due.starts_with(parts),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::refused;

    #[test]
    fn a_routine_leaves_its_first_parts_once_each() {
        let call = |last, outcome| Instalments { ticket: 1, last, outcome };
        assert!(is_right(&call(8, Outcome::Committed), &[1, 2, 4, 5, 6, 7, 8]));
        assert!(is_right(&call(4, refused(RAISED)), &[1, 2, 4]));
        assert!(is_right(&call(8, Outcome::Unknown), &[1, 2]));
        assert!(!is_right(&call(8, Outcome::Committed), &[1, 2]));
        assert!(!is_right(&call(4, refused(RAISED)), &[1, 2, 4, 5]));
        assert!(!is_right(&call(8, refused(NOT_SERVING)), &[1]));
        for parts in [&[1, 1][..], &[2, 1], &[1, 2, 3], &[2]] {
            assert!(!is_right(&call(8, Outcome::Unknown), parts));
        }
    }
}
