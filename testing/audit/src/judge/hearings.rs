//! What each listener heard, against the notifications that were committed.

use crate::errands::Hearing;
use crate::record::{Record, Remains};
use crate::{Claim, Findings};

/// All listeners together must have heard so many.
const HEARD_MIN: usize = 100;

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(remains) = &record.remains else { return };
    for hearing in &record.hearings {
        if let Some(breach) = breach(hearing, remains) {
            findings.note(Claim::Heard, format!("client {} {breach}", hearing.client));
        }
    }
    let heard: usize = record.hearings.iter().map(|it| it.heard.len()).sum();
    if heard < HEARD_MIN && !remains.bulletins.is_empty() {
        findings.note(Claim::Exercised, format!("only {heard} notifications were heard"));
    }
}

fn breach(
    &Hearing { before, after, ref heard, .. }: &Hearing,
    remains: &Remains,
) -> Option<String> {
    let first = heard.first()?.0;
    if first <= before || after.is_some_and(|after| first > after + 1) {
        return Some(format!(
            "began to listen between {before} and {after:?}, but heard {first} first"
        ));
    }
    heard.iter().zip(first..).find_map(|(&(number, ticket), due)| {
        let committed = remains.bulletins.range(number..).next().map(|it| *it.1);
        if number != due {
            Some(format!("heard {number} when {due} was next"))
        } else {
            (committed != Some(ticket))
                .then(|| format!("heard {number} from {ticket}, but {committed:?} committed it"))
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_run_of_what_was_committed_is_right() {
        let remains = Remains { bulletins: [(1, 7), (3, 8), (5, 9)].into(), ..Remains::default() };
        let is_right = |heard: &[_]| {
            let hearing = Hearing { client: 1, before: 1, after: Some(2), heard: heard.to_vec() };
            breach(&hearing, &remains).is_none()
        };
        assert!(is_right(&[(2, 8), (3, 8), (4, 9)]) && is_right(&[(3, 8)]));
        assert!(!is_right(&[(1, 7), (2, 8)]), "from before it listened");
        assert!(!is_right(&[(4, 9)]), "its first is missing");
        assert!(!is_right(&[(2, 8), (4, 9)]), "a gap");
        assert!(!is_right(&[(2, 8), (2, 8)]), "twice");
        assert!(!is_right(&[(3, 8), (4, 6)]), "rolled back");
    }
}
