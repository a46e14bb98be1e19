//! Connections with `replication=database`. They take SQL like any other, and also the commands that use slots.

mod command;
mod transmit;

use std::collections::BTreeMap;

use bytes::BufMut;
use conclave_session::replication::{NewSlot, PLUGIN, in_doubt};
use conclave_session::{
    Client, CopyInput, Disconnected, Engine, Field, LoginDefaults, Request, Response,
    TransactionStatus,
};
use conclave_value::{Result, SqlError, SqlState, Type, parse_bool};
use futures::future::BoxFuture;

use self::command::{Command, SnapshotUse};
use crate::connection::Connection;
use crate::login::not_serving;
use crate::socket::End;

/// What such a connection keeps between its commands.
pub(crate) struct Replication {
    database: String,
    /// Keeps the snapshot of the slot that the last command has made.
    exported: Option<Box<dyn Send + Sync>>,
    temporary_slots: BTreeMap<String, Box<dyn Send + Sync>>,
}

impl Replication {
    /// `asked` is the startup parameter `replication`, and `engine` the role's handle.
    pub async fn admit(
        asked: Option<String>,
        engine: Engine,
        admission: &LoginDefaults,
    ) -> Result<Option<Box<Self>>> {
        match asked.as_deref().map(|it| (it, parse_bool(it))) {
            None | Some((_, Some(false))) => return Ok(None),
            Some(("database", _)) if !admission.is_for_maintenance => {
                engine.admit_to_feed().await?
            }
            Some(("database", _)) => {
                return Err(SqlError::unsupported("replication from the maintenance database"));
            }
            Some(_) => return Err(command::physical()),
        }
        Ok(Some(Box::new(Self {
            database: admission.database.clone(),
            exported: None,
            temporary_slots: BTreeMap::new(),
        })))
    }
}

impl Connection {
    fn replication(&mut self) -> &mut Replication {
        self.socket.replication.as_mut().expect("it is a replication connection")
    }

    /// Answers the batch and empties it, if it is a command.
    pub(crate) async fn answer_replication_command(&mut self) -> Result<(), End> {
        let [Request::Query(text)] = &self.batch[..] else { return Ok(()) };
        let Some(command) = Command::parse(text, self.session.context().encoding) else {
            return Ok(());
        };
        self.batch.clear();
        self.replication().exported = None;
        self.session.canceller().reset();
        let engine = match self.engine.clone() {
            Some(engine) => engine.admit_to_feed().await.map(|()| engine),
            None => Err(not_serving()),
        };
        let outcome = match (command, engine) {
            (Err(error), _) | (_, Err(error)) => Err(error),
            (Ok(Command::IdentifySystem), Ok(engine)) => {
                self.identify_system(&engine).await.map(|()| "IDENTIFY_SYSTEM")
            }
            (Ok(Command::CreateSlot { name, is_temporary, snapshot }), Ok(engine)) => self
                .create_slot(&engine, &name, is_temporary, snapshot)
                .await
                .map(|()| "CREATE_REPLICATION_SLOT"),
            (Ok(Command::DropSlot { name, waits }), Ok(engine)) => {
                self.drop_slot(&engine, &name, waits).await.map(|()| "DROP_REPLICATION_SLOT")
            }
            (Ok(Command::Start { name, options }), Ok(engine)) => {
                self.transmit(&engine, &name, options).await?.map(|()| "START_REPLICATION")
            }
        };
        self.socket.send(outcome.map_or_else(Response::Error, Response::Complete));
        self.socket.ready(self.session.status());
        Ok(())
    }

    /// Fails if a command on `engine` must end.
    fn require_service(&self, engine: &Engine) -> Result<()> {
        self.session.canceller().reason().map_or(Ok(()), Err)?;
        let serves =
            self.require_welcome().is_ok() && self.engine.as_ref().is_some_and(|it| it.is(engine));
        if serves { Ok(()) } else { Err(not_serving()) }
    }

    async fn unless_interrupted<T>(
        &mut self,
        engine: &Engine,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                () = self.registration.signal.notified() => self.catch_up(),
                () = self.runtime.sleep(transmit::LOOK_INTERVAL) => {}
            }
            self.require_service(engine)?;
            if self.socket.has_gone() {
                return Err(SqlError::new(SqlState::CONNECTION_FAILURE, "the client has gone"));
            }
        }
    }

    fn send_row(&mut self, columns: [(&str, Type, Option<&str>); 4]) -> Result<()> {
        let fields = columns.map(|(name, base, _)| Field::new(name, base));
        self.socket.send(Response::RowDescription(fields.into(), Default::default()));
        let mut row = Vec::from((columns.len() as u16).to_be_bytes());
        for (.., text) in columns {
            let mut bytes = Vec::from(text.unwrap_or_default());
            self.session.context().encoding.convert_from(0, &mut bytes)?;
            row.put_i32(text.map_or(-1, |_| bytes.len() as i32));
            row.extend(bytes);
        }
        self.socket.send(Response::Row(&row));
        Ok(())
    }

    async fn identify_system(&mut self, engine: &Engine) -> Result<()> {
        let position = self.unless_interrupted(engine, engine.slots()?.current_lsn()).await?;
        let (system, database) = (
            engine.database().membership().view().timeline.id >> 1,
            self.replication().database.clone(),
        );
        self.send_row([
            ("systemid", Type::Text, Some(&system.to_string())),
            ("timeline", Type::Int4, Some("1")),
            ("xlogpos", Type::Text, Some(&position.to_string())),
            ("dbname", Type::Text, Some(&database)),
        ])
    }

    async fn create_slot(
        &mut self,
        engine: &Engine,
        name: &str,
        is_temporary: bool,
        usage: SnapshotUse,
    ) -> Result<()> {
        match (usage, self.session.status()) {
            (SnapshotUse::Use, TransactionStatus::Open)
            | (SnapshotUse::Export, TransactionStatus::Idle)
            | (SnapshotUse::Nothing, _) => {}
            _ => {
                let rule = "a slot's snapshot can be used only inside a transaction, and exported only outside";
                return Err(SqlError::new(SqlState::INVALID_TRANSACTION_STATE, rule));
            }
        }
        let (slots, pid) = (engine.slots()?, self.session.list_in(engine).0);
        let is_exported = usage == SnapshotUse::Export;
        let creating = slots.create(name, pid, is_temporary, is_exported);
        let NewSlot { start, snapshot, tenure } =
            self.unless_interrupted(engine, creating).await?.await?;
        let snapshot_name = snapshot.name();
        if usage == SnapshotUse::Use {
            let (text, mut errors) =
                (format!("SET TRANSACTION SNAPSHOT '{snapshot_name}'"), OnlyErrors(None));
            _ = self
                .session
                .run(Some(engine), &mut vec![Request::Query(text.into())], &mut errors)
                .await;
            if let Some(error) = errors.0 {
                return self.drop_slot(engine, name, false).await.map_err(in_doubt).and(Err(error));
            }
        }
        self.replication().exported = is_exported.then(|| Box::new(snapshot) as _);
        self.replication().temporary_slots.extend(tenure.map(|it| (name.to_owned(), it)));
        self.send_row([
            ("slot_name", Type::Text, Some(name)),
            ("consistent_point", Type::Text, Some(&start.to_string())),
            ("snapshot_name", Type::Text, is_exported.then_some(&snapshot_name)),
            ("output_plugin", Type::Text, Some(PLUGIN)),
        ])
    }

    async fn drop_slot(&mut self, engine: &Engine, name: &str, waits: bool) -> Result<()> {
        let (slots, pid) = (engine.slots()?, self.session.list_in(engine).0);
        let removal = async {
            loop {
                match slots.remove(name, pid).await {
                    // Each attempt waits for a while.
                    Err(error) if waits && error.state == SqlState::OBJECT_IN_USE => {}
                    outcome => return outcome,
                }
            }
        };
        self.unless_interrupted(engine, removal).await?.await?;
        self.replication().temporary_slots.remove(name);
        Ok(())
    }
}

/// Takes the answers to a statement that the client has not sent.
struct OnlyErrors(Option<SqlError>);

impl Client for OnlyErrors {
    fn send(&mut self, response: Response<'_>) {
        if let Response::Error(error) = response {
            self.0 = Some(error);
        }
    }

    fn ready(&mut self, _: TransactionStatus) {}

    fn flush(&mut self) -> BoxFuture<'_, Result<(), Disconnected>> {
        Box::pin(async { Ok(()) })
    }

    fn copy_input(&mut self) -> BoxFuture<'_, Result<CopyInput, Disconnected>> {
        Box::pin(async { Err(Disconnected) })
    }
}
