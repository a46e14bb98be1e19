//! Records and evidence made by hand, for the tests of the decisions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use conclave_disk::{BootId, Stamp};
use conclave_types::{DiskId, Epoch, Level, NodeId};

use crate::evidence::{DiskEvidence, NodeEvidence, Shown, Sighting};
use crate::record::{Hindsight, MemberInfo, Record, Token};
use crate::report::{Contact, Flow, PathHealth, Report};
use crate::{Disk, DiskState};

/// Longer than any timeout.
pub const AGES: Duration = Duration::from_secs(100);

pub const PROMPT: Contact = Contact {
    silence: Duration::ZERO,
    closed: false,
    prompt: true,
    delay: Duration::ZERO,
    least_delay_millis: 0,
    lossy: false,
    queued: false,
    path: PathHealth::Clear,
    flow: Flow::Untried,
};
pub const SILENT: Contact =
    Contact { silence: AGES, prompt: false, path: PathHealth::Untried, ..PROMPT };

pub fn hindsight(recorded: Stamp) -> Hindsight {
    Hindsight { recorded, timings: BTreeMap::new(), wall_clock: SystemTime::UNIX_EPOCH }
}

/// The membership that `node` asks for. Its token is its number.
pub fn member_info(record: &Record, node: u16) -> MemberInfo {
    let (member, token) = (record.next_life(NodeId(node)), Token(node.into()));
    MemberInfo { member, token, addresses: None, newest_level: Level::CURRENT }
}

/// Epoch 1, in which the first three disks vote and every disk is online in its boot 0.
pub fn first_record(nodes: u16, disks: u16, mirror_sets: &[&[u16]]) -> Record {
    let disk = |number: u16| {
        let mut disk = Disk::unseen(String::new(), number, Epoch(0));
        disk.vote = number <= 3;
        disk.enter(DiskState::Online, Epoch(0));
        (DiskId(number), disk)
    };
    let genesis = Record::genesis((1..=disks).map(disk).collect());
    let mut record = genesis.successor(&hindsight(Stamp::default()));
    record.formatted = true;
    record.view.mirror_sets =
        mirror_sets.iter().map(|set| set.iter().copied().map(DiskId).collect()).collect();
    (1..=nodes).for_each(|node| record.admit(member_info(&record, node)));
    record
}

/// What a steady judge sees of the disks: `None` for one that has long been silent.
pub fn disk_evidence(shown: impl IntoIterator<Item = Option<Shown>>) -> DiskEvidence {
    let sighting = |shown: Option<Shown>| {
        let contact = if shown.is_some() { PROMPT } else { SILENT };
        Sighting { contact, shown, ..Sighting::default() }
    };
    let sightings = (1..).map(DiskId).zip(shown.into_iter().map(sighting)).collect();
    DiskEvidence { sightings, steady_for: AGES, ..DiskEvidence::default() }
}

pub fn shown(boot: u64, stamp: Stamp) -> Shown {
    Shown { boot: BootId(boot), epoch: stamp.epoch, stamp, ..Shown::default() }
}

/// A node that is well, and finds the disks as the judge does.
pub fn healthy(
    member_info: MemberInfo,
    peers: BTreeMap<Token, Contact>,
    disks: &DiskEvidence,
) -> NodeEvidence {
    let report = Report {
        intact_disks: Default::default(),
        member_info: member_info.clone(),
        sequence: 0,
        published: Epoch(0),
        members: Vec::new(),
        leaving: false,
        opening: false,
        overloaded: false,
        brisk: true,
        pivotal: false,
        doubts_data_paths: false,
        doubts_mesh: false,
        vote_allowance: Duration::ZERO,
        vote_silence: Duration::ZERO,
        vote_latency: Duration::ZERO,
        vigour: Default::default(),
        slow_nodes: BTreeMap::new(),
        peers: peers.into_iter().collect(),
        disks: disks.sightings.iter().map(|(&id, sighting)| (id, sighting.contact)).collect(),
        timings: BTreeMap::new(),
    };
    let report = Some(Arc::new(report));
    NodeEvidence {
        member_info,
        report,
        known_for: AGES,
        contact: PROMPT,
        vote_silence: Duration::ZERO,
        closed_on_disks: false,
        limp: None,
        is_resting: false,
    }
}

pub fn unheard(member_info: MemberInfo) -> NodeEvidence {
    NodeEvidence {
        member_info,
        report: None,
        known_for: AGES,
        contact: SILENT,
        vote_silence: AGES,
        closed_on_disks: false,
        limp: None,
        is_resting: false,
    }
}
