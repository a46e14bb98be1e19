//! The directory that holds a cluster's configuration and secrets.
//!
//! ```text
//! cluster.toml
//! known-disks-ID.toml             the disks that instances have known since; they write it, if they can
//! has-served-ID                   `up` has seen the cluster serve
//! secrets/cluster-key             what cluster processes prove that they know; two lines while it changes
//! secrets/password                the administrator's
//! secrets/authority.{pem,key}     with TLS: signs the two below
//! secrets/peer.{pem,key}          with TLS: shown between cluster processes
//! secrets/server.{pem,key}        with TLS: shown to SQL clients
//! ```

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use conclave_runtime::{Bug, Runtime};
use conclave_transport::{Credentials, Secret, Tls};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use ring::digest::{SHA256, digest};
use rustls::client::verify_server_name;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::pem::Pem;

use crate::config::{Config, ConfigEdit, DiskConfig, edit_text};
use crate::{Deployment, RememberedDisks, ServerIdentity};

const CONFIG_FILE: &str = "cluster.toml";
const STATE_VARIABLE: &str = "CONCLAVE_STATE_DIR";

const YEAR: Duration = Duration::from_hours(365 * 24);
const CERTIFICATE_YEARS: u32 = 2;
/// Every client has to be given a new one.
const AUTHORITY_YEARS: u32 = 20;

/// Why a cluster's directory cannot be made or read.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("{0} holds no cluster; make one with `conclave up` or `conclave init`, or give --dir")]
    Missing(PathBuf),
    #[error("{0} already holds a cluster")]
    Exists(PathBuf),
    #[error("{path}: {problem}")]
    File { path: PathBuf, problem: String },
    #[error("cannot make the certificates: {0}")]
    Certificates(#[from] rcgen::Error),
}

#[derive(Clone, Debug)]
pub struct Directory(PathBuf);

impl Directory {
    /// If this is set, a test build poses as the next release. Any other build ignores it.
    pub const NEXT_RELEASE_VARIABLE: &str = "CONCLAVE_POSE_AS_NEXT_RELEASE";

    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn holds_a_cluster(&self) -> bool {
        self.0.join(CONFIG_FILE).exists()
    }

    /// Where `disk` keeps its blocks, unless its server is told otherwise.
    pub fn disk_path(&self, disk: &DiskConfig) -> PathBuf {
        self.0.join(disk.path.clone().unwrap_or_else(|| format!("disks/{}", disk.id).into()))
    }

    /// The certificate that lets a SQL client verify an instance.
    pub fn authority_path(&self) -> PathBuf {
        self.secret_path("authority.pem")
    }

    /// Writes `config` and fresh secrets. The configuration comes last, so that a directory that
    /// has one is complete.
    pub fn create(&self, runtime: &Runtime, config: &Config) -> Result<(), DirectoryError> {
        if self.holds_a_cluster() {
            return Err(DirectoryError::Exists(self.0.clone()));
        }
        let secrets = self.0.join("secrets");
        fs::create_dir_all(&self.0).map_err(problem_with(&self.0))?;
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&secrets)
            .map_err(problem_with(&secrets))?;
        let mut files = vec![("cluster-key", random(runtime, 4)), ("password", random(runtime, 2))];
        if config.tls {
            files.extend(certificates(runtime, config)?);
        }
        self.write_secrets(files)?;
        self.write_config(config)
    }

    pub fn write_config(&self, config: &Config) -> Result<(), DirectoryError> {
        replace_file(&self.0.join(CONFIG_FILE), &config.to_toml(), 0o644)
    }

    /// Makes all of `edits` or, if the result would not be valid, none. Comments are kept.
    pub fn edit_config(&self, edits: &[ConfigEdit]) -> Result<Config, DirectoryError> {
        // The file is replaced, so it is the directory that two commands take turns at.
        let turn = File::open(&self.0).map_err(problem_with(&self.0))?;
        turn.lock().map_err(problem_with(&self.0))?;
        let (path, before) = (self.0.join(CONFIG_FILE), self.config_text()?);
        let after = edit_text(&before, edits).map_err(problem_with(&path))?;
        let config = Config::parse(&after).map_err(|it| problem_with(&path)(it.message))?;
        if after != before {
            replace_file(&path, &after, 0o644)?;
        }
        Ok(config)
    }

    pub fn read_config(&self) -> Result<Config, DirectoryError> {
        Config::parse(&self.config_text()?).map_err(problem_with(&self.0.join(CONFIG_FILE)))
    }

    fn config_text(&self) -> Result<String, DirectoryError> {
        let path = self.0.join(CONFIG_FILE);
        fs::read_to_string(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => DirectoryError::Missing(self.0.clone()),
            _ => problem_with(&path)(error),
        })
    }

    pub fn load(&self) -> Result<Deployment, DirectoryError> {
        self.load_secrets(self.read_config()?)
    }

    pub fn load_secrets(&self, config: Config) -> Result<Deployment, DirectoryError> {
        let mut all = String::new();
        let mut read = |name| self.read_secret(name).inspect(|text| all += &format!("{text}\0"));
        let secrets = secrets_in(&read("cluster-key")?)
            .map_err(problem_with(&self.secret_path("cluster-key")))?;
        let (mut credentials, mut server_identity) =
            (Credentials::with_secrets(config.id, secrets), None);
        if config.tls {
            let (authority, peer, server) =
                (read("authority.pem")?, read("peer.pem")?, read("server.pem")?);
            let tls = Tls::from_pem(authority.as_ref(), peer.as_ref(), read("peer.key")?.as_ref());
            let mut tls = tls.map_err(problem_with(&self.secret_path("peer.*")))?;
            if let Some(expiry) = expiries_in(&peer).min() {
                tls = tls.outlasting(expiry);
            }
            credentials = credentials.with_tls(tls);
            // Of several authorities, the older is on its way out.
            let expiries =
                expiries_in(&peer).chain(expiries_in(&server)).chain(expiries_in(&authority).max());
            if let Some(expiry) = expiries.min() {
                credentials = credentials.expiring_at(expiry);
            }
            server_identity =
                Some(ServerIdentity { certificate_pem: server, key_pem: read("server.key")? });
        }
        if Bug::CAN_BE_PLANTED && std::env::var_os(Self::NEXT_RELEASE_VARIABLE).is_some() {
            credentials = credentials.posing_as(conclave_types::Level::CURRENT.next());
        }
        let password = read("password")?;
        let secrets_digest = digest(&SHA256, all.as_bytes()).as_ref().try_into().expect("32 bytes");
        let remembered =
            fs::read_to_string(self.remembered_disks_path(&config)).unwrap_or_default();
        let remembered_disks = RememberedDisks::decode(&remembered, &config).unwrap_or_default();
        Ok(Deployment {
            config,
            directory: Some(self.clone()),
            remembered_disks,
            credentials,
            password,
            server_identity,
            secrets_digest,
        })
    }

    pub fn remember_disks(
        &self,
        config: &Config,
        disks: &RememberedDisks,
    ) -> Result<(), DirectoryError> {
        let path = self.remembered_disks_path(config);
        // The instances of one host share the file.
        let turn = File::open(&self.0).map_err(problem_with(&self.0))?;
        turn.lock().map_err(problem_with(&self.0))?;
        replace_file(&path, &disks.encode(), 0o644)
    }

    /// A service manager may keep this directory read-only, and give the instance another to write in.
    /// An empty file, by which `up` knows that blank disks are not those of a new cluster.
    pub fn served_path(&self, config: &Config) -> PathBuf {
        self.0.join(format!("has-served-{}", config.id))
    }

    fn remembered_disks_path(&self, config: &Config) -> PathBuf {
        let directory = std::env::var_os(STATE_VARIABLE).map_or(self.0.clone(), PathBuf::from);
        directory.join(format!("known-disks-{}.toml", config.id))
    }

    /// Signs the certificate that SQL clients are shown anew, for the hosts of `config`. Its key
    /// stays, so instances that have the old one go on being trusted.
    pub fn certify_hosts(&self, runtime: &Runtime, config: &Config) -> Result<(), DirectoryError> {
        let key = KeyPair::from_pem(&self.read_secret("server.key")?)?;
        let server =
            server_of(runtime, config)?.signed_by(&key, &self.authority(runtime, config)?)?;
        self.write_secrets([("server.pem", server.pem())])
    }

    /// Whether the certificate that SQL clients are shown is good for `host`.
    pub fn certifies(&self, host: &str) -> Result<bool, DirectoryError> {
        let text = self.read_secret("server.pem")?;
        let check = || {
            let certificate = CertificateDer::from_pem_slice(text.as_bytes()).ok()?;
            verify_server_name(&(&certificate).try_into().ok()?, &host.try_into().ok()?).ok()
        };
        Ok(check().is_some())
    }

    /// Makes new keys and certificates under the same authority.
    pub fn renew_certificates(
        &self,
        runtime: &Runtime,
        config: &Config,
    ) -> Result<(), DirectoryError> {
        let files = leaves(runtime, config, &self.authority(runtime, config)?)?;
        self.write_secrets(files)
    }

    /// What the authority of `conclave init` signs would be trusted by nobody once that has been replaced.
    fn authority(
        &self,
        runtime: &Runtime,
        config: &Config,
    ) -> Result<Issuer<'static, KeyPair>, DirectoryError> {
        let path = self.secret_path("authority.key");
        if matches!(path.try_exists(), Ok(false)) {
            return Err(problem_with(&path)(
                "it is missing, and is needed to sign a certificate; run the command in the directory that `conclave init` wrote, \
                 or have your own authority sign the certificate",
            ));
        }
        let key = KeyPair::from_pem(&self.read_secret("authority.key")?)?;
        let name = authority_name(config);
        let is_ours = |pem: Pem| {
            pem.parse_x509().is_ok_and(|it| {
                let mut names = it.subject().iter_common_name();
                it.public_key().subject_public_key.data == key.public_key_raw()
                    && names.any(|it| it.as_str() == Ok(&name))
            })
        };
        if !Pem::iter_from_buffer(self.read_secret("authority.pem")?.as_bytes())
            .flatten()
            .any(is_ours)
        {
            return Err(problem_with(&self.authority_path())(
                "`conclave init` did not make this authority, so have it sign new certificates itself",
            ));
        }
        Ok(Issuer::new(authority_of(runtime, config)?, key))
    }

    pub fn add_key(&self, runtime: &Runtime) -> Result<(), DirectoryError> {
        let keys = self.read_secret("cluster-key")?;
        if keys.lines().count() > 1 {
            return Err(problem_with(&self.secret_path("cluster-key"))(
                "it has two keys already; retire the older first",
            ));
        }
        self.write_secrets([("cluster-key", format!("{keys}\n{}", random(runtime, 4)))])
    }

    pub fn retire_key(&self) -> Result<(), DirectoryError> {
        match self.read_secret("cluster-key")?.split_once('\n') {
            Some((_, newer)) => self.write_secrets([("cluster-key", newer.to_owned())]),
            None => Err(problem_with(&self.secret_path("cluster-key"))(
                "it has only one key; add another first",
            )),
        }
    }

    /// Without a `password`, one is drawn at random.
    pub fn set_password(
        &self,
        runtime: &Runtime,
        password: Option<String>,
    ) -> Result<(), DirectoryError> {
        self.write_secrets([("password", password.unwrap_or_else(|| random(runtime, 2)))])
    }

    fn write_secrets(
        &self,
        files: impl IntoIterator<Item = (&'static str, String)>,
    ) -> Result<(), DirectoryError> {
        files.into_iter().try_for_each(|(name, text)| {
            replace_file(&self.secret_path(name), &format!("{}\n", text.trim_end()), 0o600)
        })
    }

    fn secret_path(&self, name: &str) -> PathBuf {
        self.0.join("secrets").join(name)
    }

    fn read_secret(&self, name: &str) -> Result<String, DirectoryError> {
        let path = self.secret_path(name);
        let text = match name.ends_with(".pem") {
            true => fs::read_to_string(&path).map_err(problem_with(&path))?,
            false => read_private_file(&path)?,
        };
        match text.trim() {
            "" => Err(problem_with(&path)("the file is empty")),
            secret => Ok(secret.to_owned()),
        }
    }
}

/// Refuses a file that its mode, and those of the folders above it, let everybody read.
pub fn read_private_file(path: &Path) -> Result<String, DirectoryError> {
    let others_may = |path: &Path, bit| fs::metadata(path).is_ok_and(|it| it.mode() & bit != 0);
    let is_exposed = path.canonicalize().is_ok_and(|file| {
        others_may(&file, 0o004) && file.ancestors().skip(1).all(|folder| others_may(folder, 0o001))
    });
    if is_exposed {
        let why =
            "every user of this machine can read it; `chmod o-r` it, and consider changing it";
        return Err(problem_with(path)(why));
    }
    fs::read_to_string(path).map_err(problem_with(path))
}

fn problem_with<E: ToString>(path: &Path) -> impl FnOnce(E) -> DirectoryError {
    move |error| DirectoryError::File { path: path.to_owned(), problem: error.to_string() }
}

/// Durably puts `text` at `path`, whole or not at all.
fn replace_file(path: &Path, text: &str, mode: u32) -> Result<(), DirectoryError> {
    let draft = path.with_added_extension("new");
    let replace = || {
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        // Root may be changing a file that a service's user has to read.
        if let Ok(old) = fs::metadata(path) {
            let _ = fchown(&file, Some(old.uid()), Some(old.gid()));
        }
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.parent().expect("a file in a directory"))?.sync_all()
    };
    replace().map_err(problem_with(path))
}

fn random(runtime: &Runtime, words: usize) -> String {
    (0..words).map(|_| format!("{:016x}", runtime.random())).collect()
}

fn secrets_in(text: &str) -> Result<[Secret; 2], String> {
    let parse = |line: &str| {
        let mut secret = Secret::default();
        hex::decode_to_slice(line.trim(), &mut secret).map(|()| secret).map_err(|it| it.to_string())
    };
    match Vec::from_iter(text.lines())[..] {
        [only] => Ok([parse(only)?; 2]),
        [older, newer] => Ok([parse(older)?, parse(newer)?]),
        _ => Err("it has more than two keys".into()),
    }
}

fn expiries_in(text: &str) -> impl Iterator<Item = SystemTime> {
    let expiry = |pem: Pem| Some(pem.parse_x509().ok()?.validity().not_after.to_datetime().into());
    Pem::iter_from_buffer(text.as_bytes()).flatten().filter_map(expiry)
}

/// It is valid from long ago, so that a clock that is behind locks nobody out.
fn named(
    common_name: &str,
    names: Vec<String>,
    (runtime, years): (&Runtime, u32),
) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.use_authority_key_identifier_extension = true;
    parameters.not_after = (runtime.wall_clock() + years * YEAR).into();
    Ok(parameters)
}

fn authority_name(config: &Config) -> String {
    format!("Conclave cluster {}", config.id)
}

fn authority_of(runtime: &Runtime, config: &Config) -> Result<CertificateParams, rcgen::Error> {
    let mut authority = named(&authority_name(config), Vec::new(), (runtime, AUTHORITY_YEARS))?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(authority)
}

fn server_of(runtime: &Runtime, config: &Config) -> Result<CertificateParams, rcgen::Error> {
    let addresses = config.instances.iter().flat_map(|it| it.hub_sql.iter().chain([&it.sql]));
    let names = config.clients.names.iter().map(|it| &it.0);
    let hosts: BTreeSet<String> = addresses.map(|it| &it.host).chain(names).cloned().collect();
    named("Conclave", hosts.into_iter().collect(), (runtime, CERTIFICATE_YEARS))
}

type Files = Vec<(&'static str, String)>;

fn certificates(runtime: &Runtime, config: &Config) -> Result<Files, rcgen::Error> {
    let authority =
        CertifiedIssuer::self_signed(authority_of(runtime, config)?, KeyPair::generate()?)?;
    let own = vec![
        ("authority.pem", authority.pem()),
        ("authority.key", authority.key().serialize_pem()),
    ];
    Ok([own, leaves(runtime, config, &authority)?].concat())
}

fn leaves(
    runtime: &Runtime,
    config: &Config,
    authority: &Issuer<KeyPair>,
) -> Result<Files, rcgen::Error> {
    let (peer_key, server_key) = (KeyPair::generate()?, KeyPair::generate()?);
    let peer = named("Conclave peer", vec![Tls::PEER_NAME.into()], (runtime, CERTIFICATE_YEARS))?;
    Ok(vec![
        ("peer.pem", peer.signed_by(&peer_key, authority)?.pem()),
        ("peer.key", peer_key.serialize_pem()),
        ("server.pem", server_of(runtime, config)?.signed_by(&server_key, authority)?.pem()),
        ("server.key", server_key.serialize_pem()),
    ])
}
