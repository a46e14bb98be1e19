//! The bytes of each format of the record. If a test here fails, users' disks would no longer open.

use super::*;
use crate::{Change, Demotion, Slowness, fixture};

fn bytes_of(text: &str) -> Vec<u8> {
    hex::decode(text.split_whitespace().collect::<String>()).unwrap()
}

/// One that has something in every field, and every kind of event.
fn full_record() -> Record {
    let first = fixture::first_record(2, 5, &[&[1, 2], &[3, 4]]);
    let mut record = first.successor(&fixture::hindsight(Stamp { epoch: Epoch(1), count: 9 }));
    record.view.level = Level(2);
    record.member_infos.values_mut().for_each(|member_info| member_info.newest_level = Level(2));
    let address = "f:1".to_owned();
    for change in [
        Change::AddDisk { disk: DiskId(6), address, failure_group: 6, holds_data: false },
        Change::RemoveDisk(DiskId(5)),
        Change::SetVoteDisks([2, 3, 4].map(DiskId).into()),
        Change::SetMirrorSets(vec![vec![DiskId(1), DiskId(2)]]),
        Change::SetStorageRoot { expected: Bytes::new(), new: Bytes::from_static(b"root") },
    ] {
        change.apply(&mut record, &Default::default()).unwrap();
    }
    let disk = record.move_disk(DiskId(2), DiskState::Resyncing, DiskEvent::RolledBack);
    (disk.capacity, disk.boot.0, disk.held.count, disk.failures) = (1 << 30, 77, 5, 3);
    disk.behind.as_mut().unwrap().lowest_stamp = Some(disk.held);
    let addresses = Some(NodeAddresses { mesh: "m:1".into(), heartbeat: "h:2".into() });
    record.admit(MemberInfo {
        addresses,
        newest_level: Level(3),
        ..fixture::member_info(&record, 3)
    });
    let (member, other) = (record.view.members[0], record.view.members[1]);
    record.drain(other);
    record.view.timeline = Timeline { id: 0xabc, parent: Some(0xdef), since: Epoch(1) };
    record.view.demotion = Some(Demotion { since: Epoch(2), successor: 0x123 });
    (record.view.founded, record.view.founding_id) = (Epoch(1), 99);
    record.view.zones.put_group(4, 8);
    record.lineage.fork(Epoch(2), Token(11), Some(Stamp { epoch: Epoch(1), count: 9 }));
    use {DiskEvent as D, Reason as R};
    let slow = [Slowness::Late, Slowness::Starved, Slowness::Stuck].map(R::Slow);
    let cut = [R::Partitioned, R::CutFromVoteDisks, R::CutFromDisk(DiskId(4))];
    for reason in [[R::Left, R::Died, R::Silent], cut, slow].concat() {
        record.evict(member, reason, Duration::from_millis(1500));
    }
    let away = [D::Died, D::Silent, D::Failed, D::Unfenced];
    for event in [away, [D::Returned, D::Restarted, D::Reopened, D::Resynced]].concat() {
        record.note(Event::Disk(DiskId(1), event));
    }
    record.note(Event::Disk(DiskId(1), D::VoteSlotResynced));
    for event in [Event::ColdStart, Event::Formatted, Event::LevelRaised(Level(2))] {
        record.note(event);
    }
    let timing = Timing { fencing: Some(Duration::from_secs(4)), recovery: None };
    record.add_timings(&[(Epoch(1), timing)].into());
    record
}

#[test]
fn format_8_keeps_its_bytes() {
    let (record, golden) = (full_record(), bytes_of(include_str!("format-8.hex")));
    assert_eq!(hex::encode(record.encode()), hex::encode(&golden));
    assert_eq!(Record::decode(&golden).unwrap(), record);
}

#[test]
fn what_level_6_adds_keeps_its_bytes() {
    let events = [DiskEvent::VoteSlotSuspended, DiskEvent::VoteSlotResumed];
    assert_eq!(conclave_types::codec::encode(&(events, Slowness::Loading)), [13, 14, 3]);
}

#[test]
fn format_9_adds_a_number_a_set_and_two_events() {
    let (mut record, mut golden) = (full_record(), bytes_of(include_str!("format-8.hex")));
    (record.view.level, record.view.logs_whole_in) = (Level::V0_7, Epoch(300));
    golden[..2].copy_from_slice(&[9, 7]);
    record.view.stale_vote_slots.insert(DiskId(3));
    golden.extend([0xac, 0x02, 1, 3]);
    assert_eq!(hex::encode(record.encode()), hex::encode(&golden));
    assert_eq!(Record::decode(&golden).unwrap(), record);
    assert_eq!(codec::encode(&(Event::LogsWhole, DiskEvent::VoteSlotRenewed)), [14, 15]);
}

/// Release 0.1 wrote these, with two instances and four disks, of which disk 4 had died.
#[test]
fn format_7_is_read_and_written_as_release_0_1_does() {
    let golden = bytes_of(include_str!("format-7.hex"));
    let record = Record::decode(&golden).unwrap();
    let view = &record.view;
    assert!(record.formatted && view.level == Level::LEGACY);
    assert!(view.disks.len() == 4 && view.disks.values().all(|disk| disk.holds_data));
    assert_eq!(view.disks[&DiskId(2)].address, "127.0.0.1:5634");
    assert_eq!(Vec::from_iter(view.disks_away()), [DiskId(4)]);
    assert_eq!(
        Vec::from_iter(view.vote_slots().iter().map(|vote_slot| vote_slot.disk.0)),
        [1, 2, 3]
    );
    assert_eq!(record.encode(), golden);
    let next = record.successor(&fixture::hindsight(Stamp::default()));
    assert_eq!(next.encode()[0], 7);
}
