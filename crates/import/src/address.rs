//! Where a database is, and how to log in to it.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Address {
    /// Names or directories of sockets, with their ports. The first that answers is used.
    pub hosts: Vec<(String, u16)>,
    pub user: String,
    pub password: String,
    pub database: String,
    /// A PEM file of the authorities to trust. With it connections use TLS, and without it not.
    pub authority: Option<PathBuf>,
}

impl Address {
    /// Reads either of libpq's forms. A keyword that would have no effect is refused.
    pub fn parse(text: &str) -> Result<Self> {
        let url = text.strip_prefix("postgres://").or(text.strip_prefix("postgresql://"));
        let mut address = Self { user: "postgres".into(), ..Self::default() };
        let (mut host, mut port, mut mode) = (String::new(), 5432, None);
        for (keyword, value) in url.map_or_else(|| keywords(text), parts_of_url)? {
            match keyword.as_str() {
                _ if value.is_empty() => {}
                "host" => host = value,
                "port" => port = value.parse().context("the port must be a number")?,
                "user" => address.user = value,
                "password" => address.password = value,
                "dbname" => address.database = value,
                "sslrootcert" => address.authority = Some(value.into()),
                "sslmode" => mode = Some(value),
                _ => bail!(
                    "it may have host, port, user, password, dbname, sslmode and sslrootcert, \
                     but not {keyword}"
                ),
            }
        }
        match (mode.as_deref(), &address.authority) {
            (None, _) | (Some("disable"), None) | (Some("verify-full"), Some(_)) => {}
            _ => bail!("sslmode must be disable, or verify-full with sslrootcert"),
        }
        ensure!(!host.is_empty() && !host.contains(','), "it must name one host");
        ensure!(!address.database.is_empty(), "it must name a database");
        address.hosts = vec![(host, port)];
        Ok(address)
    }

    /// The same with another host first, to spread work.
    pub(crate) fn starting_at(&self, host: usize) -> Self {
        let mut address = self.clone();
        address.hosts.rotate_left(host % self.hosts.len());
        address
    }

    /// The same for a program that uses libpq.
    pub(crate) fn variables(&self) -> Vec<(&'static str, String)> {
        let (host, port) = self.hosts[0].clone();
        let mut variables = vec![
            ("PGHOST", host),
            ("PGPORT", port.to_string()),
            ("PGUSER", self.user.clone()),
            ("PGPASSWORD", self.password.clone()),
            ("PGDATABASE", self.database.clone()),
        ];
        if let Some(path) = &self.authority {
            variables.push(("PGSSLMODE", "verify-full".into()));
            variables.push(("PGSSLROOTCERT", path.to_string_lossy().into()));
        }
        variables
    }
}

fn parts_of_url(url: &str) -> Result<Vec<(String, String)>> {
    let (rest, query) = url.split_once('?').unwrap_or((url, ""));
    let (rest, database) = rest.split_once('/').unwrap_or((rest, ""));
    let (login, place) = rest.rsplit_once('@').unwrap_or(("", rest));
    let (user, password) = login.split_once(':').unwrap_or((login, ""));
    let (host, port) =
        place.rsplit_once(':').filter(|it| !it.1.contains(']')).unwrap_or((place, ""));
    let host = host.trim_matches(['[', ']']);
    let parts = [
        ("user", user),
        ("password", password),
        ("host", host),
        ("port", port),
        ("dbname", database),
    ];
    let more = query.split_terminator('&').map(|it| it.split_once('=').unwrap_or((it, "?")));
    let decode = |(keyword, value): (&str, &str)| {
        Ok((keyword.into(), percent_encoding::percent_decode_str(value).decode_utf8()?.into()))
    };
    parts.into_iter().chain(more).map(decode).collect()
}

fn keywords(mut text: &str) -> Result<Vec<(String, String)>> {
    let mut pairs = Vec::new();
    while !text.trim().is_empty() {
        let (keyword, rest) =
            text.split_once('=').context("it must be postgres://… or keyword=value pairs")?;
        let quoted = rest.trim_start().strip_prefix('\'');
        let (mut letters, mut value) = (quoted.unwrap_or(rest.trim_start()).chars(), String::new());
        loop {
            match (letters.next(), quoted.is_some()) {
                (None, true) => bail!("a quote is not closed"),
                (None, false) | (Some('\''), true) => break,
                (Some(letter), false) if letter.is_whitespace() => break,
                (Some('\\'), _) => value.extend(letters.next()),
                (Some(letter), _) => value.push(letter),
            }
        }
        pairs.push((keyword.trim().into(), value));
        text = letters.as_str();
    }
    Ok(pairs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_mean_the_same() {
        let url = Address::parse("postgres://ann:a%20%27b@[::1]:7/books").unwrap();
        assert_eq!((url.password.as_str(), &url.hosts[0]), ("a 'b", &("::1".into(), 7)));
        let pairs = r"host=::1 port = 7 user=ann password='a \'b' dbname=books";
        assert_eq!(Address::parse(pairs).unwrap(), url);
    }

    #[test]
    fn nothing_is_ignored() {
        for rest in ["sslmode=require", "sslmode=verify-full", "options=x", "port=x", "user='a"] {
            assert!(Address::parse(&format!("host=a dbname=b {rest}")).is_err(), "{rest}");
        }
    }
}
