//! What a client has been told in the course of one batch, by whichever way that has left.

use conclave_plan::protocol::{
    ChangeStage, Client, CopyInput, Disconnected, Response, TransactionStatus,
};
use conclave_value::SqlError;
use futures::future::BoxFuture;
use smallvec::SmallVec;

use crate::counting::rows_of;

pub(super) struct Told<'a> {
    client: &'a mut dyn Client,
    /// It has been asked for the data of a `COPY`.
    pub to_copy: bool,
    pub error: Option<SqlError>,
    /// The rows of each statement that has ended or paused, until it is counted.
    pub ends: SmallVec<[u64; 4]>,
    /// Since the last of those.
    rows: u64,
}

impl<'a> Told<'a> {
    pub fn new(client: &'a mut dyn Client) -> Self {
        Self { client, to_copy: false, error: None, ends: SmallVec::new(), rows: 0 }
    }

    fn end_statement(&mut self, rows: u64) {
        self.ends.push(rows);
        self.rows = 0;
    }
}

impl Client for Told<'_> {
    fn send(&mut self, response: Response<'_>) {
        match &response {
            Response::CopyIn { .. } => self.to_copy = true,
            Response::Error(error) => self.error = Some(error.clone()),
            Response::Row(_) => self.rows += 1,
            Response::PortalSuspended | Response::EmptyQuery => self.end_statement(self.rows),
            Response::Complete(tag) => self.end_statement(rows_of(tag)),
            _ => {}
        }
        self.client.send(response);
    }

    fn ready(&mut self, status: TransactionStatus) {
        self.client.ready(status);
    }

    fn flush(&mut self) -> BoxFuture<'_, Result<(), Disconnected>> {
        self.client.flush()
    }

    fn copy_input(&mut self) -> BoxFuture<'_, Result<CopyInput, Disconnected>> {
        self.client.copy_input()
    }

    fn audit_change(&mut self, change: &str, stage: ChangeStage) {
        self.client.audit_change(change, stage);
    }

    fn note_parsed(&mut self) {
        self.client.note_parsed();
    }

    fn has_gone(&mut self) -> bool {
        self.client.has_gone()
    }
}
