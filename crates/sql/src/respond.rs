//! Turns a statement's rows into answers, and streams those that are too many to hold.

use std::io::Write;
use std::mem::take;
use std::sync::Arc;

use conclave_value::Value;
use conclave_value::copy::{CopyEncoder, CopyOptions};

use crate::change::copy_format;
use crate::execute::{Cursor, Executor, Frame, Outcome, Portal, RowStore};
use crate::plan::{Body, Plan, Query};
use crate::routine::run_statement;
use crate::stop::{Flow, fail};
use crate::{Field, Format, Formats, Response};

/// Answers one of a client's statements.
pub(crate) struct Responder<'e, 'a> {
    executor: &'e mut Executor<'a>,
}

impl<'e, 'a> Responder<'e, 'a> {
    pub fn new(executor: &'e mut Executor<'a>) -> Self {
        Self { executor }
    }

    /// Runs a client's statement and answers with all its rows.
    pub async fn answer(
        &mut self,
        plan: &Plan,
        arguments: &[Value],
        formats: &Formats,
    ) -> Flow<()> {
        let mut frame = Frame::new(arguments, plan.slot_count);
        let fields = plan.fields.as_deref().unwrap_or_default();
        let outcome = match &plan.body {
            Body::Query(query) if plan.preludes.is_empty() => {
                self.executor.enter(&plan.uses, &mut frame)?;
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
                let outcome =
                    run_statement(self.executor, plan, &mut frame, &mut rows, usize::MAX).await?;
                for position in 0..rows.len() {
                    self.put_row(fields, formats, rows.get(position).expect("it is there"))?;
                    self.executor.relieve(false).await?;
                }
                outcome
            }
        };
        self.complete(outcome)
    }

    pub fn complete(&mut self, outcome: Outcome) -> Flow<()> {
        let Some(count) = outcome.count else {
            return self.executor.work.answers.put(&Response::Complete(outcome.verb));
        };
        let tag = &mut self.executor.work.value;
        tag.clear();
        write!(tag, "{} {count}", outcome.verb).expect("a vector takes anything");
        self.executor
            .work
            .answers
            .put(&Response::Complete(str::from_utf8(tag).expect("it was text")))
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
            self.executor.relieve(plan.uses.scans).await?;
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
        if !cursor.next_inline(&query.node, self.executor, frame).await? {
            return Ok(false);
        }
        row.clear();
        for output in &query.outputs {
            row.push(self.executor.value(output, frame).await?);
        }
        Ok(true)
    }

    pub fn put_row(&mut self, fields: &[Field], formats: &Formats, row: &[Value]) -> Flow<()> {
        let (body, context) = (&mut self.executor.work.value, &self.executor.work.context);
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
            if body.len() > self.executor.engine.settings().operator_memory_bytes {
                fail!(PROGRAM_LIMIT_EXCEEDED, "a row of the result is too long");
            }
            let length = (body.len() - start) as u32;
            body[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
        self.executor.work.answers.put(&Response::Row(body))
    }

    async fn copy_out(
        &mut self,
        plan: &Plan,
        query: &Query,
        options: &CopyOptions,
        frame: &mut Frame,
    ) -> Flow<Outcome> {
        self.executor.enter(&plan.uses, frame)?;
        let columns =
            plan.fields.iter().flatten().map(|field| (field.name.clone(), field.declared.base));
        let encoder = CopyEncoder::new(options.clone(), columns.collect());
        let (format, columns) = (copy_format(options), query.outputs.len() as u16);
        self.executor.work.answers.put(&Response::CopyOut { format, columns })?;
        let (mut cursor, mut row, mut data, mut count) = (Cursor::Fresh, Vec::new(), Vec::new(), 0);
        encoder.write_header(&mut data);
        // Clients take each message of text for one line, but expect a binary header with a row.
        if format == Format::Text {
            self.put_copy_data(&mut data)?;
        }
        while self.next_output(query, &mut cursor, frame, &mut row).await? {
            encoder.write_row(&row, &self.executor.work.context, &mut data);
            self.put_copy_data(&mut data)?;
            self.executor.relieve(plan.uses.scans).await?;
            count += 1;
        }
        encoder.write_trailer(&mut data);
        self.put_copy_data(&mut data)?;
        self.executor.work.answers.put(&Response::CopyDone)?;
        Ok(Outcome::counted("COPY", count))
    }

    fn put_copy_data(&mut self, data: &mut Vec<u8>) -> Flow<()> {
        if !data.is_empty() {
            self.executor.work.answers.put(&Response::CopyData(data))?;
            data.clear();
        }
        Ok(())
    }

    /// Runs a client's statement, answers with at most `limit` rows, and keeps the rest for later.
    pub async fn open_portal(
        &mut self,
        id: u64,
        plan: &Arc<Plan>,
        arguments: &[Value],
        formats: &Formats,
        limit: u32,
    ) -> Flow<()> {
        let (mut frame, mut stored) = (Frame::new(arguments, plan.slot_count), None);
        if matches!(plan.body, Body::Query(_)) && plan.preludes.is_empty() {
            self.executor.enter(&plan.uses, &mut frame)?;
        } else {
            let mut rows = RowStore::default();
            let outcome =
                run_statement(self.executor, plan, &mut frame, &mut rows, usize::MAX).await?;
            stored = Some((rows, 0, outcome));
        }
        let (statement, plan, formats) =
            (self.executor.work.statement, plan.clone(), formats.clone());
        self.executor.work.portals.push(Portal {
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
    pub async fn resume_portal(&mut self, id: u64, limit: u32) -> Flow<()> {
        let Some(position) = self.executor.work.portals.iter().position(|portal| portal.id == id)
        else {
            return self.complete(Outcome::counted("SELECT", 0));
        };
        let mut portal = self.executor.work.portals.swap_remove(position);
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
                    self.executor.relieve(false).await?;
                    (*sent, count) = (*sent + 1, count + 1);
                }
                (count, *outcome)
            }
        };
        if count < limit {
            return self.complete(Outcome { count: outcome.count.map(|_| count), ..outcome });
        }
        if portal.stored.is_none() && portal.plan.uses.scans && self.executor.work.is_interactive {
            self.executor.move_to_snapshot()?;
        }
        self.executor.work.portals.push(portal);
        self.executor.work.answers.put(&Response::PortalSuspended)
    }

    /// Runs the open portals to their ends, so that they do not see what is about to change.
    pub async fn drain_portals(&mut self) -> Flow<()> {
        for mut portal in take(&mut self.executor.work.portals) {
            if let (None, Body::Query(query)) = (&portal.stored, &portal.plan.body) {
                let mut rows = RowStore::default();
                while portal.cursor.next(&query.node, self.executor, &mut portal.frame).await? {
                    self.executor.add_row(&query.outputs, &mut portal.frame, &mut rows).await?;
                }
                portal.stored = Some((rows, 0, Outcome::counted("SELECT", 0)));
            }
            self.executor.work.portals.push(portal);
        }
        Ok(())
    }
}
