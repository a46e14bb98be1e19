//! Turns a statement's rows into answers, and streams those that are too many to hold.

use std::sync::Arc;

use conclave_execute::change::copy_format;
use conclave_execute::executor::{Executor, Frame, HeldCursor, HeldCursors, Portal, RowStore};
use conclave_execute::lowered;
use conclave_execute::query::Cursor;
use conclave_execute::routine::run_statement;
use conclave_execute::work::Work;
use conclave_plan::plan::{Body, Plan, Query};
use conclave_plan::protocol::{Field, Format, Formats, Outcome, Response};
use conclave_plan::stop::{Flow, Stop, error, fail};
use conclave_value::copy::{CopyEncoder, CopyOptions};
use conclave_value::{Context, Value};

use crate::step::Step;

/// Returns whether the portal was open.
pub(crate) fn drop_portal(work: &mut Work, id: u64) -> bool {
    work.attempt.portals.extract_if(.., |portal| portal.id == id).next().is_some()
}

/// For a step whose rows are taken back. The next fetch would go on beyond them.
pub(crate) fn fail_portal_of(step: &Step, work: &mut Work) {
    let portals = &mut work.attempt.portals;
    let read = portals.extract_if(.., |portal| step.fetches_from(portal)).next();
    portals.extend(read.map(Portal::into_failed));
    if let Step::Resume { portal, .. } = step {
        work.attempt.effects.finished_portals.add(*portal, None, 0);
    }
}

/// Where a cursor's rows go.
enum Sink<'s> {
    Client(&'s Formats),
    Store(&'s mut RowStore),
    Nowhere,
}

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
    ) -> Flow<Outcome> {
        let Some(form) = lowered::form_of(plan, self.executor) else {
            return self.answer_in_plain_way(plan, arguments, formats).await;
        };
        let mut rows = RowStore::default();
        let outcome = lowered::run(self.executor, &form, arguments, &mut rows).await?;
        if let Some(fields) = &plan.fields {
            self.put_rows(fields, formats, &rows).await?;
        }
        self.complete(outcome).map(|()| outcome)
    }

    #[inline]
    async fn put_rows(&mut self, fields: &[Field], formats: &Formats, rows: &RowStore) -> Flow<()> {
        for position in 0..rows.len() {
            self.put_row(fields, formats, rows.get(position).expect("it is there"))?;
            self.executor.relieve(false).await?;
        }
        Ok(())
    }

    async fn answer_in_plain_way(
        &mut self,
        plan: &Plan,
        arguments: &[Value],
        formats: &Formats,
    ) -> Flow<Outcome> {
        let mut frame = Frame::new(arguments, plan.slot_count);
        let fields = plan.fields.as_deref().unwrap_or_default();
        let outcome = match &plan.body {
            Body::Query(query) if plan.preludes.is_empty() => {
                self.executor.enter(&plan.uses, &mut frame)?;
                Outcome::counted("SELECT", self.send_rows(plan, query, formats, &mut frame).await?)
            }
            Body::Declare { name, is_held, inner } => {
                Box::pin(self.declare(name, *is_held, inner, arguments)).await?
            }
            Body::CopyOut(query, options) if plan.preludes.is_empty() => {
                Box::pin(self.copy_out(plan, query, options, &mut frame)).await?
            }
            _ => {
                // Its rows are likely to leave before the commit, and it would be dear to run it again for that.
                let work = &mut *self.executor.work;
                work.request.may_answer_early |= !fields.is_empty() && work.is_bulk_transaction();
                let mut rows = RowStore::default();
                let outcome =
                    run_statement(self.executor, plan, &mut frame, &mut rows, usize::MAX).await?;
                if self.executor.work.attempt.continuation.is_some() {
                    return Ok(outcome);
                }
                self.put_rows(fields, formats, &rows).await?;
                outcome
            }
        };
        self.complete(outcome).map(|()| outcome)
    }

    /// For a `CALL` or a `DO` that has ended a transaction.
    pub async fn answer_rest(
        &mut self,
        plan: &Arc<Plan>,
        rest: &conclave_execute::routine::Continuation,
        formats: &Formats,
        limit: Option<(u64, u32)>,
    ) -> Flow<()> {
        let mut rows = RowStore::default();
        rest.run(self.executor, &mut rows).await?;
        if self.executor.work.attempt.continuation.is_some() {
            return Ok(());
        }
        let outcome = Outcome::of(if matches!(plan.body, Body::Call(_)) { "CALL" } else { "DO" });
        if let Some(limit) = limit.filter(|_| plan.fields.is_some()) {
            let stored = Some((rows, 0, outcome));
            return self.keep_portal(limit, plan, formats, Frame::default(), stored).await;
        }
        self.put_rows(plan.fields.as_deref().unwrap_or_default(), formats, &rows).await?;
        self.complete(outcome)
    }

    pub fn complete(&mut self, outcome: Outcome) -> Flow<()> {
        let Some(count) = outcome.count else {
            return self.executor.work.answers.put(&Response::Complete(outcome.verb));
        };
        let tag = &mut self.executor.work.value;
        tag.clear();
        tag.extend_from_slice(outcome.verb.as_bytes());
        tag.push(b' ');
        Value::Int(count as i64).write_text(&self.executor.work.context, tag);
        self.executor
            .work
            .answers
            .put(&Response::Complete(str::from_utf8(tag).expect("it was text")))
    }

    /// Returns how many rows there were.
    async fn send_rows(
        &mut self,
        plan: &Plan,
        query: &Query,
        formats: &Formats,
        frame: &mut Frame,
    ) -> Flow<u64> {
        let mut cursor = Cursor::Fresh;
        let (mut count, mut row) = (0, Vec::with_capacity(query.outputs.len()));
        while self.next_output(query, &mut cursor, frame, &mut row).await? {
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
        self.executor.evaluate_all(query.outputs.iter(), frame, |value| row.push(value)).await?;
        Ok(true)
    }

    pub fn put_row(&mut self, fields: &[Field], formats: &Formats, row: &[Value]) -> Flow<()> {
        let interrupts = self.executor.interrupts();
        let (body, context) = (&mut self.executor.work.value, &self.executor.work.context);
        body.clear();
        body.extend((row.len() as u16).to_be_bytes());
        for (position, (value, field)) in row.iter().zip(fields).enumerate() {
            body.extend((-1i32).to_be_bytes());
            if value.is_null() {
                continue;
            }
            let start = body.len();
            interrupts.run(|| {
                body.truncate(start);
                match formats.of(position) {
                    Format::Text => value.write_text(context, body),
                    Format::Binary => value.write_binary(field.declared.base, body),
                }
            })?;
            match formats.of(position) {
                Format::Text => context.encoding,
                Format::Binary => context.encoding.of_binary(field.declared.base)?,
            }
            .convert_from(start, body)?;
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
        let encoding = options.encoding_in(&self.executor.work.context)?;
        let encoder = CopyEncoder::new(options.clone(), columns.collect())?;
        let (format, columns) = (copy_format(options), query.outputs.len() as u16);
        self.executor.work.answers.put(&Response::CopyOut { format, columns })?;
        let (mut cursor, mut row, mut data, mut count) = (Cursor::Fresh, Vec::new(), Vec::new(), 0);
        encoder.write_header(&mut data);
        // Clients take each message of text for one line, but expect a binary header with a row.
        if format == Format::Text {
            encoding.convert_from(0, &mut data)?;
            self.put_copy_data(&mut data)?;
        }
        while self.next_output(query, &mut cursor, frame, &mut row).await? {
            let start = data.len();
            self.executor.interrupts().run(|| {
                data.truncate(start);
                encoder.write_row(&row, &self.executor.work.context, &mut data)
            })?;
            encoding.convert_from(start, &mut data)?;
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
    /// For no rows at all there is no answer.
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
            self.executor.enter_cursor(&plan.uses, &mut frame)?;
        } else {
            let mut rows = RowStore::default();
            let outcome =
                run_statement(self.executor, plan, &mut frame, &mut rows, usize::MAX).await?;
            if self.executor.work.attempt.continuation.is_some() {
                return Ok(());
            }
            (frame, stored) = (Frame::default(), Some((rows, 0, outcome)));
        }
        self.keep_portal((id, limit), plan, formats, frame, stored).await
    }

    async fn keep_portal(
        &mut self,
        (id, limit): (u64, u32),
        plan: &Arc<Plan>,
        formats: &Formats,
        frame: Frame,
        stored: Option<(RowStore, usize, Outcome)>,
    ) -> Flow<()> {
        let (statement, plan, formats) =
            (self.executor.work.attempt.statement, plan.clone(), formats.clone());
        let catalog = self.executor.work.attempt.catalog.clone();
        let bound_to = self.context_of_literals(&plan).filter(|_| stored.is_none());
        stored.iter().for_each(|(rows, ..)| self.executor.work.note_stored_rows(rows));
        let fidelity = self.executor.work.fidelity_of_new_cursor();
        self.executor.work.attempt.portals.push(Portal {
            id,
            name: None,
            is_held: false,
            statement,
            plan,
            formats,
            frame,
            cursor: Cursor::Fresh,
            stored,
            catalog,
            failure: None,
            bound_to,
            fidelity,
        });
        if limit == 0 { Ok(()) } else { self.resume_portal(id, limit).await }
    }

    /// PostgreSQL has read a cursor's literals when it is opened, and we read them for each row.
    fn context_of_literals(&self, plan: &Plan) -> Option<Context> {
        plan.uses.has_moments().then(|| self.executor.work.context.clone())
    }

    /// Answers with up to `limit` more rows, or with all that are left if it is zero.
    pub async fn resume_portal(&mut self, id: u64, limit: u32) -> Flow<()> {
        let Some(position) =
            self.executor.work.attempt.portals.iter().position(|portal| portal.id == id)
        else {
            return self
                .complete(self.executor.work.attempt.effects.finished_portals.run_again(id)?);
        };
        let mut portal = self.executor.work.attempt.portals.swap_remove(position);
        let limit = if limit == 0 { u64::MAX } else { limit.into() };
        let formats = portal.formats.clone();
        let count = match self.read_on(&mut portal, limit, Sink::Client(&formats)).await {
            Ok(count) => count,
            Err(stop) => {
                self.executor.work.attempt.portals.push(portal.into_failed());
                return Err(stop);
            }
        };
        if count < limit {
            let outcome = portal.stored.map_or(Outcome::counted("SELECT", 0), |it| it.2);
            let finished = &mut self.executor.work.attempt.effects.finished_portals;
            finished.add(id, Some(outcome), portal.statement);
            return self.complete(Outcome { count: outcome.count.map(|_| count), ..outcome });
        }
        self.executor.shelter(&portal)?;
        self.executor.work.attempt.portals.push(portal);
        self.executor.work.answers.put(&Response::PortalSuspended)
    }

    /// Takes up to `limit` rows of a portal that has been taken from among the others, and returns how many there were.
    /// No row of a portal reaches its client in any other way.
    async fn read_on(&mut self, portal: &mut Portal, limit: u64, mut sink: Sink<'_>) -> Flow<u64> {
        self.prepare_to_read(portal).await?;
        portal.frame.may_pause = limit < u64::from(u32::MAX);
        let is_new = self.executor.replay_patience.is_none();
        let is_scanning =
            portal.stored.is_none() && portal.plan.uses.scans && portal.name.is_none();
        let (mut row, mut count) = (Vec::new(), 0);
        loop {
            let present = self.executor.work.enter_snapshot_of(portal).await?;
            let mut fetch = self.executor.begin_fetch(portal, is_new);
            // Returns whether it has stopped to have its rows compared before they leave.
            let reading = async {
                while count < limit {
                    let has_row = self.next_of_portal(portal, &mut row).await?;
                    fetch.note(portal, has_row.then_some(&row));
                    if !has_row {
                        break;
                    }
                    self.take_row(&portal.plan, &row, &mut sink)?;
                    count += 1;
                    match sink {
                        Sink::Store(_) | Sink::Nowhere => {}
                        _ if fetch.is_in_doubt() && self.executor.must_pass_on() => {
                            return Ok(true);
                        }
                        _ => self.executor.relieve(is_scanning).await?,
                    }
                }
                Flow::Ok(false)
            };
            let has_paused = reading.await;
            self.executor.work.return_to(present);
            let has_paused = has_paused?;
            self.executor.end_fetch(portal, fetch).await?;
            if !has_paused {
                return Ok(count);
            }
            Box::pin(self.executor.relieve(is_scanning)).await?;
        }
    }

    async fn next_of_portal(&mut self, portal: &mut Portal, row: &mut Vec<Value>) -> Flow<bool> {
        match portal {
            Portal { stored: Some((rows, position, _)), failure, .. } => {
                let Some(next) = rows.get(*position) else {
                    return failure.clone().map_or(Ok(false), |error| Err(error.into()));
                };
                next.clone_into(row);
                *position += 1;
                Ok(true)
            }
            Portal { plan, cursor, frame, .. } => {
                let Body::Query(query) = &plan.body else {
                    unreachable!("only a query is left running")
                };
                self.next_output(query, cursor, frame, row).await
            }
        }
    }

    fn take_row(&mut self, plan: &Plan, row: &[Value], sink: &mut Sink<'_>) -> Flow<()> {
        match sink {
            Sink::Client(formats) => {
                self.put_row(plan.fields.as_deref().unwrap_or_default(), formats, row)
            }
            Sink::Store(rows) => Ok(rows.push(row.iter().cloned(), self.executor.engine)?),
            Sink::Nowhere => Ok(()),
        }
    }

    /// For a portal that has been taken from among the others, which its functions may overtake.
    async fn prepare_to_read(&mut self, portal: &Portal) -> Flow<()> {
        portal.require_fit(self.executor)?;
        if portal.stored.is_none()
            && !self.executor.work.attempt.portals.is_empty()
            && self.executor.reach().may_write(&portal.plan.uses.routines)
        {
            Box::pin(self.drain_portals()).await?;
        }
        Ok(())
    }

    /// Keeps the open portals from seeing what is about to change. One is run to its end, unless that
    /// would call volatile functions or take rows for which nobody may ask: that reads as of its start.
    pub async fn drain_portals(&mut self) -> Flow<()> {
        // Going onto a cursor's snapshot validates what has been read. A conflict there must spoil no cursor.
        let is_elsewhere = |it: &Portal| it.stored.is_none() && it.frame.snapshot.is_some();
        if self.executor.work.attempt.portals.iter().any(is_elsewhere) {
            Box::pin(self.executor.work.transaction.confirm_midway()).await?;
        }
        // One at a time, so that the others are left if it is interrupted.
        for position in (0..self.executor.work.attempt.portals.len()).rev() {
            let mut portal = self.executor.work.attempt.portals.swap_remove(position);
            let outcome = self.drain(&mut portal).await;
            let portal = if outcome.is_ok() { portal } else { portal.into_failed() };
            self.executor.work.attempt.portals.push(portal);
            outcome?;
        }
        Ok(())
    }

    /// An error is the portal's, and waits for whoever reads that far, unless it may leave changes behind.
    async fn drain(&mut self, portal: &mut Portal) -> Flow<()> {
        let plan = portal.plan.clone();
        let (None, Body::Query(query)) = (&portal.stored, &plan.body) else { return Ok(()) };
        if portal.is_held || !self.executor.reach().may_read_ahead(&portal.plan) {
            assert!(portal.frame.as_of.is_some(), "invariant 6: a cursor sees later changes");
            return Ok(());
        }
        // If it is read on, it will be refused.
        if portal.require_fit(self.executor).is_err() {
            return Ok(());
        }
        let uses = &portal.plan.uses;
        let may_write = self.executor.reach().may_write(&uses.routines);
        portal.bound_to = (uses.reads_context || !uses.routines.is_empty())
            .then(|| self.executor.work.context.clone());
        let mut rows = RowStore::default();
        let present = self.executor.work.enter_snapshot_of(portal).await?;
        let fetch = self.executor.begin_fetch(portal, false);
        let reading = async {
            while portal.cursor.next(&query.node, self.executor, &mut portal.frame).await? {
                self.executor.add_row(&query.outputs, &mut portal.frame, &mut rows).await?;
            }
            Ok(())
        };
        let outcome = reading.await;
        self.executor.work.return_to(present);
        self.executor.end_reading_ahead(portal, &fetch);
        portal.frame.snapshot = None;
        match outcome {
            Err(Stop::Error(error)) if !may_write => portal.failure = Some(error),
            outcome => outcome?,
        }
        portal.stored = Some((rows, 0, Outcome::counted("SELECT", 0)));
        Ok(())
    }
}

/// Cursors. One that ends with its transaction is a portal with a name. One that is held has all
/// its rows worked out when it is declared; but if anything could tell, it is a portal until the commit.
impl Responder<'_, '_> {
    /// The transaction's own copy, so that a second run finds the cursors as the first did.
    fn held(&mut self) -> Flow<&mut HeldCursors> {
        let session = &self.executor.identity()?.held_cursors;
        Ok(self.executor.work.attempt.held_cursors.get_or_insert_with(|| session.clone()))
    }

    fn find_cursor(&self, name: &str) -> Option<usize> {
        self.executor
            .work
            .attempt
            .portals
            .iter()
            .position(|portal| portal.name.as_deref() == Some(name))
    }

    pub fn cursor_fields(&mut self, name: &str) -> Flow<Vec<Field>> {
        let open =
            self.find_cursor(name).map(|at| self.executor.work.attempt.portals[at].plan.clone());
        let plan = open.or(self.held()?.get(name).map(|cursor| cursor.plan.clone()));
        let plan =
            plan.ok_or_else(|| error!(INVALID_CURSOR_NAME, "cursor \"{name}\" does not exist"))?;
        Ok(plan.fields.clone().unwrap_or_default())
    }

    async fn declare(
        &mut self,
        name: &str,
        is_held: bool,
        plan: &Arc<Plan>,
        arguments: &[Value],
    ) -> Flow<Outcome> {
        const CURSORS_MAX: usize = 1000;
        if self.cursor_fields(name).is_ok() {
            fail!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists");
        } else if self.held()?.len() + self.executor.work.attempt.portals.len() >= CURSORS_MAX {
            fail!(PROGRAM_LIMIT_EXCEEDED, "a session can have at most {CURSORS_MAX} cursors");
        } else if !plan.preludes.is_empty() {
            conclave_plan::stop::unsupported!("a data-modifying WITH in a cursor");
        }
        let (mut frame, plan) = (Frame::new(arguments, plan.slot_count), plan.clone());
        if is_held && self.executor.reach().may_read_ahead(&plan) {
            let mut rows = RowStore::default();
            run_statement(self.executor, &plan, &mut frame, &mut rows, usize::MAX).await?;
            self.executor.work.note_stored_rows(&rows);
            let cursor = HeldCursor::new(
                plan,
                rows,
                self.executor.work.attempt.statement,
                self.executor.engine,
            )?;
            self.held()?.insert(name.to_owned(), cursor);
        } else {
            self.executor.enter_cursor(&plan.uses, &mut frame)?;
            let (statement, name) = (self.executor.work.attempt.statement, Some(name.to_owned()));
            let (formats, cursor) = Default::default();
            let bound_to = self.context_of_literals(&plan);
            let portal = Portal {
                id: u64::MAX,
                name,
                is_held,
                statement,
                plan,
                formats,
                frame,
                cursor,
                stored: None,
                catalog: self.executor.work.attempt.catalog.clone(),
                failure: None,
                bound_to,
                fidelity: self.executor.work.fidelity_of_new_cursor(),
            };
            self.executor.shelter(&portal)?;
            self.executor.work.attempt.portals.push(portal);
        }
        Ok(Outcome::of("DECLARE CURSOR"))
    }

    /// Before a commit. Returns whether there was any, whose functions may then have deferred more.
    pub async fn keep_held_portals(&mut self) -> Flow<bool> {
        let mut has_any = false;
        while let Some(position) =
            self.executor.work.attempt.portals.iter().position(|it| it.is_held)
        {
            let (mut portal, mut rows) =
                (self.executor.work.attempt.portals.remove(position), RowStore::default());
            self.read_on(&mut portal, u64::MAX, Sink::Store(&mut rows)).await?;
            let cursor =
                HeldCursor::new(portal.plan, rows, portal.statement, self.executor.engine)?;
            self.held()?.insert(portal.name.expect("it was declared"), cursor);
            has_any = true;
        }
        Ok(has_any)
    }

    /// Without `formats`, the rows are only passed over.
    pub async fn fetch(
        &mut self,
        name: &str,
        limit: Option<u32>,
        formats: Option<&Formats>,
        describes: bool,
    ) -> Flow<()> {
        let (fields, limit) = (self.cursor_fields(name)?, limit.map_or(u64::MAX, u64::from));
        if describes && formats.is_some() {
            self.executor
                .work
                .answers
                .put(&Response::RowDescription(fields, Formats::default()))?;
        }
        let sink = formats.map_or(Sink::Nowhere, Sink::Client);
        let count = match self.find_cursor(name) {
            Some(position) => {
                let mut portal = self.executor.work.attempt.portals.swap_remove(position);
                let count = self.read_on(&mut portal, limit, sink).await;
                let portal = if count.is_ok() { portal } else { portal.into_failed() };
                self.executor.work.attempt.portals.push(portal);
                count?
            }
            None => self.read_on_in_held(name, limit, sink).await?,
        };
        self.complete(Outcome::counted(if formats.is_some() { "FETCH" } else { "MOVE" }, count))
    }

    async fn read_on_in_held(&mut self, name: &str, limit: u64, mut sink: Sink<'_>) -> Flow<u64> {
        let plan = self.held()?[name].plan.clone();
        plan.require_same_labels(self.executor.catalog())?;
        for count in 0..limit {
            let cursor = self.held()?.get_mut(name).expect("it was found");
            let (plan, rows) = (cursor.plan.clone(), cursor.rows.clone());
            let Some(row) = rows.get(cursor.position) else { return Ok(count) };
            cursor.position += 1;
            self.take_row(&plan, row, &mut sink)?;
            if let Sink::Client(_) = sink {
                self.executor.relieve(false).await?;
            }
        }
        Ok(limit)
    }

    /// Closes one cursor or all, and returns the tag for that.
    pub fn close_cursor(&mut self, name: Option<&str>) -> Flow<&'static str> {
        name.map(|name| self.cursor_fields(name)).transpose()?;
        let stays = |own: &String| name.is_some_and(|name| name != own);
        self.executor
            .work
            .attempt
            .portals
            .retain(|it| it.name.as_ref().map_or(name.is_some(), stays));
        self.held()?.retain(|own, _| stays(own));
        Ok(if name.is_some() { "CLOSE CURSOR" } else { "CLOSE CURSOR ALL" })
    }
}
