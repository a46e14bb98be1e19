//! The table of homes, in `status` and in `top`.

use conclave_instance::homes::{GroupStatus, HomeStatus, Restraint};

use crate::table::{or_dash, printable, table};

const GROUPS_SHOWN: usize = 4;
const RELATIONS_SHOWN: usize = 3;

/// Each home's busiest groups. There is none while no table is hot.
pub fn describe(homes: &[HomeStatus]) -> Option<String> {
    let rows = homes.iter().flat_map(|home| {
        let load: f64 = home.groups.iter().map(|it| it.transactions_per_second).sum();
        home.groups.iter().take(GROUPS_SHOWN).enumerate().map(move |(rank, group)| {
            let once = |cell: String| if rank == 0 { cell } else { String::new() };
            [
                once(format!("{}{}", home.instance, if home.is_hub { " hub" } else { "" })),
                once(or_dash(home.standby)),
                once(format!("{load:.0}")),
                once(home.groups.len().to_string()),
                relations(group),
                group.ranges.map_or("all".into(), |(own, all)| format!("{own} of {all}")),
                format!("{:.0}", group.transactions_per_second),
                reason(group).into(),
            ]
        })
    });
    let headings =
        ["HOME", "STANDBY", "TX/S", "GROUPS", "GROUP", "RANGES", "ITS TX/S", "NOT SPLIT BECAUSE"];
    homes.iter().any(|home| !home.groups.is_empty()).then(|| table(headings, rows))
}

fn relations(group: &GroupStatus) -> String {
    let shown =
        Vec::from_iter(group.relations.iter().take(RELATIONS_SHOWN).map(|it| printable(it)));
    match group.relation_count - shown.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}

fn reason(group: &GroupStatus) -> &'static str {
    match group.restraint {
        Some(Restraint::AdvisoryLocks) => "it takes advisory locks, which the hub keeps",
        Some(Restraint::FoughtOver) => "away from the hub it was slower, or its pages kept moving",
        Some(Restraint::Light) => "it has too little work to move",
        Some(Restraint::Crossing) => "too many transactions cross its ranges",
        Some(Restraint::Scattered) => "all its ranges use the first of these alike",
        Some(Restraint::RowLocks) => "it locks rows, and one home keeps a table's locks",
        Some(Restraint::Pipelines) => "a few pipelines mix its ranges",
        None if group.ranges.is_some() => "-",
        None if group.relation_count > 1 => "transactions or pipelines use these together",
        None => "no ranges have been found in it",
    }
}
