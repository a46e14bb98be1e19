//! The directory that holds a cluster's configuration and secrets.
//!
//! ```text
//! cluster.toml
//! secrets/cluster-key             what cluster processes prove that they know
//! secrets/password                the administrator's
//! secrets/authority.{pem,key}     with TLS: signs the two below
//! secrets/peer.{pem,key}          with TLS: shown between cluster processes
//! secrets/server.{pem,key}        with TLS: shown to SQL clients
//! ```

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use conclave_runtime::Runtime;
use conclave_transport::{Credentials, Secret, Tls};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::config::{Config, ConfigEdit, DiskConfig, edit_text};
use crate::{Deployment, ServerIdentity};

const CONFIG_FILE: &str = "cluster.toml";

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
        let random = |words| (0..words).map(|_| format!("{:016x}", runtime.random())).collect();
        let mut files = vec![("cluster-key", random(4)), ("password", random(2))];
        if config.tls {
            files.extend(certificates(config)?);
        }
        for (name, text) in files {
            replace_file(&self.secret_path(name), &format!("{}\n", text.trim_end()), 0o600)?;
        }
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
        let config = self.read_config()?;
        let mut secret = Secret::default();
        hex::decode_to_slice(self.read_secret("cluster-key")?, &mut secret)
            .map_err(problem_with(&self.secret_path("cluster-key")))?;
        let mut credentials = Credentials::new(config.id, secret);
        let mut server_identity = None;
        if config.tls {
            let [authority, certificate, key] =
                ["authority.pem", "peer.pem", "peer.key"].map(|name| self.read_secret(name));
            let tls = Tls::from_pem(authority?.as_ref(), certificate?.as_ref(), key?.as_ref());
            credentials =
                credentials.with_tls(tls.map_err(problem_with(&self.secret_path("peer.*")))?);
            server_identity = Some(ServerIdentity {
                certificate_pem: self.read_secret("server.pem")?,
                key_pem: self.read_secret("server.key")?,
            });
        }
        Ok(Deployment {
            config,
            credentials,
            password: self.read_secret("password")?,
            server_identity,
        })
    }

    /// Signs the certificate that SQL clients are shown anew, for the hosts of `config`. Its key
    /// stays, so instances that have the old one go on being trusted.
    pub fn certify_hosts(&self, config: &Config) -> Result<(), DirectoryError> {
        let key = |name| Ok::<_, DirectoryError>(KeyPair::from_pem(&self.read_secret(name)?)?);
        let authority = Issuer::new(authority_of(config)?, key("authority.key")?);
        let server = server_of(config)?.signed_by(&key("server.key")?, &authority)?;
        replace_file(&self.secret_path("server.pem"), &server.pem(), 0o600)
    }

    fn secret_path(&self, name: &str) -> PathBuf {
        self.0.join("secrets").join(name)
    }

    fn read_secret(&self, name: &str) -> Result<String, DirectoryError> {
        let path = self.secret_path(name);
        let text = fs::read_to_string(&path).map_err(problem_with(&path))?;
        match text.trim() {
            "" => Err(problem_with(&path)("the file is empty")),
            secret => Ok(secret.to_owned()),
        }
    }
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
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.parent().expect("a file in a directory"))?.sync_all()
    };
    replace().map_err(problem_with(path))
}

fn named(common_name: &str, names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.use_authority_key_identifier_extension = true;
    Ok(parameters)
}

fn authority_of(config: &Config) -> Result<CertificateParams, rcgen::Error> {
    let mut authority = named(&format!("Conclave cluster {}", config.id), Vec::new())?;
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(authority)
}

fn server_of(config: &Config) -> Result<CertificateParams, rcgen::Error> {
    let hosts: BTreeSet<String> = config.instances.iter().map(|it| it.sql.host.clone()).collect();
    named("Conclave", hosts.into_iter().collect())
}

fn certificates(config: &Config) -> Result<[(&'static str, String); 6], rcgen::Error> {
    let authority = CertifiedIssuer::self_signed(authority_of(config)?, KeyPair::generate()?)?;
    let (peer_key, server_key) = (KeyPair::generate()?, KeyPair::generate()?);
    let peer =
        named("Conclave peer", vec![Tls::PEER_NAME.into()])?.signed_by(&peer_key, &authority)?;
    let server = server_of(config)?.signed_by(&server_key, &authority)?;
    Ok([
        ("authority.pem", authority.pem()),
        ("authority.key", authority.key().serialize_pem()),
        ("peer.pem", peer.pem()),
        ("peer.key", peer_key.serialize_pem()),
        ("server.pem", server.pem()),
        ("server.key", server_key.serialize_pem()),
    ])
}
