//! Recognising whole calls in what has been received, without taking them out of the buffer.

use conclave_session::{CallForm, CallPart, PortalCall};

use crate::decode::Body;
use crate::socket::HEADER_BYTES;

/// Of the unnamed portal.
const DESCRIBE: &[u8] = b"D\0\0\0\x06P\0";
/// All rows of the unnamed portal.
const EXECUTE: &[u8] = b"E\0\0\0\x09\0\0\0\0\0";
const SYNC: &[u8] = b"S\0\0\0\x04";
/// A longer message is no part of a call.
const MESSAGE_BYTES_MAX: usize = 64 << 10;

/// The parts of the calls that `input` begins with.
pub(crate) fn calls_in(mut input: &[u8]) -> impl Iterator<Item = CallPart<'_>> {
    std::iter::from_fn(move || {
        let before = input.len();
        let form = match take_message(&mut input, b'Q') {
            Some(body) => CallForm::Query(body.read_all(Body::string)?),
            None => CallForm::Portal(take_portal_call(&mut input)?),
        };
        let is_last = matches!(form, CallForm::Query(_))
            || input.strip_prefix(SYNC).map(|rest| input = rest).is_some();
        Some(CallPart { bytes: before - input.len(), form, is_last })
    })
}

#[inline]
fn take_message<'a>(input: &mut &'a [u8], tag: u8) -> Option<Body<&'a [u8]>> {
    let [_, length @ ..] = *input.first_chunk::<HEADER_BYTES>().filter(|it| it[0] == tag)?;
    let size =
        Some(1 + u32::from_be_bytes(length) as usize).filter(|&it| it <= MESSAGE_BYTES_MAX)?;
    let body = input.get(HEADER_BYTES..size)?;
    *input = &input[size..];
    Some(Body(body))
}

#[inline]
fn take_portal_call<'a>(input: &mut &'a [u8]) -> Option<PortalCall<'a>> {
    let parse = match take_message(input, b'P') {
        Some(body) => match body.read_all(Body::parse)? {
            ([], text, types) => Some((text, types)),
            _ => return None,
        },
        None => None,
    };
    let (portal, statement, parameter_formats, parameters, result_formats) =
        take_message(input, b'B')?.read_all(Body::bind)?;
    let after_describe = input.strip_prefix(DESCRIBE);
    *input = after_describe.unwrap_or(input).strip_prefix(EXECUTE)?;
    let is_described = after_describe.is_some();
    (portal.is_empty() && (parse.is_none() || statement.is_empty())).then_some(PortalCall {
        parse,
        statement,
        parameter_formats,
        parameters,
        result_formats,
        is_described,
    })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use conclave_session::Request;
    use proptest::prelude::*;

    use super::*;
    use crate::decode::{Next, add_to_batch};

    proptest! {
        /// One byte of a sound call is changed, and its end is cut off.
        #[test]
        fn fuzz_a_call_is_one_whole_batch_of_valid_messages(at in 0..70_usize, byte: u8, length in 50..90_usize) {
            let (parse, bind) = (b"P\0\0\0\x0d\0x\0\0\x01\0\0\0\x14", b"B\0\0\0\x13\0\0\0\x01\0\0\0\x01\0\0\0\x017\0\0");
            let mut input = [parse, &bind[..], DESCRIBE, EXECUTE, SYNC].concat();
            let is_sound = at >= input.len() && length >= input.len();
            input.get_mut(at).into_iter().for_each(|it| *it = byte);
            input.truncate(length);
            let call = calls_in(&input).next().filter(|it| it.is_last);
            prop_assert!(call.is_some() || !is_sound);
            if let Some(call) = call {
                let (mut rest, mut batch) = (&input[..call.bytes], Vec::new());
                while let Some(&tag) = rest.first() {
                    let body = Bytes::copy_from_slice(take_message(&mut rest, tag).unwrap().0);
                    let next = add_to_batch(tag, body, &mut batch).unwrap();
                    prop_assert_eq!(next, if rest.is_empty() { Next::Run } else { Next::ReadMore });
                }
                prop_assert!(!batch.iter().any(|it| matches!(it, Request::Invalid(_))));
            }
        }
    }
}
