//! Carries the sequences over. No trigger stops `nextval`, so they are held from their reading until
//! the user has been told of the switch.

use std::time::Instant;

use anyhow::{Result, ensure};

use crate::catalog::OWN;
use crate::client::{Client, Failure, literal};
use crate::fence::{self, GRACE, IS_HERE};
use crate::state::State;

/// So many are named in one request.
const CHUNK: usize = 100;

/// A sequence's name, `last_value` and `is_called`.
pub type Reading = [String; 3];

/// No sequence of the source moves while this connection lives.
pub struct Hold {
    client: Client,
    /// Their rows in `pg_locks`.
    locks: String,
}

impl Hold {
    /// As at the fence, a transaction that keeps one for too long is ended.
    pub fn take(mut client: Client, deadline: Instant) -> Result<Self> {
        let all: Vec<[_; 3]> = client.texts(&format!(
            "{OWN} SELECT oid, oid::regclass, seqcache FROM r JOIN pg_sequence ON seqrelid = oid"
        ))?;
        let oids = Vec::from_iter(all.iter().map(|[oid, ..]| oid.as_str())).join(",");
        let locks = format!(
            "FROM pg_locks WHERE relation = ANY ('{{{oids}}}') AND {IS_HERE} AND mode = 'RowExclusiveLock'
            AND pid <> pg_backend_pid()"
        );
        client.query(&format!("BEGIN; SET LOCAL lock_timeout = {}", GRACE.as_millis()))?;
        for chunk in all.chunks(CHUNK) {
            // `LOCK` refuses a sequence. This changes nothing, and is never committed.
            let alter = chunk
                .iter()
                .map(|[_, name, cache]| format!("ALTER SEQUENCE {name} CACHE {cache};"));
            let alter = format!("SAVEPOINT s; {} RELEASE s", String::from_iter(alter));
            while let Err(error) = client.query(&alter) {
                if !["55P03", "40P01"].contains(&Failure::code_of(&error)) {
                    return Err(error);
                }
                let stuck = "a transaction keeps a sequence of the source; see pg_prepared_xacts";
                ensure!(Instant::now() < deadline, Failure::transient(stuck));
                client.query("ROLLBACK TO s; RELEASE s")?;
                fence::end_writers(&mut client, &format!("{locks} AND granted"))?;
            }
        }
        Ok(Self { client, locks })
    }

    /// It fails if the hold has been lost.
    pub fn read(&mut self) -> Result<Vec<Reading>> {
        read_all(&mut self.client)
    }

    /// Those who have been waiting for a number get an error, if this role may cancel them.
    pub fn release(mut self) {
        let waiting = format!("SELECT pg_cancel_backend(pid) {} AND NOT granted", self.locks);
        drop((self.client.query(&waiting), self.client.query("ROLLBACK")));
    }
}

pub fn read_all(source: &mut Client) -> Result<Vec<Reading>> {
    let names = format!("{OWN} SELECT oid::regclass FROM r WHERE relkind = 'S' ORDER BY oid");
    let names = source.texts::<1>(&names)?.into_flattened();
    read(source, &names)
}

pub fn read(client: &mut Client, names: &[String]) -> Result<Vec<Reading>> {
    let select =
        |name: &String| format!("SELECT {}, last_value, is_called FROM {name};", literal(name));
    let mut all = Vec::new();
    for names in names.chunks(CHUNK) {
        all.extend(client.texts(&String::from_iter(names.iter().map(select)))?);
    }
    Ok(all)
}

pub fn set(target: &mut Client, state: &State, readings: &[Reading]) -> Result<()> {
    // Nothing undoes `setval`, so each statement looks for itself whether its attempt is current.
    let set = |reading: &Reading| {
        let ([name, value, is_called], guard) =
            (reading.each_ref().map(|it| literal(it)), state.is_current());
        format!(
            "SELECT setval({name}, {value}, {is_called}) FROM conclave_import.state WHERE {guard};"
        )
    };
    for readings in readings.chunks(CHUNK) {
        let count = target.query(&String::from_iter(readings.iter().map(set)))?.rows.len();
        ensure!(count == readings.len(), Failure::transient("the import was claimed anew"));
    }
    Ok(())
}

/// How a reading is noted.
pub fn line([name, value, is_called]: &Reading) -> String {
    format!("{value} {is_called} {name:?}")
}
