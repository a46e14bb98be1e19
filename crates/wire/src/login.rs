//! From a new stream to a session: TLS, the startup message and the password.

use bytes::{BufMut, Bytes};
use conclave_runtime::{Runtime, Stream};
use conclave_session::{Client, Login, Session, TransactionStatus, User};
use conclave_transport::Permit;
use conclave_value::{SqlError, SqlState, client_text};

use crate::decode::{Body, violation};
use crate::encode;
use crate::scram::{self, Exchange, Verifier};
use crate::server::{Port, Registration, Shared, Welcome};
use crate::socket::{End, Socket};

/// Until the client is known, its messages are kept small.
const MESSAGE_BYTES_MAX: usize = 10_000;
/// The names of users and databases are cut, like all others.
const NAME_BYTES_MAX: usize = 63;

// What the first message has in place of a protocol version when it is a request of its own.
const CANCEL_REQUEST: u32 = 1234 << 16 | 5678;
const TLS_REQUEST: u32 = 1234 << 16 | 5679;
const KERBEROS_REQUEST: u32 = 1234 << 16 | 5680;
const VERSION_3_0: u32 = 3 << 16;

// The steps of authentication.
const ACCEPTED: u32 = 0;
const SASL_OFFER: u32 = 10;
const SASL_CHALLENGE: u32 = 11;
const SASL_FINAL: u32 = 12;

pub(crate) async fn log_in(
    runtime: &Runtime,
    registration: &mut Registration,
    stream: Stream,
    (peer, mut permit): (&str, Permit),
) -> Result<(Socket, Session), End> {
    let shared = registration.shared.clone();
    let mut socket = Socket::new(runtime.clone(), shared.clone(), crate::tls::Link::Plain(stream));
    let mut is_encrypted = false;
    let outcome = loop {
        let (version, body) = match first_message(&mut socket).await {
            Ok(message) => message,
            Err(end) => break Err(end),
        };
        match (version, &shared.secrets().tls) {
            (TLS_REQUEST, Some(tls)) if !is_encrypted => {
                socket.output.push(b'S');
                socket.write_out().await?;
                socket = Socket::new(
                    runtime.clone(),
                    shared.clone(),
                    tls.accept(socket.into_stream()?).await?,
                );
                is_encrypted = true;
            }
            (TLS_REQUEST | KERBEROS_REQUEST, _) => {
                socket.output.push(b'N');
                socket.write_out().await?;
            }
            (CANCEL_REQUEST, _) => break cancel(&shared, body).await.and(Err(End::Closed)),
            (_, Some(_)) if !is_encrypted => {
                let error = SqlError::new(
                    SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
                    "this server accepts only connections with TLS",
                );
                break Err(error
                    .with_hint("Connect with sslmode=require, or a stricter mode.")
                    .into());
            }
            _ => {
                break start_session(&mut socket, registration, (peer, &mut permit), version, body)
                    .await;
            }
        }
    };
    if let Err(end) = &outcome {
        socket.close(end).await;
    }
    Ok((socket, outcome?))
}

async fn first_message(socket: &mut Socket) -> Result<(u32, Body), End> {
    let mut body = Body(socket.startup_packet(MESSAGE_BYTES_MAX).await?);
    Ok((body.u32()?, body))
}

async fn cancel(shared: &Shared, mut body: Body) -> Result<(), End> {
    shared.cancel((body.u32()?, body.u32()?)).await;
    Ok(())
}

async fn start_session(
    socket: &mut Socket,
    registration: &mut Registration,
    (peer, permit): (&str, &mut Permit),
    version: u32,
    body: Body,
) -> Result<Session, End> {
    if version >> 16 != VERSION_3_0 >> 16 {
        return Err(SqlError::unsupported(format_args!(
            "version {} of the protocol",
            version >> 16
        ))
        .into());
    }
    let mut options = startup_options(body)?;
    negotiate(version, &mut options, &mut socket.output);
    let mut take = |wanted: &str| {
        options
            .extract_if(.., |(name, _)| name == wanted)
            .last()
            .map(|(_, value)| value[..value.floor_char_boundary(NAME_BYTES_MAX)].to_owned())
            .filter(|value| !value.is_empty())
    };
    let name = take("user").ok_or_else(|| {
        SqlError::new(
            SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
            "no user name specified in startup packet",
        )
    })?;
    let database = take("database").unwrap_or_else(|| name.clone());
    let replication = take("replication");

    if registration.port == Port::Hub && !registration.shared.is_hub() {
        let error = SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this instance is not the hub");
        return Err(error
            .with_hint("List this port of every instance, and then their usual ones.")
            .into());
    }
    permit.advance().map_err(|_| End::Closed)?;
    let is_administrator = name == registration.shared.administrator;
    let (verifier, login) = find_verifier(&registration.shared, &name, is_administrator).await?;
    authenticate(socket, &registration.shared, (peer, permit), &name, verifier).await?;
    assert!(login.is_some() || is_administrator, "a password has matched a decoy");
    let engine = registration.shared.standing().0.ok_or_else(not_serving)?;
    let admission = engine.admit(&database, login.as_ref().map(|login| login.oid)).await?;
    let own = engine.clone().for_role(login.as_ref().map(|login| login.oid));
    socket.replication =
        crate::replication::Replication::admit(replication, own, &admission).await?;
    let user = User { name: name.as_str().into(), is_administrator };
    let mut session = Session::admitted(user, &admission, &options)?;
    login.iter().for_each(|login| session.identify_role(login.oid));
    let (process, secret) =
        registration.admit(&socket.runtime, &name, login.as_ref(), &mut session)?;

    registration.shared.audit.logged_in(socket.runtime.now(), &name, peer, process);
    (socket.is_trusted, socket.user) = (is_administrator, Some((name, process)));
    session.report_parameters(socket);
    encode::message(b'K', &mut socket.output, |output| {
        output.put_u32(process);
        output.put_u32(secret);
    });
    socket.ready(TransactionStatus::Idle);
    Ok(session)
}

fn startup_options(mut body: Body) -> Result<Vec<(String, String)>, SqlError> {
    let mut options = Vec::new();
    loop {
        match body.string()? {
            name if !name.is_empty() => {
                options.push((client_text(&name)?.into(), client_text(&body.string()?)?.into()))
            }
            _ if body.0.is_empty() => return Ok(options),
            _ => {
                return Err(violation(
                    "invalid startup packet layout: expected terminator as last byte",
                ));
            }
        }
    }
}

/// Tells a newer client which version we speak, and that we know none of its protocol extensions.
fn negotiate(version: u32, options: &mut Vec<(String, String)>, output: &mut Vec<u8>) {
    let extensions: Vec<_> =
        options.extract_if(.., |(name, _)| name.starts_with("_pq_.")).collect();
    if version != VERSION_3_0 || !extensions.is_empty() {
        encode::message(b'v', output, |output| {
            output.put_u32(VERSION_3_0);
            output.put_u32(extensions.len() as u32);
            extensions.iter().for_each(|(name, _)| encode::string(name, output));
        });
    }
}

pub(crate) fn not_serving() -> SqlError {
    SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this instance is not serving")
        .with_hint("Try again, here or on another instance.")
}

/// Refuses even the administrator while there is no engine, so that drivers try their next host.
/// Returns also what the catalog says of a role.
async fn find_verifier(
    shared: &Shared,
    user: &str,
    is_administrator: bool,
) -> Result<(Verifier, Option<Login>), SqlError> {
    let (engine, welcome) = shared.standing();
    let engine = engine.filter(|_| welcome == Welcome::All).ok_or_else(not_serving)?;
    if is_administrator {
        return Ok((shared.secrets().verifier.clone(), None));
    }
    let login = engine.login(user).await?;
    let known = login.and_then(|login| Some((Verifier::parse(&login.verifier)?, Some(login))));
    Ok(known.unwrap_or_else(|| (Verifier::decoy(user, &shared.secrets().salt_key), None)))
}

async fn authenticate(
    socket: &mut Socket,
    shared: &Shared,
    (peer, permit): (&str, &mut Permit),
    user: &str,
    verifier: Verifier,
) -> Result<(), End> {
    let mut initial = Body(ask(socket, SASL_OFFER, &format!("{}\0\0", scram::MECHANISM)).await?);
    if initial.string()? != scram::MECHANISM {
        return Err(violation("client selected an invalid SASL authentication mechanism").into());
    }
    let length = initial.u32()? as usize;
    let exchange = Exchange::begin(
        verifier,
        client_text(&initial.take(length)?)?,
        &scram::nonce(&socket.runtime),
    );
    let exchange = exchange.ok_or_else(|| violation("malformed SCRAM message"))?;

    permit.advance().map_err(|_| End::Closed)?;
    let proof = ask(socket, SASL_CHALLENGE, &exchange.challenge).await?;
    let refusal = || {
        shared.audit.wrong_password(socket.runtime.now(), user, peer);
        SqlError::new(
            SqlState::INVALID_PASSWORD,
            format!("password authentication failed for user \"{user}\""),
        )
    };
    let verdict = exchange.finish(client_text(&proof)?);
    let signature =
        shared.guesses.reveal(&socket.runtime, peer, user, verdict).await.ok_or_else(refusal)?;
    tell(socket, SASL_FINAL, &signature);
    tell(socket, ACCEPTED, "");
    Ok(())
}

fn tell(socket: &mut Socket, step: u32, data: &str) {
    encode::message(b'R', &mut socket.output, |output| {
        output.put_u32(step);
        output.extend_from_slice(data.as_bytes());
    });
}

async fn ask(socket: &mut Socket, step: u32, data: &str) -> Result<Bytes, End> {
    tell(socket, step, data);
    socket.write_out().await?;
    let answer = socket.message(MESSAGE_BYTES_MAX).await?;
    match answer.tag {
        b'p' => Ok(answer.body),
        // psql hangs up here to ask its user for the password.
        b'X' => Err(End::Closed),
        tag => Err(violation(format!("expected SASL response, got message type {tag}")).into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_startup_messages() {
        let sound = b"\0\x03\0\x02user\0bank\0_pq_.new\0on\0options\0-c TimeZone=+01:30 --statement_timeout=5s\0DateStyle\0ISO, MDY\0\0";
        conclave_simulator::fuzz("startup messages", &[sound], |input| {
            let mut body = Body(Bytes::copy_from_slice(input));
            let (version, mut options) = (body.u32().ok()?, startup_options(body).ok()?);
            negotiate(version, &mut options, &mut Vec::new());
            options.retain(|(name, _)| name != "user");
            let user = User { name: "bank".into(), is_administrator: false };
            Session::new(user, "conclave", &options).ok().map(|_| input.to_vec())
        });
    }
}
