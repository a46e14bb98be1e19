//! From the bodies of a client's messages to requests.

use bytes::{Buf, Bytes};
use conclave_session::{Bind, CopyInput, Format, Formats, Request, Target};
use conclave_value::{Result, SqlError, SqlState};

type List<T> = smallvec::SmallVec<[T; 8]>;

pub(crate) fn violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}

/// Bytes that a message is cut out of.
pub(crate) trait Source: Buf + AsRef<[u8]> {
    fn cut(&mut self, length: usize) -> Self;
}

impl Source for Bytes {
    fn cut(&mut self, length: usize) -> Self {
        self.split_to(length)
    }
}

impl Source for &[u8] {
    fn cut(&mut self, length: usize) -> Self {
        self.split_off(..length).expect("its length has been checked")
    }
}

/// What is left to read of a message.
pub(crate) struct Body<S = Bytes>(pub S);

impl<S: Source> Body<S> {
    pub fn take(&mut self, length: usize) -> Result<S> {
        if length <= self.0.remaining() { Ok(self.0.cut(length)) } else { Err(too_short()) }
    }

    pub fn u16(&mut self) -> Result<u16> {
        self.0.try_get_u16().map_err(|_| too_short())
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.0.try_get_u32().map_err(|_| too_short())
    }

    /// Up to the next zero byte.
    pub fn string(&mut self) -> Result<S> {
        let length = memchr::memchr(0, self.0.as_ref())
            .ok_or_else(|| violation("invalid string in message"))?;
        let string = self.0.cut(length);
        self.0.advance(1);
        Ok(string)
    }

    fn value(&mut self) -> Result<Option<S>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.take(length as usize).map(Some),
        }
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<List<T>> {
        let mut items = List::new();
        for _ in 0..self.u16()? {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// The statement's name and text, and its parameters' types.
    pub fn parse(&mut self) -> Result<(S, S, List<u32>)> {
        Ok((self.string()?, self.string()?, self.list(Self::u32)?))
    }

    /// The fields of a [`Bind`].
    #[expect(clippy::type_complexity, reason = "they are named there")]
    pub fn bind(&mut self) -> Result<(S, S, Formats, List<Option<S>>, Formats)> {
        Ok((
            self.string()?,
            self.string()?,
            self.formats()?,
            self.list(Self::value)?,
            self.formats()?,
        ))
    }

    /// Gives nothing unless the whole message is sound.
    pub fn read_all<T>(mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Option<T> {
        read(&mut self).ok().filter(|_| !self.0.has_remaining())
    }

    fn formats(&mut self) -> Result<Formats> {
        let mut formats = Formats::default();
        for _ in 0..self.u16()? {
            formats.0.push(match self.u16()? {
                0 => Format::Text,
                1 => Format::Binary,
                code => return Err(bad_format(code)),
            });
        }
        Ok(formats)
    }
}

impl Body {
    fn target(&mut self) -> Result<Target> {
        match self.0.try_get_u8().map_err(|_| too_short())? {
            b'S' => self.string().map(Target::Statement),
            b'P' => self.string().map(Target::Portal),
            other => Err(violation(format!("invalid message subtype {other}"))),
        }
    }

    /// The request, or what is wrong with it. Its length was sound, so the connection can go on.
    fn request(mut self, read: impl FnOnce(&mut Self) -> Result<Request>) -> Request {
        match read(&mut self) {
            Ok(request) if self.0.is_empty() => request,
            Ok(_) => Request::Invalid(violation("invalid message format")),
            Err(error) => Request::Invalid(error),
        }
    }
}

#[cold]
fn bad_format(code: u16) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unsupported format code: {code}"))
}

#[cold]
fn too_short() -> SqlError {
    violation("insufficient data left in message")
}

/// What to do after a message has been added to a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    ReadMore,
    Run,
    RunAndClose,
}

/// Fails only if the connection cannot go on.
pub(crate) fn add_to_batch(tag: u8, body: Bytes, batch: &mut Vec<Request>) -> Result<Next> {
    let body = Body(body);
    let request = match tag {
        b'Q' => body.request(|body| body.string().map(Request::Query)),
        b'P' => body.request(|body| {
            let (name, text, types) = body.parse()?;
            Ok(Request::Parse { name, text, parameter_types: types.into_vec() })
        }),
        b'B' => body.request(|body| {
            let (portal, statement, parameter_formats, parameters, result_formats) = body.bind()?;
            let parameters = parameters.into_vec();
            Ok(Request::Bind(Bind {
                portal,
                statement,
                parameter_formats,
                parameters,
                result_formats,
            }))
        }),
        b'D' => body.request(|body| body.target().map(Request::Describe)),
        b'E' => body.request(|body| {
            Ok(Request::Execute {
                portal: body.string()?,
                row_limit: (body.u32()? as i32).max(0) as u32,
            })
        }),
        b'C' => body.request(|body| body.target().map(Request::Close)),
        b'S' => body.request(|_| Ok(Request::Sync)),
        b'F' => Request::Invalid(SqlError::unsupported("the function call message")),
        b'H' => return Ok(Next::Run),
        b'X' => return Ok(Next::RunAndClose),
        // The rest of a copy that has already failed. One that has yet to run ends its batch before these.
        _ if is_of_copy(tag) => return Ok(Next::ReadMore),
        _ => return Err(violation(format!("invalid frontend message type {tag}"))),
    };
    let (awaits_ready, is_invalid) =
        (matches!(tag, b'Q' | b'S' | b'F'), matches!(request, Request::Invalid(_)));
    batch.push(request);
    if awaits_ready && is_invalid {
        batch.push(Request::Sync);
    }
    Ok(if awaits_ready { Next::Run } else { Next::ReadMore })
}

pub(crate) fn is_of_copy(tag: u8) -> bool {
    matches!(tag, b'd' | b'c' | b'f')
}

/// `None` for the messages that a copy passes over.
pub(crate) fn copy_input(tag: u8, body: Bytes) -> Option<CopyInput> {
    Some(match tag {
        b'd' => CopyInput::Data(body),
        b'c' => CopyInput::Done,
        b'f' => CopyInput::Failed(match Body(body).string() {
            Ok(reason) => SqlError::new(
                SqlState::QUERY_CANCELED,
                format!("COPY from stdin failed: {}", String::from_utf8_lossy(&reason)),
            ),
            Err(error) => error,
        }),
        b'H' | b'S' => return None,
        _ => CopyInput::Failed(violation(format!(
            "unexpected message type {tag:#04X} during COPY from stdin"
        ))),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    proptest! {
        /// Most bytes are tiny, so that strings end and counts fit often enough to reach every field.
        #[test]
        fn fuzz_any_message_that_awaits_an_answer_gets_one(
            tag in select(b"QPBDECSFHXdcf?".to_vec()),
            body in prop::collection::vec(prop_oneof![6 => Just(0), 2 => select(vec![1, 2, b'S', b'P', 0xFF]), 1 => any::<u8>()], 0..24),
        ) {
            let mut batch = Vec::new();
            _ = (add_to_batch(tag, body.clone().into(), &mut batch), copy_input(tag, body.into()));
            prop_assert_eq!(matches!(batch.last(), Some(Request::Query(_) | Request::Sync)), b"QSF".contains(&tag));
        }
    }
}
