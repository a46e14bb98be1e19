//! The rules that evict a member, each with its name and its timeout, in the order in which they are tried.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::nodes::{Court, Roll};
use crate::Settings;

/// What detected that a member must go. The encoding is positional, so a new rule goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// It asked to leave.
    Left,
    /// Its connections to the judge and to most vote disks are closed.
    SocketsClosed,
    /// Neither the judge nor the vote disks hear it.
    Silent,
    /// The judge hears it, but the vote disks do not.
    CutFromVotes,
    /// The others' work passes through it, and none of them hears it.
    SilentHub,
    /// Links between members have timed out, and it is not in the best group that is whole.
    Split,
    /// Its mesh brings the others nothing, while theirs works.
    CloggedMesh,
    /// Its heartbeats do not reach a disk that the judge reaches.
    CutFromDisk,
    /// Its blocks are slow to most disks, and another member's are quick.
    CloggedDisks,
    /// Its blocks do not get to one disk, and most members' are quick to every disk.
    MissedDisk,
    /// Its blocks have long waited for a disk that a better placed member finds quick.
    StalledBlocks,
    /// It is late, starved or stuck beside the others.
    Slow,
}

pub(super) struct Detector {
    pub rule: Rule,
    /// For how long the judge must have seen the fault. Without one, the rule is switched off.
    pub timeout: fn(&Settings) -> Option<Duration>,
    /// Evicts those to whom the rule applies, given that timeout.
    pub apply: fn(&Court<'_>, &mut Roll<'_>, Duration),
}

/// Each rule judges only the members that those before it have left.
pub(super) const RULES: [Detector; 12] = [
    Detector {
        rule: Rule::Left,
        timeout: |_| Some(Duration::ZERO),
        apply: |_, roll, _| roll.evict_those_that_leave(),
    },
    Detector {
        rule: Rule::SocketsClosed,
        timeout: |_| Some(Duration::ZERO),
        apply: |_, roll, _| roll.evict_the_dead(),
    },
    Detector {
        rule: Rule::Silent,
        timeout: |settings| Some(settings.node_timeout),
        apply: |court, roll, timeout| court.evict_the_silent(roll, timeout),
    },
    Detector {
        rule: Rule::CutFromVotes,
        timeout: |settings| Some(settings.cut_timeout),
        apply: |court, roll, timeout| court.evict_those_without_votes(roll, timeout),
    },
    Detector {
        rule: Rule::SilentHub,
        timeout: |settings| settings.pivot_timeout,
        apply: |court, roll, timeout| court.evict_the_silent_pivot(roll, timeout),
    },
    Detector {
        rule: Rule::Split,
        timeout: |settings| Some(settings.node_timeout),
        apply: |court, roll, timeout| court.settle_split(roll, timeout),
    },
    Detector {
        rule: Rule::CloggedMesh,
        timeout: |settings| Some(settings.node_timeout),
        apply: |court, roll, timeout| court.evict_the_meshless(roll, timeout),
    },
    Detector {
        rule: Rule::CutFromDisk,
        timeout: |settings| Some(settings.cut_timeout),
        apply: |court, roll, timeout| court.evict_those_cut_from_a_disk(roll, timeout),
    },
    Detector {
        rule: Rule::CloggedDisks,
        timeout: |settings| Some(settings.node_timeout),
        apply: |court, roll, timeout| court.evict_the_clogged(roll, timeout),
    },
    Detector {
        rule: Rule::MissedDisk,
        timeout: |settings| Some(settings.node_timeout),
        apply: |court, roll, timeout| court.evict_those_that_miss_a_disk(roll, timeout),
    },
    Detector {
        rule: Rule::StalledBlocks,
        timeout: |settings| Some(settings.cut_timeout),
        apply: |court, roll, timeout| court.evict_those_without_blocks(roll, timeout),
    },
    Detector {
        rule: Rule::Slow,
        timeout: |settings| Some(settings.slow_patience),
        apply: |court, roll, timeout| court.evict_the_slow(roll, timeout),
    },
];

/// The same name as in JSON.
impl fmt::Display for Rule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use conclave_types::DiskId;

    use super::*;
    use crate::evidence::{Evidence, Limp, NodeEvidence};
    use crate::fence::stamp_of;
    use crate::fixture::{self, AGES, PROMPT, SILENT};
    use crate::record::{MemberInfo, Record, Token};
    use crate::report::{Contact, Flow, PathHealth, Report};
    use crate::verdict::nodes::call_roll;
    use crate::{Reason, Slowness};

    const QUICK: Contact = Contact { flow: Flow::Quick, ..PROMPT };
    const CLOGGED: Contact = Contact { flow: Flow::Clogged, path: PathHealth::Slow, ..PROMPT };

    /// What ails the last of three members.
    #[derive(Clone, Copy)]
    struct Fault {
        /// Its links to the others, as both ends find them.
        peers: Contact,
        /// Its link to disk 4, which has no vote.
        one_disk: Contact,
        other_disks: Contact,
        /// For how long the vote disks have not heard it.
        vote_silence: Duration,
        is_pivotal: bool,
        edit: fn(&mut NodeEvidence),
    }

    const NO_FAULT: Fault = Fault {
        peers: QUICK,
        one_disk: QUICK,
        other_disks: QUICK,
        vote_silence: Duration::ZERO,
        is_pivotal: false,
        edit: |_| {},
    };

    fn report(node: &mut NodeEvidence) -> &mut Report {
        Arc::make_mut(node.report.as_mut().unwrap())
    }

    /// What member 1 knows, when it has watched `fault` for `lasted`.
    fn evidence(base: &Record, fault: Fault, lasted: Duration) -> Evidence {
        let shown = Some(fixture::shown(0, stamp_of(base.epoch())));
        let mut disks = fixture::disk_evidence([shown; 6]);
        disks.steady_for = lasted;
        disks.sightings.values_mut().for_each(|sighting| sighting.reached_for = AGES);
        let node = |member_info: &MemberInfo| {
            let from = u64::from(member_info.member.node.0);
            let peer = |to| (Token(to), if from == 3 || to == 3 { fault.peers } else { QUICK });
            let peers = (1..=3).filter(|&to| to != from).map(peer).collect();
            let disk = |disk| match (from, disk) {
                (3, 4) => fault.one_disk,
                (3, _) => fault.other_disks,
                _ => QUICK,
            };
            let mut node = fixture::healthy(member_info.clone(), peers, &disks);
            report(&mut node).disks = (1..=6).map(|it| (DiskId(it), disk(it))).collect();
            if from == 3 {
                (node.contact, node.vote_silence) = (fault.peers, fault.vote_silence);
                report(&mut node).pivotal = fault.is_pivotal;
                report(&mut node).doubts_data_paths = true;
                (fault.edit)(&mut node);
            }
            node
        };
        let (me, nodes) = (Token(1), base.admitted().map(node).collect());
        Evidence { me, nodes, disks, expected_nodes: 0, alert_for: AGES, ignores_zones: false }
    }

    #[test]
    fn each_rule_detects_its_fault_at_its_timeout_and_no_rule_sooner() {
        let silent = Fault { peers: SILENT, vote_silence: AGES, ..NO_FAULT };
        let edited = |edit| Fault { edit, ..NO_FAULT };
        let leaves = edited(|node| report(node).leaving = true);
        let dies = edited(|node| (node.contact.closed, node.closed_on_disks) = (true, true));
        let limps = edited(|it| it.limp = Some(Limp { slowness: Slowness::Late, lasted: AGES }));
        let unheard = Fault { vote_silence: AGES, ..NO_FAULT };
        let lags = Fault { peers: CLOGGED, ..edited(|node| report(node).brisk = false) };
        let clogged = Fault { one_disk: CLOGGED, other_disks: CLOGGED, ..NO_FAULT };
        let one_disk = |one_disk| Fault { one_disk, ..NO_FAULT };
        let cut_from = |disk| Reason::CutFromDisk(DiskId(disk));
        let table = [
            ("left", leaves, 0, Reason::Left),
            ("sockets_closed", dies, 0, Reason::Died),
            ("silent", silent, 2000, Reason::Silent),
            ("cut_from_votes", unheard, 7000, Reason::CutFromVoteDisks),
            ("silent_hub", Fault { is_pivotal: true, ..silent }, 600, Reason::Silent),
            ("split", Fault { peers: SILENT, ..NO_FAULT }, 2000, Reason::Partitioned),
            ("clogged_mesh", lags, 2000, Reason::Partitioned),
            ("cut_from_disk", one_disk(SILENT), 7000, cut_from(4)),
            ("clogged_disks", clogged, 2000, cut_from(1)),
            ("missed_disk", one_disk(CLOGGED), 2000, cut_from(4)),
            (
                "stalled_blocks",
                one_disk(Contact { path: PathHealth::Cut, ..PROMPT }),
                7000,
                cut_from(4),
            ),
            ("slow", limps, 1000, Reason::Slow(Slowness::Late)),
        ];
        assert_eq!(RULES.map(|it| it.rule.to_string()), table.map(|(name, ..)| name));

        let base = fixture::first_record(3, 6, &[&[1, 4], &[2, 5], &[3, 6]]);
        let evictions = |fault, millis| {
            let evidence = evidence(&base, fault, Duration::from_millis(millis));
            let roll = call_roll(&base, &evidence, &Settings::default());
            let both = roll.rules.iter().zip(&roll.evicted);
            Vec::from_iter(both.map(|((who, rule), it)| (who.node.0, rule.to_string(), it.reason)))
        };
        assert_eq!(evictions(NO_FAULT, 100_000), []);
        for (name, fault, millis, reason) in table {
            assert_eq!(evictions(fault, millis), [(3, name.to_owned(), reason)]);
            assert!(millis == 0 || evictions(fault, millis - 1).is_empty(), "{name} is early");
        }
    }
}
