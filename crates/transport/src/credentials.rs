//! What a process shows to prove that it belongs to the cluster.

use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

use conclave_runtime::Bug;
use conclave_types::{ClusterId, Level};
use parking_lot::Mutex;
use ring::hmac;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::time_provider::{DefaultTimeProvider, TimeProvider};
use rustls::{ClientConfig, RootCertStore, ServerConfig, ServerConnection};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Offer, Outdated};

/// The random bytes that every process of a cluster holds.
pub type Secret = [u8; 32];

/// A cluster's identity and secrets, and the levels that this process offers. Cheap to clone, and all
/// clones see a [`Credentials::replace`] or a [`Credentials::follow`].
#[derive(Clone)]
pub struct Credentials {
    cluster: ClusterId,
    current: Arc<Mutex<Arc<Keys>>>,
    /// The cluster is known to have reached it.
    oldest_level: Arc<Mutex<Level>>,
    newest_level: Level,
}

#[derive(Clone)]
pub(crate) struct Keys {
    /// The same twice, except while the cluster changes from one secret to another.
    pub secrets: [hmac::Key; 2],
    pub tls: Option<Tls>,
    expiry: Option<SystemTime>,
}

impl Credentials {
    pub fn new(cluster: ClusterId, secret: Secret) -> Self {
        Self::with_secrets(cluster, [secret; 2])
    }

    /// Two processes accept each other if they have any secret in common.
    pub fn with_secrets(cluster: ClusterId, secrets: [Secret; 2]) -> Self {
        let secrets = secrets.map(|secret| hmac::Key::new(hmac::HMAC_SHA256, &secret));
        Self::of(cluster, Keys { secrets, tls: None, expiry: None })
    }

    fn of(cluster: ClusterId, keys: Keys) -> Self {
        let (oldest_level, newest_level) = (Arc::new(Mutex::new(Level::OLDEST)), Level::CURRENT);
        Self { cluster, current: Arc::new(Mutex::new(keys.into())), oldest_level, newest_level }
    }

    /// Those of another process, whose program has the levels up to `newest_level`. Only a test build may
    /// pose as a later release.
    #[must_use]
    pub fn posing_as(&self, newest_level: Level) -> Self {
        assert!(Bug::CAN_BE_PLANTED || newest_level == Level::CURRENT, "this is no test build");
        Self { newest_level, ..Self::of(self.cluster, Keys::clone(&self.keys())) }
    }

    /// The highest that this process can work at.
    pub fn newest_level(&self) -> Level {
        self.newest_level
    }

    /// Takes the level of a decided epoch record. Later handshakes offer none below it.
    pub fn follow(&self, level: Level) -> Result<(), Outdated> {
        if level > self.newest_level {
            return Err(Outdated { level, ours: self.offer() });
        }
        let mut oldest = self.oldest_level.lock();
        *oldest = level.max(*oldest);
        Ok(())
    }

    /// For a format that has been started over, for a database of an earlier level.
    pub fn go_back_to(&self, level: Level) {
        *self.oldest_level.lock() = level.max(Level::OLDEST);
    }

    pub(crate) fn offer(&self) -> Offer {
        Offer::of(*self.oldest_level.lock(), self.newest_level)
    }

    /// Requires mutual TLS on every connection, made or accepted.
    #[must_use]
    pub fn with_tls(self, tls: Tls) -> Self {
        Self::of(self.cluster, Keys { tls: Some(tls), ..Keys::clone(&self.keys()) })
    }

    /// Notes when the first of the process's certificates expires, for those who watch.
    #[must_use]
    pub fn expiring_at(self, expiry: SystemTime) -> Self {
        Self::of(self.cluster, Keys { expiry: Some(expiry), ..Keys::clone(&self.keys()) })
    }

    pub fn expiry(&self) -> Option<SystemTime> {
        self.keys().expiry
    }

    /// Later handshakes use the secrets and certificates of `other`. Connections stay as they are.
    pub fn replace(&self, other: &Self) {
        let keys = other.keys();
        *self.current.lock() = keys;
    }

    /// A secret that every process of the cluster has, and that tells nothing of the cluster's own.
    pub fn derive(&self, purpose: &str) -> Secret {
        let derived = hmac::sign(&self.keys().secrets[0], format!("key for {purpose}").as_bytes());
        derived.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub(crate) fn keys(&self) -> Arc<Keys> {
        self.current.lock().clone()
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Credentials")
            .field("cluster", &self.cluster)
            .finish_non_exhaustive()
    }
}

/// A certificate that both ends of a connection show, and the authority that both trust.
#[derive(Clone)]
pub struct Tls {
    pub(crate) connector: TlsConnector,
    pub(crate) acceptor: TlsAcceptor,
}

/// Certificates or a key that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("not valid PEM: {0}")]
    Pem(#[from] pem::Error),
    #[error("unusable certificate authority: {0}")]
    Authority(#[from] VerifierBuilderError),
    #[error("unusable certificate or key: {0}")]
    Identity(#[from] rustls::Error),
    #[error("the other processes would refuse this certificate, by that authority: {0}")]
    Untrusted(rustls::Error),
}

impl Tls {
    /// The name that the certificate must carry. Every host holds the same certificate, so it
    /// vouches for membership of the cluster rather than for an address.
    pub const PEER_NAME: &str = "peer.conclave.internal";

    pub fn from_pem(authority: &[u8], certificate: &[u8], key: &[u8]) -> Result<Self, TlsError> {
        let mut roots = RootCertStore::empty();
        for root in CertificateDer::pem_slice_iter(authority) {
            roots.add(root?)?;
        }
        let roots = Arc::new(roots);
        let chain = CertificateDer::pem_slice_iter(certificate).collect::<Result<Vec<_>, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(key)?;
        #[allow(deprecated, reason = "it lacks post-quantum key exchange, but builds anywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());

        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let (own, issuers) = chain.split_first().ok_or(pem::Error::NoItemsFound)?;
        let now = DefaultTimeProvider.current_time().expect("the machine has a clock");
        let of_servers =
            WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build()?;
        verify_in_its_day(chain.len(), now, |time| {
            of_servers.verify_server_cert(own, issuers, &Self::peer_name(), &[], time)?;
            verifier.verify_client_cert(own, issuers, time).map(drop)
        })
        .map_err(TlsError::Untrusted)?;
        let server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    /// Has certificates judged as of `expiry` at the latest, which is when this process's own ends. One that
    /// nobody has renewed then keeps no member out, and an older one is refused as soon as it has been replaced.
    #[must_use]
    pub fn outlasting(self, expiry: SystemTime) -> Self {
        let since_epoch = expiry.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let clock = Arc::new(StoppingClock(UnixTime::since_unix_epoch(since_epoch)));
        let mut client = ClientConfig::clone(self.connector.config());
        let mut server = ServerConfig::clone(self.acceptor.config());
        (client.time_provider, server.time_provider) = (clock.clone(), clock);
        Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }
    }

    /// TLS itself checks only the name of the end that is called, and the authority may have signed much else.
    pub(crate) fn require_peer_name(connection: &ServerConnection) -> Result<(), rustls::Error> {
        let shown = connection.peer_certificates().and_then(<[_]>::first);
        let shown = shown.ok_or(rustls::Error::NoCertificatesPresented)?;
        verify_server_name(&shown.try_into()?, &Self::peer_name())
    }

    pub(crate) fn peer_name() -> ServerName<'static> {
        ServerName::try_from(Self::PEER_NAME).expect("the peer name is a valid DNS name")
    }
}

/// A wrong clock must not keep a process from starting, and [an expired certificate serves on](Tls::outlasting).
/// But a wrong date hides every other flaw, so a chain of this `length` is verified at the nearest time that suits all of it.
fn verify_in_its_day(
    length: usize,
    mut time: UnixTime,
    verify: impl Fn(UnixTime) -> Result<(), rustls::Error>,
) -> Result<(), rustls::Error> {
    use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
    for _ in 0..length {
        time = match verify(time) {
            Err(rustls::Error::InvalidCertificate(
                ExpiredContext { not_after: nearest, .. }
                | NotValidYetContext { not_before: nearest, .. },
            )) => nearest,
            verdict => return verdict,
        };
    }
    verify(time)
}

/// The time of day, up to an instant that it never passes.
#[derive(Debug)]
struct StoppingClock(UnixTime);

impl TimeProvider for StoppingClock {
    fn current_time(&self) -> Option<UnixTime> {
        DefaultTimeProvider.current_time().map(|now| now.min(self.0))
    }
}

#[cfg(test)]
mod tests {
    use conclave_runtime::Runtime;
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

    use super::*;
    use crate::{Purpose, accept, connect};

    type Issuer = CertifiedIssuer<'static, KeyPair>;

    fn dated(names: &[&str], years: [i32; 2]) -> CertificateParams {
        let names = Vec::from_iter(names.iter().map(|&it| it.to_owned()));
        let mut parameters = CertificateParams::new(names).unwrap();
        [parameters.not_before, parameters.not_after] =
            years.map(|year| rcgen::date_time_ymd(year, 1, 1));
        parameters
    }

    fn authority(name: &str, years: [i32; 2], issuer: Option<&Issuer>) -> Issuer {
        let (mut parameters, key) = (dated(&[], years), KeyPair::generate().unwrap());
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, name);
        match issuer {
            Some(issuer) => CertifiedIssuer::signed_by(parameters, key, issuer).unwrap(),
            None => CertifiedIssuer::self_signed(parameters, key).unwrap(),
        }
    }

    fn load(root: &Issuer, issuer: &Issuer, leaf: CertificateParams) -> Result<Tls, TlsError> {
        let key = KeyPair::generate().unwrap();
        let chain = leaf.signed_by(&key, issuer).unwrap().pem() + &issuer.pem();
        Tls::from_pem(root.pem().as_ref(), chain.as_ref(), key.serialize_pem().as_ref())
    }

    const ALWAYS: [i32; 2] = [1980, 4000];

    #[test]
    fn the_dates_of_a_certificate_hide_none_of_its_other_flaws() {
        let [ours, theirs] = [(); 2].map(|()| authority("root", ALWAYS, None));
        for years in [ALWAYS, [1990, 2000], [3000, 3010]] {
            let peer = || dated(&[Tls::PEER_NAME], years);
            let middle = authority("middle", [years[0] + 1, years[1] - 1], Some(&ours));
            assert!(load(&ours, &ours, peer()).is_ok() && load(&ours, &middle, peer()).is_ok());
            let mut one_sided = peer();
            one_sided.extended_key_usages = vec![rcgen::ExtendedKeyUsagePurpose::ServerAuth];
            for (issuer, leaf) in [
                (&theirs, peer()),
                (&authority("middle", years, Some(&theirs)), peer()),
                (&authority("middle", [1971, 1972], Some(&ours)), peer()),
                (&ours, dated(&["localhost"], years)),
                (&ours, one_sided),
            ] {
                assert!(matches!(load(&ours, issuer, leaf), Err(TlsError::Untrusted(_))));
            }
        }
    }

    /// Such as the one that SQL clients are shown. Earlier releases load it without a word.
    #[test]
    fn a_caller_is_refused_with_the_authoritys_certificate_for_another_name() {
        let root = authority("root", ALWAYS, None);
        let member = load(&root, &root, dated(&[Tls::PEER_NAME], ALWAYS)).unwrap();
        let is_let_in = |name| {
            let (key, mut roots) = (KeyPair::generate().unwrap(), RootCertStore::empty());
            let leaf = dated(&[name], ALWAYS).signed_by(&key, &root).unwrap();
            roots.add(root.der().clone()).unwrap();
            let provider = member.connector.config().crypto_provider().clone();
            let client = ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(&[&rustls::version::TLS13])
                .unwrap()
                .with_root_certificates(roots)
                .with_client_auth_cert(vec![leaf.into()], key.serialize_der().try_into().unwrap());
            let caller = Tls { connector: Arc::new(client.unwrap()).into(), ..member.clone() };
            let [caller, callee] = [caller, member.clone()]
                .map(|tls| Credentials::new(ClusterId(1), [1; 32]).with_tls(tls));
            let meet = async move |runtime: Runtime| {
                let listener = runtime.listen("127.0.0.1:0").unwrap();
                let calling = connect(&runtime, &caller, listener.address(), Purpose::Mesh);
                let accepting = async {
                    let (stream, _) = listener.accept().await.unwrap();
                    accept(&runtime, &callee, stream, Purpose::Mesh).await
                };
                let (called, accepted) = tokio::join!(biased; calling, accepting);
                [called.is_ok(), accepted.is_ok()]
            };
            Runtime::run(1, meet).unwrap()
        };
        assert_eq!([Tls::PEER_NAME, "localhost"].map(is_let_in), [[true; 2], [false; 2]]);
    }
}
