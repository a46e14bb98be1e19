//! `conclave import`.

use anyhow::{Context, Result};
use conclave_import::{Address, Options};
use conclave_instance::{Deployment, Directory};

use crate::WrongUsage;

pub fn run(directory: &Directory, options: Options) -> Result<()> {
    let source =
        Address::parse(&options.from).map_err(|error| WrongUsage(format!("--from: {error:#}")))?;
    let Deployment { config, password, .. } = directory.load()?;
    let host = |address: String| {
        let (host, port) = address.rsplit_once(':').context("an instance's address has no port")?;
        Ok((host.trim_matches(['[', ']']).to_owned(), port.parse()?))
    };
    let hosts =
        config.instances.iter().map(|it| host(it.sql.to_string())).collect::<Result<_>>()?;
    let authority = config.tls.then(|| directory.authority_path());
    let (user, database) = (config.user, config.database);
    let target = Address { hosts, user, password, database, authority };
    conclave_import::run(options, source, target, config.id.to_string())
}
