//! Turns a statement's rows into answers, and streams those that are too many to hold.

use std::io::Write;
use std::mem::take;
use std::sync::Arc;

use conclave_value::Value;
use conclave_value::copy::{CopyEncoder, CopyOptions};

use super::load::copy_format;
use super::{Cursor, Executor, Frame, Outcome, RowStore};
use crate::plan::{Body, Plan, Query};
use crate::stop::{Flow, Stop, fail};
use crate::{Field, Format, Formats, Response};

/// A statement whose client takes its rows a few at a time.
pub(crate) struct Portal {
    pub id: u64,
    /// The number of the statement that opened it.
    pub statement: u32,
    plan: Arc<Plan>,
    formats: Formats,
    frame: Frame,
    cursor: Cursor,
    /// If it has run to its end: its rows, how many have been sent, and its outcome.
    stored: Option<(RowStore, usize, Outcome)>,
}

impl Executor<'_> {
    /// Runs a client's statement and answers with all its rows.
    pub(crate) async fn answer(
        &mut self,
        plan: &Plan,
        arguments: &[Value],
        formats: &Formats,
    ) -> Flow<()> {
        let mut frame = Frame::new(arguments, plan.slot_count);
        let fields = plan.fields.as_deref().unwrap_or_default();
        let outcome = match &plan.body {
            Body::Query(query) if plan.preludes.is_empty() => {
                self.enter(&plan.uses, &mut frame)?;
                let mut cursor = Cursor::Fresh;
                let sending =
                    self.send_rows(plan, query, formats, (&mut cursor, &mut frame), u64::MAX);
                Outcome::counted("SELECT", Box::pin(sending).await?)
            }
            Body::CopyOut(query, options) if plan.preludes.is_empty() => {
                Box::pin(self.copy_out(plan, query, options, &mut frame)).await?
            }
            _ => {
                let mut rows = RowStore::default();
                let outcome = self.run(plan, &mut frame, &mut rows, usize::MAX).await?;
                for position in 0..rows.len() {
                    self.put_row(fields, formats, rows.get(position).expect("it is there"))?;
                    self.relieve(false).await?;
                }
                outcome
            }
        };
        self.complete(outcome)
    }

    pub(crate) fn complete(&mut self, outcome: Outcome) -> Flow<()> {
        let Some(count) = outcome.count else {
            return self.work.answers.put(&Response::Complete(outcome.verb));
        };
        let tag = &mut self.work.value;
        tag.clear();
        write!(tag, "{} {count}", outcome.verb).expect("a vector takes anything");
        self.work.answers.put(&Response::Complete(str::from_utf8(tag).expect("it was text")))
    }

    /// Returns how many rows there were, up to `limit`.
    async fn send_rows(
        &mut self,
        plan: &Plan,
        query: &Query,
        formats: &Formats,
        (cursor, frame): (&mut Cursor, &mut Frame),
        limit: u64,
    ) -> Flow<u64> {
        let (mut count, mut row) = (0, Vec::new());
        while count < limit && self.next_output(query, cursor, frame, &mut row).await? {
            self.put_row(plan.fields.as_deref().unwrap_or_default(), formats, &row)?;
            self.relieve(plan.uses.scans).await?;
            count += 1;
        }
        Ok(count)
    }

    async fn next_output(
        &mut self,
        query: &Query,
        cursor: &mut Cursor,
        frame: &mut Frame,
        row: &mut Vec<Value>,
    ) -> Flow<bool> {
        if !self.next(&query.node, cursor, frame).await? {
            return Ok(false);
        }
        row.clear();
        for output in &query.outputs {
            row.push(self.value(output, frame).await?);
        }
        Ok(true)
    }

    pub(crate) fn put_row(
        &mut self,
        fields: &[Field],
        formats: &Formats,
        row: &[Value],
    ) -> Flow<()> {
        let (body, context) = (&mut self.work.value, &self.work.context);
        body.clear();
        body.extend((row.len() as u16).to_be_bytes());
        for (position, (value, field)) in row.iter().zip(fields).enumerate() {
            body.extend((-1i32).to_be_bytes());
            if value.is_null() {
                continue;
            }
            let start = body.len();
            match formats.of(position) {
                Format::Text => value.write_text(context, body),
                Format::Binary => value.write_binary(field.declared.base, body),
            }
            if body.len() > self.engine.settings().operator_memory_bytes {
                fail!(PROGRAM_LIMIT_EXCEEDED, "a row of the result is too long");
            }
            let length = (body.len() - start) as u32;
            body[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
        self.work.answers.put(&Response::Row(body))
    }

    async fn copy_out(
        &mut self,
        plan: &Plan,
        query: &Query,
        options: &CopyOptions,
        frame: &mut Frame,
    ) -> Flow<Outcome> {
        self.enter(&plan.uses, frame)?;
        let columns =
            plan.fields.iter().flatten().map(|field| (field.name.clone(), field.declared.base));
        let encoder = CopyEncoder::new(options.clone(), columns.collect());
        let (format, columns) = (copy_format(options), query.outputs.len() as u16);
        self.work.answers.put(&Response::CopyOut { format, columns })?;
        let (mut cursor, mut row, mut data, mut count) = (Cursor::Fresh, Vec::new(), Vec::new(), 0);
        encoder.write_header(&mut data);
        // Clients take each message of text for one line, but expect a binary header with a row.
        if format == Format::Text {
            self.put_copy_data(&mut data)?;
        }
        while self.next_output(query, &mut cursor, frame, &mut row).await? {
            encoder.write_row(&row, &self.work.context, &mut data);
            self.put_copy_data(&mut data)?;
            self.relieve(plan.uses.scans).await?;
            count += 1;
        }
        encoder.write_trailer(&mut data);
        self.put_copy_data(&mut data)?;
        self.work.answers.put(&Response::CopyDone)?;
        Ok(Outcome::counted("COPY", count))
    }

    fn put_copy_data(&mut self, data: &mut Vec<u8>) -> Flow<()> {
        if !data.is_empty() {
            self.work.answers.put(&Response::CopyData(data))?;
            data.clear();
        }
        Ok(())
    }

    /// Passes the answers on if they have grown too many to hold. `is_scanning` says that many
    /// more rows may yet be read.
    #[inline]
    pub(crate) async fn relieve(&mut self, is_scanning: bool) -> Flow<()> {
        let (held, settings) = (self.work.answers.held().len(), self.engine.settings());
        if held < settings.stream_chunk_bytes {
            return Ok(());
        }
        self.identity()?;
        self.work.weigh(self.engine, self.depth + self.work.nesting)?;
        if is_scanning {
            self.move_to_snapshot()?;
        }
        // What has left cannot be taken back, so a transaction that may yet meet a conflict holds on.
        if held < settings.held_answer_bytes && !self.work.transaction.is_on_snapshot() {
            return Ok(());
        }
        Box::pin(self.pass_on()).await
    }

    /// Has a transaction that only reads run again on a snapshot, where no conflict can reach it.
    fn move_to_snapshot(&mut self) -> Flow<()> {
        let work = &mut *self.work;
        if work.expects_writes || work.wants_snapshot || work.transaction.is_on_snapshot() {
            return Ok(());
        }
        work.wants_snapshot = true;
        Err(Stop::Conflict)
    }

    /// Sends the answers so far, in the middle of a statement.
    pub(super) async fn pass_on(&mut self) -> Flow<()> {
        let origin = self.origin.as_mut().ok_or(Stop::Declined)?;
        self.work.transaction.confirm().await?;
        self.work.answers.deliver(origin.client, &self.work.configuration, true);
        self.work.answered_steps = self.work.step;
        self.await_client(|client| client.flush()).await?;
        self.check_interrupts()
    }

    /// Runs a client's statement, answers with at most `limit` rows, and keeps the rest for later.
    pub(crate) async fn open_portal(
        &mut self,
        id: u64,
        plan: &Arc<Plan>,
        arguments: &[Value],
        formats: &Formats,
        limit: u32,
    ) -> Flow<()> {
        let (mut frame, mut stored) = (Frame::new(arguments, plan.slot_count), None);
        if matches!(plan.body, Body::Query(_)) && plan.preludes.is_empty() {
            self.enter(&plan.uses, &mut frame)?;
        } else {
            let mut rows = RowStore::default();
            let outcome = self.run(plan, &mut frame, &mut rows, usize::MAX).await?;
            stored = Some((rows, 0, outcome));
        }
        let (statement, plan, formats) = (self.work.statement, plan.clone(), formats.clone());
        self.work.portals.push(Portal {
            id,
            statement,
            plan,
            formats,
            frame,
            cursor: Cursor::Fresh,
            stored,
        });
        self.resume_portal(id, limit).await
    }

    /// Answers with up to `limit` more rows, or with all that are left if it is zero.
    pub(crate) async fn resume_portal(&mut self, id: u64, limit: u32) -> Flow<()> {
        let Some(position) = self.work.portals.iter().position(|portal| portal.id == id) else {
            return self.complete(Outcome::counted("SELECT", 0));
        };
        let mut portal = self.work.portals.swap_remove(position);
        let Portal { plan, formats, frame, cursor, stored, .. } = &mut portal;
        let limit = if limit == 0 { u64::MAX } else { limit.into() };
        let (count, outcome) = match (stored, &plan.body) {
            (None, Body::Query(query)) => (
                self.send_rows(plan, query, formats, (cursor, frame), limit).await?,
                Outcome::counted("SELECT", 0),
            ),
            (None, _) => unreachable!("only a query is left running"),
            (Some((rows, sent, outcome)), _) => {
                let mut count = 0;
                while let Some(row) = rows.get(*sent).filter(|_| count < limit) {
                    self.put_row(plan.fields.as_deref().unwrap_or_default(), formats, row)?;
                    self.relieve(false).await?;
                    (*sent, count) = (*sent + 1, count + 1);
                }
                (count, *outcome)
            }
        };
        if count < limit {
            return self.complete(Outcome { count: outcome.count.map(|_| count), ..outcome });
        }
        if portal.stored.is_none() && portal.plan.uses.scans && self.work.is_interactive {
            self.move_to_snapshot()?;
        }
        self.work.portals.push(portal);
        self.work.answers.put(&Response::PortalSuspended)
    }

    /// Runs the open portals to their ends, so that they do not see what is about to change.
    pub(crate) async fn drain_portals(&mut self) -> Flow<()> {
        for mut portal in take(&mut self.work.portals) {
            if let (None, Body::Query(query)) = (&portal.stored, &portal.plan.body) {
                let mut rows = RowStore::default();
                while self.next(&query.node, &mut portal.cursor, &mut portal.frame).await? {
                    self.add_row(&query.outputs, &mut portal.frame, &mut rows).await?;
                }
                portal.stored = Some((rows, 0, Outcome::counted("SELECT", 0)));
            }
            self.work.portals.push(portal);
        }
        Ok(())
    }
}
