//! Where to connect, and how to log in.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use conclave_runtime::Runtime;
use parking_lot::Mutex;
use ring::{digest, hmac, pbkdf2};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use crate::client::{Connection, Failure, Socket};

const PROTOCOL_3_0: i32 = 3 << 16;
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xD2, 0x16, 0x2F];

/// The instances of one database.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Target {
    /// `host:port` of each instance.
    pub hosts: Vec<String>,
    pub user: String,
    pub password: String,
    pub database: String,
    /// A PEM file of the authorities to trust. With it connections use TLS, and without it not.
    pub authority: Option<PathBuf>,
}

impl Target {
    /// Parses PostgreSQL's form of URL, without escapes. `PGPASSWORD` supplies a missing password.
    pub fn from_url(url: &str) -> Result<Self> {
        let rest = url.strip_prefix("postgres://").or(url.strip_prefix("postgresql://"));
        let rest = rest.context("it must begin with postgres://")?;
        let (rest, parameters) = rest.split_once('?').unwrap_or((rest, ""));
        let (login, rest) = rest.rsplit_once('@').unwrap_or(("postgres", rest));
        let (user, password) = match login.split_once(':') {
            Some((user, password)) => (user, password.into()),
            None => (login, std::env::var("PGPASSWORD").unwrap_or_default()),
        };
        let (hosts, database) = rest.split_once('/').unwrap_or((rest, user));
        ensure!(!hosts.is_empty(), "it names no host");
        let with_port = |host: &str| match host.rsplit_once(':') {
            Some((_, port)) if !port.ends_with(']') => host.into(),
            _ => format!("{host}:5432"),
        };
        let authority = match parameters.split_once('=') {
            Some(("sslrootcert", path)) => Some(path.into()),
            None if parameters.is_empty() => None,
            _ => bail!("the only parameter it may have is sslrootcert"),
        };
        let hosts = hosts.split(',').map(with_port).collect();
        Ok(Self { hosts, user: user.into(), password, database: database.into(), authority })
    }
}

type Key = [u8; digest::SHA256_OUTPUT_LEN];

/// Makes connections to a [`Target`].
pub struct Dialer {
    pub target: Target,
    tls: Option<TlsConnector>,
    /// The password as stretched with each salt that an instance has asked for. Stretching it
    /// for each of thousands of connections would add seconds to a failover.
    stretched: Mutex<BTreeMap<String, Key>>,
}

impl Dialer {
    pub fn new(target: Target) -> Result<Self> {
        let trust = |path: &PathBuf| -> Result<TlsConnector> {
            let mut roots = rustls::RootCertStore::empty();
            for certificate in CertificateDer::pem_file_iter(path)? {
                roots.add(certificate?)?;
            }
            #[allow(deprecated, reason = "it lacks post-quantum key exchange, but builds anywhere")]
            let provider = Arc::new(rustls::crypto::ring::default_provider());
            let config = rustls::ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_no_client_auth();
            Ok(Arc::new(config).into())
        };
        let tls = target.authority.as_ref().map(|path| {
            trust(path).with_context(|| format!("cannot read certificates from {}", path.display()))
        });
        Ok(Self { tls: tls.transpose()?, target, stretched: Mutex::default() })
    }

    pub async fn connect(&self, runtime: &Runtime, host: usize) -> Result<Connection, Failure> {
        self.connect_with(runtime, host, ("application_name", "conclave bench")).await
    }

    /// With one startup parameter.
    pub async fn connect_with(
        &self,
        runtime: &Runtime,
        host: usize,
        (name, value): (&str, &str),
    ) -> Result<Connection, Failure> {
        let mut connection = Connection::new(self.open(runtime, &self.target.hosts[host]).await?);
        let Target { user, database, password, .. } = &self.target;
        connection.send(None, |body| {
            body.extend(PROTOCOL_3_0.to_be_bytes());
            body.extend(format!("user\0{user}\0database\0{database}\0{name}\0{value}\0\0").bytes());
        });
        loop {
            match connection.authentication_request().await? {
                (0, _) => break,
                (3, _) => {
                    connection.send(Some(b'p'), |body| body.extend(password.bytes().chain([0])))
                }
                (10, _) => self.prove_password(runtime, &mut connection).await?,
                _ => {
                    return Err(Failure::garbled(
                        "the server wants a kind of login that is not SCRAM",
                    ));
                }
            }
        }
        connection.finish(|_| ()).await?;
        Ok(connection)
    }

    async fn open(&self, runtime: &Runtime, address: &str) -> Result<Box<dyn Socket>, Failure> {
        let mut stream = runtime.connect(address).await?;
        let Some(tls) = &self.tls else { return Ok(Box::new(stream)) };
        stream.write_all(&TLS_REQUEST).await?;
        if stream.read_u8().await? != b'S' {
            return Err(Failure::garbled("the server does not offer TLS"));
        }
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let name =
            name.map_err(|_| Failure::garbled("the host's name cannot be in a certificate"))?;
        Ok(Box::new(tls.connect(name, stream).await?))
    }

    /// SCRAM-SHA-256, as in RFC 5802, without channel binding.
    async fn prove_password(
        &self,
        runtime: &Runtime,
        connection: &mut Connection,
    ) -> Result<(), Failure> {
        let nonce = format!("{:016x}{:016x}", runtime.random(), runtime.random());
        let first = format!("n=,r={nonce}");
        connection.send(Some(b'p'), |body| {
            body.extend(b"SCRAM-SHA-256\0");
            body.extend((first.len() as i32 + 3).to_be_bytes());
            body.extend(format!("n,,{first}").bytes());
        });
        let (_, challenge) = connection.authentication_request().await?;
        let unfit = || Failure::garbled("the server's password challenge is malformed");
        let (nonces, recipe) = challenge.split_once(',').ok_or_else(unfit)?;
        if !nonces.strip_prefix("r=").is_some_and(|nonces| nonces.starts_with(&nonce)) {
            return Err(unfit());
        }
        let stretched = self.stretch(recipe).ok_or_else(unfit)?;
        let sign = |key: &[u8], text: &str| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes()).as_ref().to_vec()
        };
        let transcript = format!("{first},{challenge},c=biws,{nonces}");
        let mut proof = sign(&stretched, "Client Key");
        let signature = sign(digest::digest(&digest::SHA256, &proof).as_ref(), &transcript);
        proof.iter_mut().zip(signature).for_each(|(byte, mask)| *byte ^= mask);
        let last = format!("c=biws,{nonces},p={}", BASE64.encode(proof));
        connection.send(Some(b'p'), |body| body.extend(last.bytes()));

        let expected = BASE64.encode(sign(&sign(&stretched, "Server Key"), &transcript));
        if connection.authentication_request().await?.1 != format!("v={expected}") {
            return Err(Failure::garbled("the server does not know the password"));
        }
        Ok(())
    }

    /// `recipe` is `s=SALT,i=ROUNDS`.
    fn stretch(&self, recipe: &str) -> Option<Key> {
        let mut cached = self.stretched.lock();
        if !cached.contains_key(recipe) {
            let (salt, rounds) = recipe.strip_prefix("s=")?.split_once(",i=")?;
            let (salt, rounds): (_, NonZeroU32) = (BASE64.decode(salt).ok()?, rounds.parse().ok()?);
            let password = conclave_value::prepare_password(&self.target.password);
            let (mut key, password) = (Key::default(), password.as_bytes());
            pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, rounds, &salt, password, &mut key);
            cached.insert(recipe.into(), key);
        }
        cached.get(recipe).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_may_name_several_hosts() {
        let target = Target::from_url("postgres://ann:s@cret@a:1,b,[::1]/books?sslrootcert=/c.pem");
        let expected = Target {
            hosts: vec!["a:1".into(), "b:5432".into(), "[::1]:5432".into()],
            user: "ann".into(),
            password: "s@cret".into(),
            database: "books".into(),
            authority: Some("/c.pem".into()),
        };
        assert_eq!(target.unwrap(), expected);
        assert!(Target::from_url("mysql://a").is_err());
        assert!(Target::from_url("postgres://a?sslmode=require").is_err());
    }
}
