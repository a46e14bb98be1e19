//! The messages of `pgoutput`, each within `XLogData` and `CopyData`.

use std::ops::Range;

use bytes::BufMut;
use conclave_plan::catalog::{Oid, schema_name};
use conclave_plan::replication::{Action, Attribute, FeedOptions, Relation};
use conclave_syntax::ast::unqualified;
use conclave_value::{Context, Encoding, Lsn, Result, Value, row};

pub(crate) struct Output {
    pub bytes: Vec<u8>,
    /// The sender's clock.
    pub now: i64,
    is_binary: bool,
    context: Context,
    /// A spare.
    value: Value,
}

fn put_string(text: &str, encoding: Encoding, bytes: &mut Vec<u8>) -> Result<()> {
    bytes.extend_from_slice(text.as_bytes());
    encoding.convert_from(bytes.len() - text.len(), bytes).map(|()| bytes.push(0))
}

/// Sets the length that stands at `place` to that of the bytes after it, and `more`.
#[inline]
fn set_length(bytes: &mut [u8], place: usize, more: usize) {
    let length = (bytes.len() - place - 4 + more) as u32;
    bytes[place..place + 4].copy_from_slice(&length.to_be_bytes());
}

/// A transaction commits at the last of its positions.
pub(crate) fn commit_position(positions: &Range<Lsn>) -> Lsn {
    Lsn(positions.end.0.saturating_sub(1))
}

impl Output {
    pub fn new(options: &FeedOptions) -> Self {
        Self {
            bytes: Vec::new(),
            now: 0,
            is_binary: options.is_binary,
            context: options.context.clone(),
            value: Value::Null,
        }
    }

    #[inline]
    fn message<T>(&mut self, tag: u8, position: Lsn, body: impl FnOnce(&mut Self) -> T) -> T {
        let (mut head, start) = ([0; 31], self.bytes.len());
        (head[0], head[5], head[30]) = (b'd', b'w', tag);
        head[6..30].copy_from_slice(
            [position.0, position.0, self.now.cast_unsigned()].map(u64::to_be_bytes).as_flattened(),
        );
        self.bytes.extend_from_slice(&head);
        let outcome = body(self);
        set_length(&mut self.bytes, start + 1, 4);
        outcome
    }

    pub fn begin(&mut self, positions: &Range<Lsn>, time: i64) {
        self.message(b'B', Lsn(positions.start.0 + 1), |Self { bytes, .. }| {
            bytes.put_u64(commit_position(positions).0);
            bytes.put_i64(time);
            // Each takes at least 64 positions, and PostgreSQL's ids begin at 3.
            bytes.put_u32(((positions.end.0 / 64) as u32).max(3));
        });
    }

    pub fn commit(&mut self, positions: &Range<Lsn>, time: i64) {
        self.message(b'C', positions.end, |Self { bytes, .. }| {
            bytes.put_u8(0);
            bytes.put_u64(commit_position(positions).0);
            bytes.put_u64(positions.end.0);
            bytes.put_i64(time);
        });
    }

    /// With the types of its columns that are not built in. For a domain, that is the type beneath it.
    pub fn relation(&mut self, relation: &Relation) -> Result<()> {
        let encoding = self.context.encoding;
        for declared in relation.attributes.iter().map(|it| it.declared) {
            let (base, name) = (declared.base, declared.base.internal_name());
            if base.user().is_some() || declared.domain().is_some() {
                self.message(b'Y', Lsn(0), |Self { bytes, .. }| {
                    bytes.put_u32(declared.oid());
                    put_string(base.user().map_or("", |_| schema_name(name)), encoding, bytes)?;
                    bytes.extend(base.element().map(|_| b'_'));
                    put_string(unqualified(name), encoding, bytes)
                })?;
            }
        }
        self.message(b'R', Lsn(0), |Self { bytes, .. }| {
            bytes.put_u32(relation.oid);
            put_string(schema_name(&relation.name), encoding, bytes)?;
            put_string(unqualified(&relation.name), encoding, bytes)?;
            bytes.put_u8(if relation.has_full_identity { b'f' } else { b'd' });
            bytes.put_u16(relation.attributes.len() as u16);
            for Attribute { name, declared, is_in_identity } in &relation.attributes {
                bytes.put_u8((*is_in_identity).into());
                put_string(name, encoding, bytes)?;
                bytes.put_u32(declared.oid());
                bytes.put_i32(declared.wire_modifier());
            }
            Ok(())
        })
    }

    pub fn row(
        &mut self,
        position: Lsn,
        relation: &Relation,
        action: Action,
        [old, new]: [&[u8]; 2],
    ) -> Result<()> {
        let tag = match action {
            Action::Insert => b'I',
            Action::Update => b'U',
            Action::Delete | Action::Truncate => b'D',
        };
        self.message(tag, position, |output| {
            output.bytes.put_u32(relation.oid);
            if action != Action::Insert && (relation.has_full_identity || !old.is_empty()) {
                output.tuple(
                    if relation.has_full_identity { b'O' } else { b'K' },
                    relation,
                    old,
                )?;
            }
            if tag == b'D' { Ok(()) } else { output.tuple(b'N', relation, new) }
        })
    }

    fn tuple(&mut self, kind: u8, relation: &Relation, mut image: &[u8]) -> Result<()> {
        let Self { bytes, value, .. } = self;
        bytes.push(kind);
        bytes.put_u16(relation.attributes.len() as u16);
        for attribute in &relation.attributes {
            match kind == b'N' || attribute.is_in_identity {
                true => row::decode_into(&mut image, value)?,
                false => *value = Value::Null,
            }
            if value.is_null() {
                bytes.push(b'n');
                continue;
            }
            let place = bytes.len() + 1;
            bytes.extend_from_slice(&[if self.is_binary { b'b' } else { b't' }, 0, 0, 0, 0]);
            let (base, encoding) = (attribute.declared.base, self.context.encoding);
            let start = bytes.len();
            if self.is_binary {
                value.write_binary(base, bytes);
                encoding.of_binary(base)?.convert_from(start, bytes)?;
            } else {
                value.write_text(&self.context, bytes);
                encoding.convert_from(start, bytes)?;
            }
            set_length(bytes, place, 0);
        }
        Ok(())
    }

    pub fn truncate(
        &mut self,
        position: Lsn,
        tables: &[Oid],
        cascades: bool,
        restarts_identity: bool,
    ) {
        self.message(b'T', position, |Self { bytes, .. }| {
            bytes.put_u32(tables.len() as u32);
            bytes.put_u8(u8::from(cascades) | u8::from(restarts_identity) << 1);
            tables.iter().for_each(|&table| bytes.put_u32(table));
        });
    }

    /// Says that the table's rows below `from` in `column` have expired.
    pub fn horizon(
        &mut self,
        position: Lsn,
        relation: &Relation,
        (column, from): &(String, String),
    ) {
        let (schema, table) = (schema_name(&relation.name), unqualified(&relation.name));
        let content = serde_json::json!({ "schema": schema, "table": table, "column": column, "retain_from": from }).to_string();
        self.message(b'M', position, |Self { bytes, .. }| {
            // It is part of its transaction.
            bytes.put_u8(1);
            bytes.put_u64(position.0);
            bytes.extend_from_slice(b"conclave.retain_from\0");
            bytes.put_u32(content.len() as u32);
            bytes.extend_from_slice(content.as_bytes());
        });
    }
}
