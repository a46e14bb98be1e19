//! The bytes of stored rows and keys. See docs/formats.md before changing any.

use conclave_value::{Context, Type, Value, key, row};

/// A type, a value of it, and that value in a row and in a key.
#[rustfmt::skip]
const GOLDEN: &[(Type, &str, &str, &str)] = &[
    (Type::Bool, "t", "ca", "0a"),
    (Type::Bool, "f", "c9", "09"),
    (Type::Int2, "5", "05", "0e"),
    (Type::Int4, "-300", "c1d4fe", "07fed4"),
    (Type::Int8, "9223372036854775807", "c7ffffffffffffff7f", "fd7fffffffffffffff"),
    (Type::Numeric, "-12.50", "d302c11efb", "7ff4f2ccff"),
    (Type::Numeric, "1234567890123456789012345.6", "d4010bc0badc6aaa7e22984c360a", "81220d23394f5b0d23394f5b0d233900"),
    (Type::Float4, "1.25", "d7c30000a03f", "80bff4000000000000"),
    (Type::Float8, "-1.5e300", "d2c7355800662deb41fe", "8001be14d299ffa7ca"),
    (Type::Text, "Zürich", "875ac3bc72696368", "5cc5be746b656a01"),
    (Type::Char, "ab", "cd026162", "636401"),
    (Type::Bytea, "\\x00ff", "ce0200ff", "8000ffff0001"),
    (Type::Uuid, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "d6a0eebc999c0b4ef8bb6d6bb9bd380a11", "80a0eebc999c0b4ef8bb6d6bb9bd380a11"),
    (Type::Date, "2024-02-29", "cfc17922", "f72279"),
    (Type::Time, "23:59:59.99", "d8c4f038d71d14", "fa141dd738f0"),
    (Type::Timestamp, "1999-12-31 23:59:59.999", "d0c118fc", "07fc18"),
    (Type::TimestampTz, "infinity", "d1c7ffffffffffffff7f", "fd7fffffffffffffff"),
    (Type::Interval, "1 year -3 days 04:05:06", "d50cc0fdc480c08b6c03", "f70165fa036c8bc080"),
    (Type::Inet, "192.168.0.1/24", "de00c0a8000000000000000000000000000018c0a80001000000000000000000000000", "8000c0a8000000000000000000000000000018c0a80001000000000000000000000000"),
    (Type::Xid8, "7", "dbc707000000000000800137", "018000000000000007"),
    (Type::Bit, "101", "83313031", "33323301"),
    (Type::Json, "[1, 2]", "d9065b312c20325d", "5d332e22345f01"),
    (Type::Jsonb, "{\"a\": 1}", "da087b2261223a20317d", "070a630104810a0b00"),
    (Type::Array(&Type::Int4), "{1,NULL}", "dc01000201c8", "020a02fe010a"),
];

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn stored(value: &Value) -> [String; 2] {
    let (mut in_row, mut in_key) = (Vec::new(), Vec::new());
    row::encode(value, &mut in_row);
    key::encode(value, &mut in_key);
    assert_eq!(&row::decode(&mut &in_row[..]).unwrap(), value);
    [hex(&in_row), hex(&in_key)]
}

#[test]
fn golden_bytes_of_rows_and_keys() {
    for &(base, text, in_row, in_key) in GOLDEN {
        let value = Value::from_text(base, text, &Context::default()).unwrap();
        assert_eq!(stored(&value), [in_row, in_key], "{text}");
    }
    assert_eq!(stored(&Value::Null), ["c8", "fe"]);
    assert_eq!(stored(&Value::labeled(1 << 32, "low")), ["dbc40000000001036c6f77", "fa0100000000"]);
    assert_eq!(
        stored(&Value::record(["a".into()].into(), vec![Value::Int(1)]).unwrap()),
        ["dd01816101", "020a01"]
    );
}
