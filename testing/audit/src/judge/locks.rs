//! What was appended under an advisory lock: from a holder's first look to its last item, the list
//! may get no item of another's.

use crate::record::{Record, Tenure};
use crate::{Claim, Findings};

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(remains) = &record.remains else { return };
    for tenure @ Tenure { list, found, items } in &record.tenures {
        let all = remains.lists.get(list).map_or(&[][..], Vec::as_slice);
        let first = found.or(all.iter().position(|item| items.contains(item)));
        let last = all.iter().rposition(|item| items.contains(item));
        let held = first.zip(last).and_then(|(first, last)| all.get(first..last));
        if let Some(item) = held.into_iter().flatten().find(|item| !items.contains(item)) {
            findings.note(Claim::Exclusive, format!("{item} was appended during {tenure:?}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Item, List, Remains, Shape};

    #[test]
    fn nothing_comes_between_a_holders_look_and_its_last_item() {
        let holds = |found, items: &[Item]| {
            let list = List(Shape::Text, 1);
            let remains = Remains { lists: [(list, items.to_vec())].into(), ..Remains::default() };
            let tenures = vec![Tenure { list, found, items: vec![1, 2, 3] }];
            let mut findings = Findings::default();
            check(&Record { tenures, remains: Some(remains), ..Record::default() }, &mut findings);
            findings.is_empty()
        };
        assert!(
            holds(Some(0), &[1, 2, 3, 4]) && holds(Some(1), &[4, 1, 3]) && holds(None, &[4, 1])
        );
        assert!(!holds(None, &[1, 4, 2]) && !holds(Some(0), &[4, 1, 2]));
    }
}
