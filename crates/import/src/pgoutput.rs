//! The messages of a stream of logical replication, in version 1 of `pgoutput`'s protocol.

use anyhow::{Context, Result, bail};
use bytes::Buf;

use crate::state::Lsn;

pub enum Value {
    Null,
    /// A long value that an update has left as it was.
    Unchanged,
    Text(String),
}

pub type Tuple = Vec<Value>;

pub enum Event {
    /// With the position at which it commits.
    Begin(Lsn),
    /// With the position after it.
    Commit(Lsn),
    /// Every transaction that committed before this has been sent.
    Keepalive(Lsn),
    /// With each column's name, type and modifier.
    Relation(u32, Vec<(String, (u32, i32))>),
    /// An insert has no old row, and a delete no new one. The old one has at least its key.
    Insert(u32, Tuple),
    Update(u32, Option<Tuple>, Tuple),
    Delete(u32, Tuple),
    Truncate(Vec<u32>),
    Other,
}

pub fn parse(mut data: &[u8]) -> Result<Event> {
    let data = &mut data;
    if data.try_get_u8()? == b'k' {
        return Ok(Event::Keepalive(Lsn(data.try_get_u64()?)));
    }
    take(data, 24)?;
    Ok(match data.try_get_u8()? {
        b'B' => Event::Begin(Lsn(data.try_get_u64()?)),
        b'C' => {
            take(data, 9)?;
            Event::Commit(Lsn(data.try_get_u64()?))
        }
        b'R' => {
            let (oid, ..) = (data.try_get_u32()?, name(data)?, name(data)?, take(data, 1)?);
            let count = data.try_get_u16()?;
            let column = |_| {
                take(data, 1)?;
                Ok((name(data)?, (data.try_get_u32()?, data.try_get_i32()?)))
            };
            Event::Relation(oid, (0..count).map(column).collect::<Result<_>>()?)
        }
        b'I' => Event::Insert(data.try_get_u32()?, tuple(data)?),
        b'U' => {
            let (oid, has_old) = (data.try_get_u32()?, !data.starts_with(b"N"));
            Event::Update(oid, has_old.then(|| tuple(data)).transpose()?, tuple(data)?)
        }
        b'D' => Event::Delete(data.try_get_u32()?, tuple(data)?),
        b'T' => {
            let (count, _options) = (data.try_get_u32()?, data.try_get_u8()?);
            Event::Truncate((0..count).map(|_| data.try_get_u32()).collect::<Result<_, _>>()?)
        }
        b'O' | b'Y' => Event::Other,
        kind => bail!("the source has sent a message of the unknown kind {kind}"),
    })
}

/// Says how far the stream has been read, which a source that is stopping waits to hear, and asks
/// how far it has sent. Nothing is ever reported as flushed: only then does PostgreSQL leave a
/// stream out of its synchronous standbys, whatever `synchronous_standby_names` is or becomes.
pub fn status(read: Lsn) -> Vec<u8> {
    [b"r".as_slice(), &read.0.to_be_bytes(), &[0; 24], &[1]].concat()
}

fn take<'a>(data: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    data.split_off(..length).context("the source has sent a message that is cut short")
}

fn name(data: &mut &[u8]) -> Result<String> {
    let length = data.iter().take_while(|&&byte| byte != 0).count();
    Ok(str::from_utf8(&take(data, length + 1)?[..length])?.into())
}

fn tuple(data: &mut &[u8]) -> Result<Tuple> {
    let (_kind, count) = (data.try_get_u8()?, data.try_get_u16()?);
    let value = |_| match data.try_get_u8()? {
        b'n' => Ok(Value::Null),
        b'u' => Ok(Value::Unchanged),
        b't' => {
            let length = data.try_get_u32()? as usize;
            Ok(Value::Text(str::from_utf8(take(data, length)?)?.into()))
        }
        kind => bail!("the source has sent a value of the unknown kind {kind}"),
    };
    (0..count).map(value).collect()
}
