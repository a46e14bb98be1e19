//! Whose archive a place holds, and by which name the cluster knows it.
//!
//! A path does not name an archive: two hosts may each have a directory there. So the first archiver leaves a file
//! with its database and a random tag, which ends the name. Of several that begin at once, only one makes that file.

use conclave_stream::{Kind, Order, Reach, Request, Survey};
use serde::{Deserialize, Serialize};

use super::END;
use crate::manifest::{self, Description};
use crate::take::{Job, decode};
use crate::{Error, Result, Series, Settings, Source, Store};

/// Release 0.4 refuses a place with any file that it does not know, unless its name begins so.
const FILE: &str = "end-of-stream.owner";

#[derive(Serialize, Deserialize)]
struct Owner {
    database: u32,
    /// Absent if the archive began below level 5.
    tag: Option<u32>,
}

impl Description for Owner {
    const FORMAT: u32 = 7;
}

impl Owner {
    async fn of(store: &dyn Store) -> Result<Option<Self>> {
        manifest::read(store, &store.list().await?, FILE).await
    }

    fn name_at(&self, path: &str) -> String {
        self.tag.map_or_else(|| path.to_owned(), |tag| format!("{path}#{tag:08x}"))
    }
}

/// Makes the store at `path` this database's, unless it is another's. Returns the archive's name.
pub(super) async fn claim(job: &Job, path: &str) -> Result<String> {
    job.earlier_draft().await?;
    let (store, database) = (&*job.store, job.survey().await?.database);
    let fresh = Owner { database, tag: Some(job.runtime.random() as u32) };
    let files = store.list().await?;
    if !files.contains_key(FILE) {
        let first = Owner { tag: fresh.tag.filter(|_| !files.contains_key(END)), ..fresh };
        store.put_if_absent(FILE.into(), manifest::encode(&first)).await?;
    }
    match Owner::of(store).await {
        Ok(Some(owner)) if owner.database == database => return Ok(owner.name_at(path)),
        Ok(_) if Series::read(store).await?.latest().is_none_or(|it| it.database != database) => {
            return Err(Error::OtherDatabase);
        }
        Err(error) if !error.may_be_rot() => return Err(error),
        // It has rotted, or a backup of this database came before any of its writer's.
        _ => store.put(FILE.into(), manifest::encode(&fresh)).await?,
    }
    Ok(fresh.name_at(path))
}

/// Has the cluster keep nothing more for the archive at `path`, whose `store` may be gone. Returns its name, if there was one.
pub async fn end_archive(
    source: &dyn Source,
    (store, path): (Option<&dyn Store>, &str),
    settings: &Settings,
) -> Result<Option<String>> {
    let ask = |order| source.ask(crate::Request::Stream(Request::Order(order)), settings.patience);
    let forget = async |name: String| {
        let was_known: bool = decode(&ask(Order::Unsubscribe(name.clone())).await?)?;
        Ok(was_known.then_some(name))
    };
    let owner = if let Some(store) = store { Owner::of(store).await.ok().flatten() } else { None };
    let own = owner.map(|it| it.name_at(path));
    if let Some(untagged) = path.strip_suffix('#').or(own.as_deref().filter(|&it| it == path)) {
        return forget(untagged.to_owned()).await;
    }
    let Survey { status, .. } = decode(&ask(Order::Survey(Reach::AsItIs)).await?)?;
    let may_be_meant = |name: &&str| match &own {
        _ if *name == path => true,
        Some(own) => own == name,
        None => name.rsplit_once('#').is_some_and(|it| it.0 == path),
    };
    match Vec::from_iter(status.of_kind(Kind::Archive).map(|it| it.0).filter(may_be_meant))[..] {
        [] => Ok(None),
        [name] => forget(name.to_owned()).await,
        ref names => {
            let spelt = Vec::from_iter(
                names.iter().map(|&it| if it == path { format!("{it}#") } else { it.into() }),
            );
            Err(Error::Refused(format!("it has several; name one of {}", spelt.join(", "))))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_the_owner() {
        let bytes = manifest::encode(&Owner { database: 5, tag: Some(9) });
        assert_eq!(bytes[..bytes.len() - 4], *b"CONCLAVE BACKUP\n\x07\0\0\0\x05\x01\x09");
    }

    #[test]
    fn fuzz_owners() {
        conclave_simulator::fuzz_codec!(Owner);
    }
}
