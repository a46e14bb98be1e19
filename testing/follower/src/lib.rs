//! A strict client of the feed, for the simulator and the audit. It shares no code with the server's side.
//!
//! It copies a publication's tables from a slot's snapshot and follows the slot. At any time, also under load, it can
//! make a second slot, follow the first up to where that starts, and demand the very rows of its snapshot.

mod replica;

use std::sync::Arc;

use bytes::Buf;
use conclave_bench::{Connection, Dialer, Failure};
use conclave_runtime::Runtime;

use crate::replica::take_text;
pub use crate::replica::{Replica, Row};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error("the feed is wrong: {0}")]
    Wrong(String),
}

impl Error {
    pub fn is(&self, code: &str) -> bool {
        matches!(self, Self::Failed(failure) if failure.code() == Some(code))
    }

    /// Whether a failure, a client that has vanished, or large work beside a copy explains it.
    pub fn may_pass(&self) -> bool {
        let codes = ["57P01", "57P03", "08007", "40001", "72000", "55006", "22023"];
        matches!(self, Self::Failed(Failure::Lost(_))) || codes.iter().any(|code| self.is(code))
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// Each of its futures may be dropped at any point, as if the client had been killed.
pub struct Follower {
    runtime: Runtime,
    dialer: Arc<Dialer>,
    /// That of its slot, and of its publication.
    name: &'static str,
    /// Absent until it has begun.
    pub replica: Option<Replica>,
    /// Whether it confirms what it has applied.
    pub confirms: bool,
}

pub fn parse_lsn(text: &str) -> u64 {
    text.split('/')
        .fold(0, |high, half| high << 32 | u64::from_str_radix(half, 16).expect("a position"))
}

/// The rows of all the statements.
pub async fn query(connection: &mut Connection, sql: &str) -> Result<Vec<Row>> {
    connection.query(|body| body.extend(sql.bytes()));
    let (mut names, mut rows) = (Vec::new(), Vec::new());
    loop {
        match connection.receive().await? {
            (b'T', mut body) => {
                names = Vec::from_iter(
                    (0..body.get_u16())
                        .map(|_| (replica::take_string(&mut body), body.advance(18)).0),
                )
            }
            (b'D', mut body) => {
                body.advance(2);
                rows.push(names.iter().map(|name| (name.clone(), take_text(&mut body))).collect());
            }
            (b'E', fields) => {
                let failure = Failure::parse(fields);
                drop(connection.finish(|_| ()).await);
                return Err(failure.into());
            }
            (b'Z', _) => return Ok(rows),
            _ => {}
        }
    }
}

fn field<'r>(row: &'r Row, name: &str) -> &'r str {
    row[name].as_deref().expect("it is not null")
}

impl Follower {
    pub fn new(runtime: &Runtime, dialer: Arc<Dialer>, name: &'static str) -> Self {
        Self { runtime: runtime.clone(), dialer, name, replica: None, confirms: true }
    }

    pub async fn connect(&self, instance: u16) -> Result<Connection> {
        Ok(self
            .dialer
            .connect_with(&self.runtime, usize::from(instance) - 1, ("replication", "database"))
            .await?)
    }

    /// Makes its slot anew on one instance, and copies the tables on another.
    pub async fn begin(&mut self, instance: u16, other: u16) -> Result<()> {
        self.replica = None;
        self.drop_slot(instance).await?;
        let (mut maker, mut copier) = (self.connect(instance).await?, self.connect(other).await?);
        let slot =
            &query(&mut maker, &format!("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput", self.name))
                .await?[0];
        let import = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{}'",
            field(slot, "snapshot_name")
        );
        query(&mut copier, &import).await?;
        drop(maker);
        self.replica = Some(self.copy(&mut copier, slot).await?);
        Ok(())
    }

    pub async fn drop_slot(&self, instance: u16) -> Result<()> {
        match query(
            &mut self.connect(instance).await?,
            &format!("DROP_REPLICATION_SLOT {}", self.name),
        )
        .await
        {
            Err(error) if !error.is("42704") => Err(error),
            _ => Ok(()),
        }
    }

    async fn copy(&self, connection: &mut Connection, slot: &Row) -> Result<Replica> {
        let mut replica = Replica::at(parse_lsn(field(slot, "consistent_point")));
        let list = format!(
            "SELECT relid, relid::regclass AS name FROM pg_get_publication_tables('{}')",
            self.name
        );
        for table in query(connection, &list).await? {
            let rows = query(connection, &format!("TABLE {}", field(&table, "name"))).await?;
            replica.load(
                field(&table, "relid").parse().expect("an oid"),
                field(&table, "name"),
                rows,
            );
        }
        query(connection, "COMMIT").await.map(|_| replica)
    }

    /// Applies just the transactions before `end`. Half of the time it asks for all that it has not confirmed.
    pub async fn follow(&mut self, instance: u16, end: u64) -> Result<()> {
        let (mut connection, name) = (self.connect(instance).await?, self.name);
        let replica = self.replica.as_mut().expect("it has begun");
        let from = if self.runtime.random_in(0..2) == 0 { 0 } else { replica.position };
        let options = format!("proto_version '1', publication_names '{name}', messages 'true'");
        connection.query(|body| {
            body.extend(
                format!(
                    "START_REPLICATION SLOT {name} LOGICAL {:X}/{:X} ({options})",
                    from >> 32,
                    from as u32
                )
                .bytes(),
            )
        });
        replica.reconnect();
        while replica.position < end {
            match connection.receive().await? {
                (b'd', [b'w', header @ ..]) => {
                    let (position, message) = ((&header[..8]).get_u64(), &header[24..]);
                    if message[0] == b'B' && (&message[1..]).get_u64() >= end {
                        break;
                    }
                    replica.take(position, message).map_err(Error::Wrong)?;
                }
                (b'd', [b'k', rest @ ..]) => {
                    replica.position = replica.position.max((&rest[..8]).get_u64());
                    let flushed = if self.confirms { replica.position } else { 0 };
                    let numbers = [flushed, flushed, flushed, 0].map(u64::to_be_bytes);
                    connection.send(Some(b'd'), |body| {
                        body.extend([b"r", numbers.as_flattened(), &[0]].concat())
                    });
                }
                (b'E', fields) => return Err(Failure::parse(fields).into()),
                _ => {}
            }
        }
        Ok(())
    }

    pub async fn compare(&mut self, instance: u16) -> Result<()> {
        let mut connection = self.connect(instance).await?;
        query(&mut connection, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        let create = format!(
            "CREATE_REPLICATION_SLOT t{} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use')",
            self.runtime.random()
        );
        let slot = &query(&mut connection, &create).await?[0];
        let truth = self.copy(&mut connection, slot).await?;
        drop(connection);
        self.follow(instance, truth.position).await?;
        self.replica.as_ref().expect("it has begun").agrees_with(&truth).map_err(Error::Wrong)
    }
}
