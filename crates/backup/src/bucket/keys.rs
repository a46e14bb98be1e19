//! The credentials with which requests to S3 are signed.

use std::io;

use configparser::ini::Ini;
use rusty_s3::Credentials;

use super::variable;

pub(super) enum Keys {
    Fixed(Credentials),
    /// A profile in a file of the form of `~/.aws/credentials`. Temporary credentials last for hours and an archiver
    /// runs for ever, so the file is read again for each request.
    Renewed {
        path: String,
        profile: String,
    },
}

impl Keys {
    pub fn from_environment() -> io::Result<Self> {
        if let Some(credentials) = Credentials::from_env() {
            return Ok(Self::Fixed(credentials));
        }
        let path = variable(&["AWS_SHARED_CREDENTIALS_FILE"]).ok_or_else(|| {
            io::Error::other(
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE",
            )
        })?;
        let profile = variable(&["AWS_PROFILE"]).unwrap_or_else(|| "default".into());
        let keys = Self::Renewed { path, profile };
        keys.current().map_err(io::Error::other)?;
        Ok(keys)
    }

    pub fn may_be_renewed(&self) -> bool {
        matches!(self, Self::Renewed { .. })
    }

    /// Blocks the thread while it reads the file.
    pub fn current(&self) -> Result<Credentials, String> {
        let (path, profile) = match self {
            Self::Fixed(credentials) => return Ok(credentials.clone()),
            Self::Renewed { path, profile } => (path, profile),
        };
        let mut file = Ini::new_cs();
        file.set_inline_comment_symbols(Some(&[]));
        let profiles = file.load(path).map_err(|why| format!("{path}: {why}"))?;
        // The case of a profile's name matters, and that of a key does not.
        let value = |name: &str| {
            let (_, value) =
                profiles.get(profile)?.iter().find(|(key, _)| key.eq_ignore_ascii_case(name))?;
            value.clone().filter(|it| !it.is_empty())
        };
        let (key, secret) =
            value("aws_access_key_id").zip(value("aws_secret_access_key")).ok_or_else(|| {
                format!("{path} has no profile {profile:?} with aws_access_key_id and aws_secret_access_key")
            })?;
        Ok(match value("aws_session_token") {
            Some(token) => Credentials::new_with_token(key, secret, token),
            None => Credentials::new(key, secret),
        })
    }
}
