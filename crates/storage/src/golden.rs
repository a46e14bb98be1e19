//! The stored bytes of format 6. If one of these tests fails, existing disks can no longer be read.

use conclave_cluster::Stamp;
use conclave_types::{DiskId, Epoch, codec};

use crate::metadata::absences::Absence;
use crate::metadata::catalog::{Catalog, Contents, Intent, NewExtents, Record, RequestId};
use crate::metadata::frame::{self, CheckpointId};
use crate::metadata::layout::{Halves, Root};
use crate::metadata::map::{ExtentMap, FileId, Move, Rows};
use crate::metadata::tenure::Zeroing;
use crate::mirror::Blocks;
use crate::register::Register;
use crate::reshape::Goal;
use crate::{BlockFormat, Edition, FileMap, Location, Mirrors, Options};

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn lane(disks: &[u16], extent: u32) -> Mirrors {
    disks.iter().map(|disk| Location { disk: DiskId(*disk), extent }).collect()
}

fn extents(disks: &[u16], first: u32, count: u64) -> ExtentMap {
    let mut map = ExtentMap::default();
    map.push_stripe(vec![lane(disks, first)], count);
    map
}

#[test]
fn a_root_and_a_frame() {
    let halves = Halves { extent_size: 4096, extents: extents(&[1, 2, 3, 4, 5], 9, 64) };
    assert_eq!(
        hex(&Root { extent_size: 4096, salt: 7 }.encode(&halves)),
        "06802007010040010501090209030904090509"
    );
    let frame = frame::encode(7, CheckpointId { epoch: Epoch(2), number: 3 }, b"abc");
    assert_eq!(
        hex(&frame[..36]),
        "f5e20434020000000000000003000000000000000300000000000000b73f4b3661626300"
    );
}

#[test]
fn a_sector_of_a_register() {
    let (map, mut block) = (FileMap::empty(FileId(3), "", Options::register(9)), Vec::new());
    let mut edition = Edition { version: 5, ..Edition::default() };
    edition.parts[1][..3].copy_from_slice(b"abc");
    Register::of(&map, 7).unwrap().encode(2, &edition, &mut block);
    assert_eq!(hex(&block[512..532]), "210419b509000000050000000000000061626300");
}

fn every_kind_of_record() -> Vec<Record> {
    let (request, file, stamp) =
        (RequestId::NOBODYS, FileId(1), Stamp { epoch: Epoch(2), count: 3 });
    let create = |name: &str, options, size, extents| Record::Create {
        request,
        name: name.to_owned(),
        options,
        size,
        extents,
    };
    let (data, sums) = (extents(&[1, 2], 0, 2), extents(&[1, 2, 3], 2, 1));
    let first = NewExtents { data, sums, zeroing: Zeroing { began_in: Epoch(1), stamp } };
    let rows = Rows { first: 0, step: 1, count: 1 };
    let planned = Move { rows, from: lane(&[1, 2], 0), to: lane(&[1, 4], 0), has_switched: false };
    let goal = Goal {
        leaving: [DiskId(2)].into(),
        given_up: [DiskId(2)].into(),
        pairs: vec![[DiskId(1), DiskId(4)]],
        bytes_per_second: 5,
        moved_extents: 6,
        total_extents: 8,
    };
    let (absence, mut missed) =
        (|disk| Absence { disk: DiskId(disk), since: Epoch(4) }, Blocks::default());
    missed.add(0..4096);
    vec![
        create("a", Options::plain(), 5000, first),
        create("b", Options::ring(), 0, NewExtents::default()),
        create(
            "c",
            Options::database_of(BlockFormat::Versioned { tag: 1 }),
            0,
            NewExtents::default(),
        ),
        create(
            "d",
            Options::database_of(BlockFormat::WriteOnce { seed: 2 }),
            0,
            NewExtents::default(),
        ),
        Record::Extend { request, file, size: 6000, extents: NewExtents::default() },
        Record::Delete { request, file: FileId(3) },
        Record::Release { file: FileId(3) },
        Record::EndWrite(request),
        Record::BeginWrite(Intent { request, file, bytes: 0..4096 }),
        Record::Aim(Some(goal)),
        Record::BeginMove { file, planned },
        Record::SwitchMove { file, stamp },
        Record::EndMove { file },
        Record::ReleaseMove,
        Record::Leave(None),
        Record::Miss(absence(1), missed),
        Record::EndAbsence(absence(2)),
        Record::Reseat { file: FileId(2), extents: extents(&[1, 3, 4], 2, 1) },
        Record::Truncate { request, file: FileId(2), size: 0 },
        Record::Label { file: FileId(2), blocks: 16..32 },
    ]
}

#[test]
fn every_kind_of_record_and_the_checkpoint_that_they_lead_to() {
    let records = every_kind_of_record();
    let mut catalog = Catalog::new(4096, Contents::default()).unwrap();
    records.iter().for_each(|record| catalog.apply(record));
    assert_eq!(
        hex(&codec::encode(&records)),
        "14000000000001610200000088270100020102010002000100010103010202020302010203000000000001\
         62000103010000000000000000000000016302010101000000000000000000000000016402010202000000\
         00000000010000000001f02e00000000000300000000030403060000000005000000000100802007010102\
         010201010405060808010001010201000200020100040000090102030a010b0c000d0104010100010e0204\
         0f0201000101030102030204020200000000020010021020"
    );
    assert_eq!(
        hex(&codec::encode(catalog.contents())),
        "14050401010d016102000000f02e0200010102010004000102010201010201000200010203010000000104\
         00010102030000000202140673756d732f31000104f3eab593030100000000000001001301102004040301\
         63020101010000000000000000000505040164020102020000000000000000000102030102030302030402\
         0301000000000100802001000001000201020102020301010201020101040507080001010401010001"
    );
}

/// Releases before 0.5 left the birth out, and the layout is the same.
#[test]
fn a_checkpoint_has_the_birth_of_a_run_or_none() {
    let (options, request) =
        (Options::database_of(BlockFormat::WriteOnce { seed: 2 }), RequestId::NOBODYS);
    let zeroing = Zeroing { began_in: Epoch(7), stamp: Stamp { epoch: Epoch(8), count: 9 } };
    let extents = NewExtents { data: extents(&[1, 2], 0, 1), zeroing, ..NewExtents::default() };
    let mut catalog = Catalog::new(4096, Contents::default()).unwrap();
    catalog.apply(&Record::Create { request, name: "r".to_owned(), options, size: 1, extents });
    let new = "010101010101017202010202000101000101020100020000010007000000000000000001000001000100000000";
    let old = "0101010101010172020102020001010001010201000200000000000000000001000001000100000000";
    assert_eq!(hex(&catalog.contents().encode()), new);
    let birth_in = |checkpoint: &str| {
        let byte = |at| u8::from_str_radix(&checkpoint[at..at + 2], 16).unwrap();
        let bytes = Vec::from_iter((0..checkpoint.len()).step_by(2).map(byte));
        codec::decode::<Contents>(&bytes).unwrap().files[&FileId(1)].tenure.birth()
    };
    assert_eq!([new, old].map(birth_in), [Some(Epoch(7)), None]);
}

#[test]
fn a_move_whose_file_is_deleted_counts_towards_the_goal() {
    let mut catalog = Catalog::new(4096, Contents::default()).unwrap();
    let records = every_kind_of_record();
    let begun = records.iter().take_while(|it| !matches!(it, Record::SwitchMove { .. }));
    begun.for_each(|record| catalog.apply(record));
    let moved = |catalog: &Catalog| catalog.contents().goal.as_ref().unwrap().moved_extents;
    let before = moved(&catalog);
    catalog.apply(&Record::Delete { request: RequestId::NOBODYS, file: FileId(1) });
    assert_eq!(moved(&catalog), before + 1);
}

#[test]
fn a_file_changes_its_tag() {
    let format = BlockFormat::Retagged { tag: 1, other: 0x201 };
    let record = Record::Reformat(FileId(3), format);
    assert_eq!(hex(&codec::encode(&record)), "130305018104");
    let mut catalog = Catalog::new(4096, Contents::default()).unwrap();
    every_kind_of_record().iter().take(3).for_each(|record| catalog.apply(record));
    let file = catalog.named("c").unwrap().id;
    catalog.apply(&Record::Reformat(file, format));
    let stored = Contents::decode(&catalog.contents().encode()).unwrap();
    assert_eq!(stored.files[&file].options.format, format);
}

#[test]
fn what_a_second_move_has_vacated_ends_a_checkpoint() {
    assert_eq!(hex(&codec::encode(&Record::ReleaseMoveOf(FileId(2)))), "1402");
    let mut catalog = Catalog::new(4096, Contents::default()).unwrap();
    for (file, name) in [(1, "a"), (2, "b")] {
        let (request, options) = (RequestId::NOBODYS, Options::database());
        let (from, to) = (extents(&[1, 2], file, 1), extents(&[1, 3], file, 1));
        let lane =
            |map: &ExtentMap| map.lanes().map(|(rows, it)| (rows, it.clone())).next().unwrap();
        let planned =
            Move { rows: lane(&from).0, from: lane(&from).1, to: lane(&to).1, has_switched: false };
        let (name, file) = (name.to_owned(), FileId(file.into()));
        let extents = NewExtents { data: from, ..NewExtents::default() };
        catalog.apply(&Record::Create { request, name, options, size: 4096, extents });
        catalog.apply(&Record::BeginMove { file, planned });
        catalog.apply(&Record::EndMove { file });
    }
    let (contents, checkpoint) = (catalog.contents(), catalog.contents().encode());
    assert_eq!(hex(&checkpoint), hex(&codec::encode(contents)) + "0000010201030203");
    assert_eq!(Catalog::new(4096, Contents::decode(&checkpoint).unwrap()).unwrap(), catalog);
    catalog.apply(&catalog.release_of(FileId(2)).unwrap());
    assert_eq!(catalog.contents().encode(), codec::encode(catalog.contents()));
}

#[test]
fn the_errands_of_a_move() {
    use crate::fill::{Mandate, Slices};
    use crate::protocol::MemberRequest::{Fill, Vouch};

    let generation = crate::metadata::map::Sequence(2);
    let mandate = Mandate { file: FileId(1), generation, epoch: Epoch(3) };
    let (target, gap) =
        (crate::Location { disk: DiskId(4), extent: 5 }, std::time::Duration::from_nanos(8));
    let errands =
        (Fill(mandate, Slices { target, slices: vec![(6, 7)], gap }), Vouch(mandate, vec![9]));
    assert_eq!(hex(&codec::encode(&errands)), "09010203040501060700080a0102030109");
}

#[test]
fn attested_versions_follow_the_rest_of_a_checkpoint() {
    let record = Record::Attest(FileId(2), vec![(3, Some(9)), (4, None)]);
    assert_eq!(hex(&codec::encode(&record)), "1102020301090400");
    let mut catalog = Catalog::new(4096, Contents::default()).unwrap();
    assert_eq!(catalog.contents().encode(), codec::encode(catalog.contents()));
    catalog.apply(&record);
    let (contents, checkpoint) = (catalog.contents(), catalog.contents().encode());
    assert_eq!(hex(&checkpoint), hex(&codec::encode(contents)) + "01020309");
    assert_eq!(Contents::decode(&checkpoint).unwrap(), *contents);
}

#[test]
fn the_renewal_of_sums_follows_the_attested_versions() {
    assert_eq!(hex(&codec::encode(&Record::SumsRenewed)), "12");
    let mut catalog = Catalog::new(4096, Contents::default()).unwrap();
    assert!(!catalog.contents().has_new_sums);
    catalog.apply(&Record::SumsRenewed);
    let (contents, checkpoint) = (catalog.contents(), catalog.contents().encode());
    assert_eq!(hex(&checkpoint), hex(&codec::encode(contents)) + "0001");
    assert_eq!(Contents::decode(&checkpoint).unwrap(), *contents);
}

#[test]
fn a_report_of_slow_disks() {
    let report = crate::protocol::ControlRequest::SlowDisks(vec![DiskId(4), DiskId(9)]);
    assert_eq!(hex(&codec::encode(&report)), "10020409");
}
