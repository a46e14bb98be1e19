//! Laws that hold for all values. Answers are checked against PostgreSQL by the compatibility tests.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use conclave_value::copy::{CopyDecoder, CopyEncoder, CopyFormat, CopyOptions};
use conclave_value::{
    Context, Interval, Numeric, Shape, TimeZone, Type, UserType, Value, key, row,
};
use proptest::prelude::*;
use proptest::sample::select;

fn any_type() -> impl Strategy<Value = Type> {
    let plain = Type::BUILT_IN.iter().copied().filter(|it| it.is_indexable() && !it.is_pseudo());
    select(plain.filter(|base| !matches!(base, Type::Name | Type::Letter)).collect::<Vec<_>>())
}

/// Of every length, and often at the edge of one.
fn integers(bits: u32) -> impl Strategy<Value = i64> {
    let edges = (0..bits, -1..=1i64, any::<bool>()).prop_map(move |(shift, step, negative)| {
        let edge = (if negative { -1i64 } else { 1 } << shift).wrapping_add(step);
        edge << (64 - bits) >> (64 - bits)
    });
    prop_oneof![
        edges,
        -300..300i64,
        (any::<i64>(), 64 - bits..64).prop_map(|(integer, shift)| integer >> shift)
    ]
}

fn numerics() -> impl Strategy<Value = Numeric> {
    prop_oneof![
        "-?[019]{1,3}(\\.[019]{0,3})?",
        "-?[0-9]{1,45}(\\.[0-9]{0,25})?(e-?[0-9]{1,3})?",
        "NaN|-?Infinity"
    ]
    .prop_map(|text| Numeric::parse(&text).unwrap())
}

fn documents() -> impl Strategy<Value = String> {
    r#"null|true|false|-?[0-2](\.[05])?|"[ab]{0,2}""#.prop_recursive(3, 8, 3, |inner| {
        let members = prop::collection::vec(
            ("[ab]{0,2}", inner.clone()).prop_map(|(name, it)| format!("{name:?}: {it}")),
            0..3,
        );
        prop_oneof![
            prop::collection::vec(inner, 0..3).prop_map(|it| format!("[{}]", it.join(","))),
            members.prop_map(|it| format!("{{{}}}", it.join(",")))
        ]
    })
}

fn values(base: Type) -> BoxedStrategy<Value> {
    let texts = || prop_oneof!["[ a\u{1}\\\\.N\",\t\n\r\u{10FFFF}]{0,5}", "\\PC{0,80}"];
    let timestamps = || prop_oneof![integers(58), Just(i64::MIN), Just(i64::MAX)];
    let present = match base {
        Type::Bool => any::<bool>().prop_map(Value::Bool).boxed(),
        Type::Int2 | Type::Int4 | Type::Int8 => {
            integers(8 * base.size() as u32).prop_map(Value::Int).boxed()
        }
        Type::Numeric => numerics().prop_map(Value::Numeric).boxed(),
        Type::Float8 => prop_oneof![any::<f64>(), select(vec![0.0, -0.0, f64::NAN, f64::INFINITY])]
            .prop_map(Value::Float)
            .boxed(),
        Type::Float4 => any::<f32>().prop_map(Value::Real).boxed(),
        Type::Time => (0..=86_400_000_000i64).prop_map(Value::Time).boxed(),
        Type::Oid => any::<u32>().prop_map(|oid| Value::Int(oid.into())).boxed(),
        Type::Xid8 => any::<u64>()
            .prop_map(|it| Value::from_binary(Type::Xid8, &it.to_be_bytes()).unwrap())
            .boxed(),
        Type::Char => texts().prop_map(|text| Value::Char(text.into())).boxed(),
        Type::Bit | Type::VarBit => "[01]{0,70}".prop_map(Value::text).boxed(),
        Type::Bytea => prop::collection::vec(select(vec![0, 1, 0xFE, 0xFF]), 0..5)
            .prop_map(|bytes| Value::Bytes(bytes.into()))
            .boxed(),
        Type::Inet => (any::<std::net::IpAddr>(), 0..=32)
            .prop_map(|(host, prefix)| {
                Value::from_text(Type::Inet, &format!("{host}/{prefix}"), &Context::default())
                    .unwrap()
            })
            .boxed(),
        Type::Jsonb => documents()
            .prop_map(|it| Value::from_text(Type::Jsonb, &it, &Context::default()).unwrap())
            .boxed(),
        Type::Uuid => any::<[u8; 16]>().prop_map(Value::Uuid).boxed(),
        Type::Date => integers(22).prop_map(|days| Value::Date(days as i32)).boxed(),
        Type::Timestamp => timestamps().prop_map(Value::Timestamp).boxed(),
        Type::TimestampTz => timestamps().prop_map(Value::TimestampTz).boxed(),
        Type::Interval => (integers(32), integers(32), integers(60))
            .prop_map(|(months, days, microseconds)| {
                Value::Interval(Interval { months: months as i32, days: days as i32, microseconds })
            })
            .boxed(),
        _ => texts().prop_map(Value::text).boxed(),
    };
    prop_oneof![1 => Just(Value::Null), 15 => present].boxed()
}

fn typed(count: usize) -> impl Strategy<Value = (Type, Vec<Value>)> {
    any_type().prop_flat_map(move |base| (Just(base), prop::collection::vec(values(base), count)))
}

fn encoded(encode: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(&mut bytes);
    bytes
}

fn contexts() -> impl Strategy<Value = Context> {
    select(vec!["UTC", "America/New_York", "Asia/Kolkata", "-3.5"])
        .prop_map(|name| Context { zone: TimeZone::parse(name).unwrap(), ..Context::default() })
}

fn formats() -> impl Strategy<Value = CopyOptions> {
    (
        select(vec![CopyFormat::Text, CopyFormat::Csv, CopyFormat::Binary]),
        select(vec![b'"', b'\\']),
        any::<bool>(),
    )
        .prop_map(|(format, escape, header)| CopyOptions {
            escape,
            header,
            ..CopyOptions::default_for(format)
        })
}

fn copy_in(
    options: CopyOptions,
    base: Type,
    data: &[u8],
    piece: usize,
) -> conclave_value::Result<Vec<Value>> {
    let mut decoder =
        CopyDecoder::new(options, "t", vec![("a".into(), base.into()); 2], &Context::default())?;
    let (mut all, mut row) = (Vec::new(), Vec::new());
    for piece in data.chunks(piece).map(Some).chain([None]) {
        match piece {
            Some(piece) => decoder.push(piece)?,
            None => decoder.finish(),
        }
        while decoder.next_row(&mut row, &Context::default())? {
            all.append(&mut row);
        }
    }
    Ok(all)
}

#[test]
fn lines_that_end_in_carriage_returns_do_not_pass_for_a_header() {
    for format in [CopyFormat::Csv, CopyFormat::Text] {
        let options =
            CopyOptions { header: true, delimiter: b',', ..CopyOptions::default_for(format) };
        let read = |data: &[u8]| copy_in(options.clone(), Type::Int4, data, 5).map(|all| all.len());
        assert_eq!(read(b"a,b\r\n1,10\r\n"), Ok(2));
        assert_eq!(read(b"a,b\r1,10\r2,20\r"), Ok(4));
    }
}

#[test]
fn golden_bytes_of_infinities_arrays_and_documents() {
    let read = |base, text| Value::from_text(base, text, &Context::default()).unwrap();
    let rows =
        ["inf", "-inf"].map(|it| encoded(|bytes| row::encode(&read(Type::Numeric, it), bytes)));
    assert_eq!(rows, [[0xE0], [0xE1]]);
    let samples = [
        (Type::Numeric, "inf"),
        (Type::Numeric, "-inf"),
        (Type::Numeric.array().unwrap(), "{-1,2}"),
        (Type::Jsonb, r#"{"a": [-1, null, true]}"#),
    ];
    let keys = samples.map(|(base, text)| {
        let bytes = encoded(|bytes| key::encode(&read(base, text), bytes));
        assert_eq!(key::decode(base, &mut &bytes[..]), Ok(read(base, text)));
        format!("{bytes:02x?}").replace(['[', ']', ',', ' '], "")
    });
    assert_eq!(keys, ["81fe", "7e", "027ff5f4ff02810a1500010a", "070a6301060c047ff5f4ff02fe050a"]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases.max(10_000), ..ProptestConfig::default() })]

    #[test]
    fn keys_sort_and_hash_as_their_values_do((_, values) in typed(4)) {
        let (a, b) = values.split_at(2);
        let ascending = |pair: &[Value]| encoded(|bytes| pair.iter().for_each(|value| key::encode(value, bytes)));
        let descending = |pair: &[Value]| encoded(|bytes| pair.iter().for_each(|value| key::encode_descending(value, bytes)));
        prop_assert_eq!(ascending(a).cmp(&ascending(b)), a.cmp(b));
        prop_assert_eq!(descending(a).cmp(&descending(b)), b.cmp(a));
        prop_assert!((1..0xFF).contains(&ascending(a)[0]));
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        prop_assert!(a[0] != b[0] || hasher.hash_one(&a[0]) == hasher.hash_one(&b[0]));
    }

    #[test]
    fn keys_and_rows_give_their_values_back((base, values) in typed(3)) {
        let bytes = encoded(|bytes| values.iter().for_each(|value| {
            key::encode(value, bytes);
            key::encode_descending(value, bytes);
            row::encode(value, bytes);
            row::encode(value, bytes);
        }));
        let mut input = &bytes[..];
        for value in &values {
            for decoded in [key::decode(base, &mut input)?, key::decode_descending(base, &mut input)?] {
                prop_assert!(decoded == *value && (decoded.is_identical(value) || !base.key_is_lossless()));
            }
            row::skip(&mut input)?;
            prop_assert!(row::decode(&mut input)?.is_identical(value));
        }
        prop_assert!(input.is_empty());
    }

    #[test]
    fn text_and_binary_give_their_values_back((base, values) in typed(1), context in contexts()) {
        let value = &values[0];
        if !value.is_null() {
            prop_assert!(Value::from_text(base, &value.to_text(&context), &context)?.is_identical(value));
            prop_assert!(Value::from_binary(base, &encoded(|bytes| value.write_binary(base, bytes)))?.is_identical(value));
        }
    }

    #[test]
    fn copy_gives_its_rows_back_however_it_is_cut((base, values) in typed(6), options in formats(), piece in 1..40usize) {
        let encoder = CopyEncoder::new(options.clone(), vec![("a".into(), base); 2])?; let data = encoded(|bytes| {
            encoder.write_header(bytes);
            values.chunks(2).for_each(|row| encoder.write_row(row, &Context::default(), bytes));
            encoder.write_trailer(bytes);
        });
        prop_assert_eq!(copy_in(options, base, &data, piece)?, values);
    }

    #[test]
    fn subtraction_undoes_addition(a in numerics(), b in numerics()) {
        prop_assert!(!b.is_finite() || a.add(&b)?.subtract(&b)? == a);
    }

    #[test]
    fn fuzz_no_damage_makes_a_decoder_panic(
        (base, values) in typed(1),
        target in any_type(),
        damage in prop::collection::vec((any::<prop::sample::Index>(), prop_oneof![any::<u8>(), select(b"0159-+:.e PT/\\\"".to_vec())], 0..3usize), 0..4),
        options in formats(),
        context in contexts(),
    ) {
        let value = &values[0];
        let forms = [
            encoded(|bytes| key::encode(value, bytes)),
            encoded(|bytes| row::encode(value, bytes)),
            encoded(|bytes| value.write_text(&context, bytes)),
            encoded(|bytes| value.write_binary(base, bytes)),
        ];
        for mut bytes in forms {
            for (place, byte, removed) in &damage {
                let start = place.index(bytes.len() + 1);
                bytes.splice(start..bytes.len().min(start + removed), [*byte]);
            }
            for base in [base, target] {
                _ = (key::decode(base, &mut &bytes[..]), row::decode(&mut &bytes[..]), copy_in(options.clone(), base, &bytes, 7));
                let read = [Value::from_binary(base, &bytes), Value::from_text(base, &String::from_utf8_lossy(&bytes), &context)];
                read.iter().flatten().for_each(|value| _ = value.to_text(&context));
            }
        }
    }
}

/// The types with parts, each with some texts.
fn nested() -> Vec<(Type, &'static str)> {
    let fields =
        vec![("a".into(), Type::Int4.into()), ("b".into(), Type::Array(&Type::Text).into())];
    let pair = UserType::new(20_000, "pair", Shape::Row(fields)).intern();
    vec![
        (Type::Array(&Type::Text), r#"{ a\,b , "c\"d",NULL}"#),
        (Type::Int2Vector, "1 2"),
        (Type::Inet.array().unwrap(), "{10.1.2.3/8,::ffff:1.2.3.4,2001:db8::1/64}"),
        (pair, r#"(1,"{""a b"",c}")"#),
        (pair.array().unwrap(), r#"{"(1,)",NULL}"#),
        (Type::Jsonb, r#"{"a": [1.50, "\u00e9", null], "b": {"c": true}}"#),
        (Type::Json, r#"[1e3, {"a": "\n"}]"#),
    ]
}

proptest! {
    /// What a client may send, it gets back as it was.
    #[test]
    fn fuzz_text_in_each_encoding(
        name in select(&["utf8", "latin1", "latin2", "latin9", "win1250", "win1252"][..]),
        bytes in prop::collection::vec(any::<u8>(), 0..8),
    ) {
        let encoding = conclave_value::Encoding::named(name)?;
        if let Ok(text) = encoding.decode(&bytes) {
            let mut sent = text.as_bytes().to_vec();
            encoding.convert_from(0, &mut sent)?;
            prop_assert_eq!(&sent, &bytes);
        }
    }

    #[test]
    fn fuzz_log_positions(text in "[-+ 09aFgé]{0,9}/?[-+ 09aF/]{0,9}|[09aF]{1,9}/[09aF]{1,9}") {
        if let Ok(position) = conclave_value::Lsn::parse(&text) {
            prop_assert_eq!(conclave_value::Lsn::parse(&position.to_string())?.0, position.0);
        }
    }

    /// Whatever is accepted must come back the same from every form in which it is kept or sent.
    #[test]
    fn fuzz_values_with_parts(
        (base, text) in select(nested()),
        damage in prop::collection::vec((any::<prop::sample::Index>(), prop_oneof![any::<u8>(), select(b"\0\x01\x02 ,\"\\{}[]()".to_vec())]), 0..3),
    ) {
        let context = Context::default();
        let sound = Value::from_text(base, text, &context).unwrap();
        let damaged = |mut bytes: Vec<u8>| {
            damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
            bytes
        };
        _ = row::decode(&mut &damaged(encoded(|bytes| row::encode(&sound, bytes)))[..]).map(|it| it.to_text(&context));
        let from_binary = Value::from_binary(base, &damaged(encoded(|bytes| sound.write_binary(base, bytes))));
        let from_text = conclave_value::client_text(&damaged(text.into())).and_then(|text| Value::from_text(base, text, &context));
        for value in [from_binary, from_text].into_iter().flatten() {
            let stored = row::decode(&mut &encoded(|bytes| row::encode(&value, bytes))[..]).unwrap();
            let sent = Value::from_binary(base, &encoded(|bytes| value.write_binary(base, bytes))).unwrap();
            prop_assert!(stored.is_identical(&value) && sent.is_identical(&value));
            let keys = [&value, &sound].map(|it| encoded(|bytes| key::encode(it, bytes)));
            prop_assert_eq!(keys[0].cmp(&keys[1]), value.cmp(&sound));
        }
    }
}
