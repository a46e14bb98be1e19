use proptest::collection::vec;
use proptest::prelude::*;

use super::layout::{put_key_integer, put_length, put_number, put_value_integer};
use super::*;
use crate::block::tests::hex;

fn packed(stretch: &[u8], first_record: usize) -> Vec<u8> {
    pack(stretch, first_record, &mut zstd::bulk::Compressor::new(1).unwrap()).unwrap()
}

fn unpacked(payload: &[u8], length: usize) -> Option<Vec<u8>> {
    let mut log = vec![7];
    unpack(payload, length, &mut Default::default(), &mut log).map(|()| log.split_off(1))
}

fn record(entries: &[Vec<u8>]) -> Vec<u8> {
    let bytes = entries.concat();
    [&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat()
}

/// A tagged one has no version.
fn entry(numbers: &[u64], bytes: &[u8]) -> Vec<u8> {
    let mut entry = Vec::new();
    numbers.iter().chain(&[bytes.len() as u64]).for_each(|&it| put_number(it, &mut entry));
    [&entry, bytes].concat()
}

fn commit_header(numbers: [u64; 6]) -> Vec<u8> {
    let mut bytes = vec![1];
    numbers.iter().for_each(|&it| put_number(it, &mut bytes));
    entry(&[0], &bytes)
}

fn row((tag, tree, slot): (u8, u64, usize), parts: &[&[u8]]) -> Vec<u8> {
    let mut row = vec![tag];
    [tree, 1].iter().for_each(|&it| put_number(it, &mut row));
    if tag & 3 != 0 {
        put_length(slot, &mut row);
    }
    for part in &parts[..2 + usize::from(tag & 0x10 != 0)] {
        put_length(part.len(), &mut row);
        row.extend_from_slice(part);
    }
    row
}

fn integers(put: fn(u64, &mut Vec<u8>), integers: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    integers.iter().for_each(|&it| put(it, &mut bytes));
    bytes
}

/// Each inserts a transfer, and updates two accounts with an entry for each.
pub(crate) fn payments(count: u64) -> Vec<u8> {
    let payment = |at: u64| {
        let random = |salt: u64, bits: u32| {
            let half = |half: u64| crc32c::crc32c(&((at + 9) * (salt + half)).pow(3).to_le_bytes());
            (u64::from(half(1)) << 32 | u64::from(half(2))) >> (64 - bits)
        };
        let change = |salt, (tag, tree), key: &[u64], value: &[u8]| {
            let slot = random(salt, 6) as usize;
            let row = row((tag, tree, slot), &[&integers(put_key_integer, key), value]);
            entry(&[2 + random(salt + 2, 17), random(salt + 4, 9)], &row)
        };
        let (bank, reference, amount) = (random(10, 11), random(12, 63), random(14, 17));
        let (accounts, now) = ([random(16, 23), random(18, 23)], (1 << 50) + 5 * at);
        let transfer = integers(put_value_integer, &[accounts[0], accounts[1], amount]);
        let time = [vec![0xD1], integers(put_value_integer, &[now])].concat();
        let mut entries = vec![
            commit_header([5, 9_000_000 + at, 0, now, 0, 0]),
            change(20, (0x41, 642), &[bank, reference], &[transfer, time].concat()),
        ];
        let sides = [(30, accounts[0], amount.wrapping_neg()), (50, accounts[1], amount)];
        let state = |salt| [(1 << 40) + random(salt, 20), random(salt + 2, 5)];
        entries.extend(sides.map(|(salt, account, _)| {
            let value = [b"\x83EUR".to_vec(), integers(put_value_integer, &state(salt))].concat();
            change(salt + 4, (0x46, 644), &[account], &value)
        }));
        entries.extend(sides.map(|(salt, account, amount)| {
            let value = integers(put_value_integer, &[bank, reference, amount, state(salt)[0]]);
            change(salt + 10, (0x41, 643), &[account, state(salt)[1]], &value)
        }));
        record(&entries)
    };
    (0..count).flat_map(payment).collect()
}

/// Something of everything, between the end of one record and the start of another.
fn medley() -> Vec<u8> {
    let value = b"\x05\xc8\x82hi\xd60123456789abcdef\xc0\xff\xcc\x03abc";
    let update = row((0x56, 3, 300), &[b"text\0\x01", value, b"\xc1\x05\x00"]);
    let deletes = [row((0x48, 3, 0), &[b"\x0a", b""]), row((0x48, 3, 0), &[b"\xf6\xff", b""])];
    let others = [
        entry(&[0], b"\x04note"),
        entry(&[9, 2], &update),
        entry(&[1, 9, 3], b"image"),
        entry(&[9, 4], &deletes.concat()),
        vec![0x80],
    ];
    [b"end".to_vec(), payments(2), record(&[]), record(&others), b"\x09\0\0\0start".to_vec()]
        .concat()
}

#[test]
fn golden_bytes_of_a_dense_frame() {
    // Another version of zstd may pack it otherwise, and must still read this.
    const GOLDEN: &str = concat!(
        "8f5ef3e318000000d50000005b000000d000200001080001e0f57eddf7bff7f7fe1f0080223c010003054054",
        "890000000000000441820501000000040684d801100a01a96f4d4c34eac7637e3e11bb4b4fe4de0000000000",
        "0004468405010000000453e1ea1151730b000001084684050100000004ce4e01a40132b93c050000010a4183",
        "050100000004b83b61012808e3de4183050100000004a637f501050a000105ef222aed019f631c8c8c46e871",
        "e3ee3eea0e4d5bd0010534e2014e2443f00612234b0144002e9b490e16b0b001640027125dd0018f9901d801",
        "051607560301000000000309022c01060505030e4803010000000003090401fe0828b52ffd2067950200d2c5",
        "111ab025e99c2549922421016081b03d8c0289e1594b0821b66d997617ebf60f703432e7201ef1cd2cdbea6b",
        "38dc75c26469419052bf4972d3461fa78327a02441b3164e16c4b6030200e2c4a557790228b52ffd204f5502",
        "003404656e64834555520005046e6f7465746578740001826869d630313233343536373839616263646566cc",
        "03616263c1050001090305696d61676580090000007374617274010073ce08",
    );
    let byte = |at| u8::from_str_radix(&GOLDEN[at..at + 2], 16).unwrap();
    let golden = Vec::from_iter((0..GOLDEN.len()).step_by(2).map(byte));
    let today = hex(&packed(&medley(), 3));
    assert_eq!(unpacked(&golden, medley().len()), Some(medley()), "today's is {today}");
}

#[test]
fn payments_take_a_third_less_than_with_zstd() {
    let stretch = payments(200);
    let (dense, zstd) = (packed(&stretch, 0), zstd::bulk::compress(&stretch, 1).unwrap());
    assert!(3 * dense.len() < 2 * zstd.len(), "{} and {}", dense.len(), zstd.len());
    assert!(unpacked(&dense, stretch.len()) == Some(stretch));
}

#[test]
fn a_stretch_with_any_byte_changed_or_cut_anywhere_comes_back() {
    let (sound, mut zstd) = (medley(), zstd::bulk::Compressor::new(1).unwrap());
    let mut check = |stretch: &[u8], first_record: usize| {
        let payload = pack(stretch, first_record, &mut zstd).unwrap();
        assert_eq!(unpacked(&payload, stretch.len()).as_deref(), Some(stretch));
    };
    for at in 0..sound.len() {
        check(&sound[..at], at.min(3));
        check(&sound, at);
        for byte in [0, 1, 0x7F, 0x80, 0xC0, 0xC7, 0xF6, 0xFD, 0xFF, sound[at] ^ 1] {
            check(&[&sound[..at], &[byte], &sound[at + 1..]].concat(), 3);
        }
    }
}

#[test]
fn the_longest_stretches_of_the_least_and_the_largest_entries_come_back() {
    use crate::frame::{FRAME_BLOCKS_MAX, PAYLOAD_BYTES};
    let of_rows =
        |parts: [&[u8]; 3], count| entry(&[2, 0], &row((0x50, 0, 0), &parts).repeat(count));
    let extremes = [i64::MIN, i64::MAX, -1, 0, 127, 128, -128, -129].map(|it| it as u64);
    let [key, value] =
        [put_key_integer, put_value_integer].map(|put| integers(put, &extremes[..4]));
    let longest = [0x05, 0x80, 0xC8, 0xCC].map(|byte| vec![byte; 0x7FFF]);
    let mut records = vec![
        record(&[]),
        record(&[vec![0x80]]),
        record(&vec![entry(&[0], b""); 1000]),
        record(&[of_rows([b"", b"", b""], 1)]),
        record(&[of_rows([b"\0", b"\xcc", b"\xcc"], 100_000)]),
        record(&[of_rows([&key, &value, &integers(put_value_integer, &extremes)], 9)]),
        record(&[entry(&[1, 2, 3], &vec![0; 900_000])]),
    ];
    records.extend(longest.iter().map(|it| record(&[of_rows([it, it, it], 2)])));
    for (case, record) in records.iter().enumerate() {
        let bytes = record.iter().copied().cycle().take(FRAME_BLOCKS_MAX * PAYLOAD_BYTES);
        let stretch = Vec::from_iter(bytes);
        assert!(unpacked(&packed(&stretch, 0), stretch.len()) == Some(stretch), "case {case}");
    }
}

#[test]
fn a_payload_with_any_bit_changed_gives_no_other_stretch() {
    let (stretch, sound) = (medley(), packed(&medley(), 3));
    for bit in 0..8 * sound.len() {
        let mut payload = sound.clone();
        payload[bit / 8] ^= 1 << (bit % 8);
        assert!(unpacked(&payload, stretch.len()).is_none_or(|it| it == stretch));
    }
}

#[test]
fn fuzz_dense_frames() {
    conclave_simulator::fuzz("dense frames", &[&packed(&medley(), 3)], |input| {
        unpacked(input, medley().len()).map(|stretch| packed(&stretch, 3))
    });
    conclave_simulator::fuzz("stretches of rows", &[&medley()[3..]], |input| {
        assert_eq!(unpacked(&packed(input, 0), input.len()).as_deref(), Some(input));
        Some(input.to_vec())
    });
}

/// Near the edges of every width, of either sign, and often the same.
fn integer() -> impl Strategy<Value = u64> {
    let edge = (0..64u32, -2..2i64).prop_map(|(bit, by)| (1u64 << bit).wrapping_add_signed(by));
    let either = prop_oneof![edge, any::<u64>(), 230..260u64, Just(70_000)];
    (either, any::<bool>()).prop_map(|(it, is_negated)| if is_negated { !it } else { it })
}

fn fields(put: fn(u64, &mut Vec<u8>)) -> impl Strategy<Value = Vec<u8>> {
    let field = || {
        prop_oneof![
            8 => integer().prop_map(move |it| integers(put, &[it])),
            1 => vec(any::<u8>(), 0..64).prop_map(|it| [vec![0x80 + it.len() as u8], it].concat()),
            1 => vec(prop_oneof![0xC0..=0xFFu8, Just(0), Just(0xFF)], 1..4),
        ]
    };
    prop_oneof![9 => vec(field(), 0..6), 1 => vec(field(), 50..140)].prop_map(|it| it.concat())
}

fn any_entry() -> impl Strategy<Value = Vec<u8>> {
    let tree = || prop_oneof![9 => 0..3u64, 1 => integer()];
    let parts = || (0..300usize, fields(put_key_integer), fields(put_value_integer));
    let rows = (0x40..0x60u8, tree(), vec(parts(), 0..3), integer(), integer()).prop_map(
        |(tag, tree, rows, page, version)| {
            let rows =
                rows.iter().map(|(slot, key, value)| row((tag, tree, *slot), &[key, value, key]));
            entry(&[page >> 1, version >> 1], &rows.flatten().collect::<Vec<_>>())
        },
    );
    let header =
        proptest::array::uniform6(integer().prop_map(|it| it >> 1)).prop_map(commit_header);
    prop_oneof![20 => rows, 3 => header, 1 => vec(any::<u8>(), 0..9)]
}

proptest! {
    #[test]
    fn any_rows_come_back(records in vec(vec(any_entry(), 0..8), 0..40), twice in any::<bool>()) {
        let stretch = Vec::from_iter(records.iter().flat_map(|it| record(it))).repeat(1 + usize::from(twice));
        prop_assert!(unpacked(&packed(&stretch, 0), stretch.len()) == Some(stretch));
    }
}
