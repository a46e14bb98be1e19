//! What was appended under an advisory lock: no holder's items may lie among another's.

use conclave_types::{HashMap, HashSet};

use crate::record::Record;
use crate::{Claim, Findings};

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(remains) = &record.remains else { return };
    let mut holders = HashMap::default();
    for (holder, (_, items)) in record.tenures.iter().enumerate() {
        holders.extend(items.iter().map(|item| (item, holder)));
    }
    for (list, items) in &remains.lists {
        let mut ended = HashSet::default();
        for (earlier, later) in items.iter().zip(items.iter().skip(1)) {
            let (before, now) = (holders.get(earlier), holders.get(later));
            if before != now && ended.contains(&now) {
                let flaw =
                    format!("in {list:?}, {earlier} came while the sender of {later} had the lock");
                findings.note(Claim::Exclusive, flaw);
            }
            ended.insert(before);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Item, List, Remains, Shape};

    #[test]
    fn holders_take_turns() {
        let holds = |items: &[Item]| {
            let list = List(Shape::Text, 1);
            let remains = Remains { lists: [(list, items.to_vec())].into(), ..Remains::default() };
            let tenures = vec![(list, vec![1, 2, 3]), (list, vec![4, 5])];
            let mut findings = Findings::default();
            check(&Record { tenures, remains: Some(remains), ..Record::default() }, &mut findings);
            findings.is_empty()
        };
        assert!(holds(&[1, 2, 3, 4, 5]) && holds(&[4, 1, 3]));
        assert!(!holds(&[1, 4, 2]) && !holds(&[1, 2, 4, 5, 3]));
    }
}
