//! From responses to bytes.

use bytes::BufMut;
use conclave_session::{Field, Format, Formats, Response, Severity, TransactionStatus};
use conclave_value::{Encoding, SqlError};

/// Writes a tag, a length, and what `body` adds.
#[inline]
pub(crate) fn message(tag: u8, output: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    let start = output.len() + 1;
    output.extend_from_slice(&[tag, 0, 0, 0, 0]);
    body(output);
    let length = u32::try_from(output.len() - start).expect("no message is that long");
    output[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

/// An error may quote a client's bytes, and a zero among them would end the string early.
pub(crate) fn string(text: &str, output: &mut Vec<u8>) {
    output.extend(text.bytes().filter(|&byte| byte != 0));
    output.push(0);
}

/// It is too late to fail for a character that the client's encoding lacks.
fn encoded(text: &str, encoding: Encoding, output: &mut Vec<u8>) {
    let start = output.len();
    string(text, output);
    _ = encoding.convert_from(start, output);
}

pub(crate) fn response(response: &Response<'_>, encoding: Encoding, output: &mut Vec<u8>) {
    match response {
        Response::Row(body) => message(b'D', output, |output| output.extend_from_slice(body)),
        Response::Complete(tag) => message(b'C', output, |output| string(tag, output)),
        Response::ParseComplete => message(b'1', output, |_| {}),
        Response::BindComplete => message(b'2', output, |_| {}),
        Response::CloseComplete => message(b'3', output, |_| {}),
        Response::NoData => message(b'n', output, |_| {}),
        Response::PortalSuspended => message(b's', output, |_| {}),
        Response::EmptyQuery => message(b'I', output, |_| {}),
        Response::RowDescription(fields, formats) => {
            message(b'T', output, |output| describe(fields, formats, encoding, output))
        }
        Response::DescriptionWithoutSources(columns, formats) => {
            let fields = Vec::from_iter(columns.iter().map(|it| Field::new(&it.0, it.1)));
            message(b'T', output, |output| describe(&fields, formats, encoding, output))
        }
        Response::ParameterDescription(types) => message(b't', output, |output| {
            output.put_u16(types.len() as u16);
            types.iter().for_each(|base| output.put_u32(base.oid()));
        }),
        Response::CopyIn { format, columns } => begin_copy(b'G', *format, *columns, output),
        Response::CopyOut { format, columns } => begin_copy(b'H', *format, *columns, output),
        Response::CopyData(data) => message(b'd', output, |output| output.extend_from_slice(data)),
        Response::CopyDone => message(b'c', output, |_| {}),
        Response::Error(error) => report(b'E', "ERROR", error, encoding, output),
        Response::Notice(severity, notice) => {
            let level = match severity {
                Severity::Debug => "DEBUG",
                Severity::Log => "LOG",
                Severity::Info => "INFO",
                Severity::Notice => "NOTICE",
                Severity::Warning => "WARNING",
            };
            report(b'N', level, notice, encoding, output)
        }
        Response::Notification { pid, channel, payload } => message(b'A', output, |output| {
            output.put_u32(*pid);
            encoded(channel, encoding, output);
            encoded(payload, encoding, output);
        }),
        Response::ParameterStatus { name, value } => message(b'S', output, |output| {
            string(name, output);
            encoded(value, encoding, output);
        }),
    }
}

pub(crate) fn ready(status: TransactionStatus, output: &mut Vec<u8>) {
    let letter = match status {
        TransactionStatus::Idle => b'I',
        TransactionStatus::Open => b'T',
        TransactionStatus::Failed => b'E',
    };
    message(b'Z', output, |output| output.push(letter));
}

pub(crate) fn fatal(error: &SqlError, output: &mut Vec<u8>) {
    report(b'E', "FATAL", error, Encoding::Utf8, output);
}

fn format_code(format: Format) -> u8 {
    (format == Format::Binary).into()
}

fn describe(fields: &[Field], formats: &Formats, encoding: Encoding, output: &mut Vec<u8>) {
    output.put_u16(fields.len() as u16);
    for (index, field) in fields.iter().enumerate() {
        encoded(&field.name, encoding, output);
        output.put_u32(field.source.relation);
        output.put_i16(field.source.number);
        output.put_u32(field.declared.base.oid());
        output.put_i16(field.declared.base.size());
        output.put_i32(field.declared.wire_modifier());
        output.put_u16(format_code(formats.of(index)).into());
    }
}

fn begin_copy(tag: u8, format: Format, columns: u16, output: &mut Vec<u8>) {
    message(tag, output, |output| {
        output.push(format_code(format));
        output.put_u16(columns);
        (0..columns).for_each(|_| output.put_u16(format_code(format).into()));
    });
}

fn report(tag: u8, severity: &str, error: &SqlError, encoding: Encoding, output: &mut Vec<u8>) {
    let position = error.position.map(|position| position.to_string());
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(error.state.as_str())),
        (b'M', Some(error.message.as_str())),
        (b'D', error.detail.as_deref()),
        (b'H', error.hint.as_deref()),
        (b'P', position.as_deref()),
        (b'W', error.context.as_deref()),
        (b's', error.table.as_ref().map(|_| "public")),
        (b't', error.table.as_deref()),
        (b'c', error.column.as_deref()),
        (b'n', error.constraint.as_deref()),
        // Drivers know that error by the name of the routine that raises it in PostgreSQL.
        (b'R', (error.message == conclave_session::STALE_PLAN).then_some("RevalidateCachedQuery")),
    ];
    message(tag, output, |output| {
        for (code, text) in fields {
            if let Some(text) = text {
                output.push(code);
                encoded(text, encoding, output);
            }
        }
        output.push(0);
    });
}
