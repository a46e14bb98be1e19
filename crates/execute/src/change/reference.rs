//! Foreign keys. They are checked, and their actions taken, at the end of each statement.

use std::collections::VecDeque;
use std::sync::Arc;

use conclave_plan::bind::{Authorized, bind_defaults};
use conclave_plan::catalog::{
    Catalog, Column, ForeignKey, Object, Path, Referrer, Table, age_of_value, encode_columns,
    has_null,
};
use conclave_plan::lowered::Reference;
use conclave_plan::plan::{Access, Choices, Expression, Scan};
use conclave_plan::stop::{Flow, Stop, error};
use conclave_syntax::ast::{Privilege, ReferentialAction, unqualified};
use conclave_transaction::{
    Columns, Cursor, Direction, IngestedRun, Intent, KEY_LENGTH_MAX, RowAge, prefix_end,
};
use conclave_value::{Cast, Coercion, Type, Value, key};

use super::Changer;
use super::ingested_run::Unchecked;
use super::parents::Parents;
use super::write::differ;
use crate::executor::{Deferred, Duty, Executor, Frame, Principal};
use crate::large::bulk_transaction::Concern;
use crate::locks::rows::lock_of_row;
use crate::query::TableReader;

/// What follows a statement's changes, in their order: for each row its keys and its triggers.
#[derive(Default)]
pub(super) struct Pending {
    events: VecDeque<(Referrer, Event)>,
    /// How many events have been taken from the front.
    settled: usize,
    /// Each with the number of events that were noted before it.
    duties: VecDeque<(usize, Duty)>,
}

enum Event {
    /// A child row now has this [`reference_of`].
    Refers(Vec<Value>),
    /// A parent row no longer has the first values. It has the second, unless it was deleted.
    Leaves(Vec<Value>, Option<Vec<Value>>),
    /// Either, for all the rows of an ingested run. Its key is not deferred, and takes no action.
    Ingested(Unchecked),
}

enum Next {
    Duty(Duty),
    Event(Referrer, Event),
}

impl Event {
    /// What the commit is to check in its place, if it is put off.
    fn deferred(&self, key: &ForeignKey, deferred: &Deferred) -> Option<Duty> {
        let (values, action) = match self {
            _ if !deferred.defers(key.oid, key.deferral) => return None,
            Self::Ingested(_) => return None,
            Self::Refers(values) => (values, ReferentialAction::NoAction),
            Self::Leaves(values, Some(_)) => (values, key.on_update),
            Self::Leaves(values, None) => (values, key.on_delete),
        };
        let is_of_parent = matches!(self, Self::Leaves(..));
        (action == ReferentialAction::NoAction)
            .then(|| Duty::new(key.oid, values.clone(), is_of_parent))
    }
}

fn pick(columns: &[usize], row: &[Value]) -> Vec<Value> {
    columns.iter().map(|&column| row[column].clone()).collect()
}

/// A key with a null in it refers to nothing, and nothing refers to it.
fn pick_whole(columns: &[usize], row: &[Value]) -> Option<Vec<Value>> {
    Some(pick(columns, row)).filter(|values| !values.iter().any(Value::is_null))
}

/// The values that a row refers to, and then its age if it has one: a parent that expires must be no older.
fn reference_of(child: &Table, key: &ForeignKey, row: &[Value]) -> Option<Vec<Value>> {
    let mut values = pick_whole(&key.columns, row)?;
    values.extend(child.age_of(row).map(|age| Value::Int(age.0)));
    Some(values)
}

/// The new row, if it refers to a parent, and to another than the old one did.
#[inline]
fn referring_anew<'r>(
    key: &ForeignKey,
    old: Option<&[Value]>,
    new: Option<&'r [Value]>,
) -> Option<&'r [Value]> {
    new.filter(|new| {
        old.is_none_or(|old| differ(&key.columns, old, new)) && !has_null(&key.columns, new)
    })
}

/// Only a unique key can be referred to.
fn may_lose_a_key(table: &Table, old: &[Value], new: Option<&[Value]>) -> bool {
    let Some(new) = new else { return true };
    let changes = |columns: &[usize]| !columns.iter().all(|&at| old[at].is_identical(&new[at]));
    changes(&table.key) || table.indexes.iter().any(|it| it.is_unique && changes(&it.columns))
}

impl Pending {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && self.duties.is_empty()
    }

    pub fn append(&mut self, mut later: Self) {
        let noted = self.settled + self.events.len();
        self.duties.extend(later.duties.into_iter().map(|(at, duty)| (noted + at, duty)));
        self.events.append(&mut later.events);
    }

    pub fn add(&mut self, duty: Duty) {
        self.duties.push_back((self.settled + self.events.len(), duty));
    }

    pub(crate) fn add_ingested_run(&mut self, referrer: Referrer, unchecked: Unchecked) {
        self.events.push_back((referrer, Event::Ingested(unchecked)));
    }

    /// For a trigger that fires once, after the last change.
    pub(crate) fn move_to_end(&mut self, duty: Duty) {
        let is_same = |(_, it): &(_, Duty)| it.oid == duty.oid && it.values == duty.values;
        self.duties.iter().rposition(is_same).and_then(|position| self.duties.remove(position));
        self.add(duty);
    }

    fn take_due(&mut self) -> Vec<Duty> {
        let count = self.duties.iter().take_while(|(at, _)| *at <= self.settled).count();
        self.duties.drain(..count).map(|(_, duty)| duty).collect()
    }

    fn next(&mut self) -> Option<Next> {
        if let Some((_, duty)) = self.duties.pop_front_if(|(at, _)| *at <= self.settled) {
            return Some(Next::Duty(duty));
        }
        let (referrer, event) = self.events.pop_front()?;
        self.settled += 1;
        Some(Next::Event(referrer, event))
    }

    #[inline]
    pub fn note(
        &mut self,
        catalog: &Catalog,
        table: &Arc<Table>,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) {
        if !table.foreign_keys.is_empty() || old.is_some_and(|old| may_lose_a_key(table, old, new))
        {
            self.note_keys(catalog, table, old, new);
        }
    }

    fn note_keys(
        &mut self,
        catalog: &Catalog,
        table: &Arc<Table>,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) {
        if let Some(old) = old {
            for referrer in catalog.referrers(table) {
                let columns = &referrer.key().parent_columns;
                // Its children follow even a change that equality cannot see, as from 1.0 to 1.00.
                let stays =
                    new.is_some_and(|new| columns.iter().all(|&at| old[at].is_identical(&new[at])));
                if !stays && let Some(values) = pick_whole(columns, old) {
                    self.events.push_back((
                        referrer.clone(),
                        Event::Leaves(values, new.map(|new| pick(columns, new))),
                    ));
                }
            }
        }
        for (position, key) in table.foreign_keys.iter().enumerate() {
            if let Some(values) =
                referring_anew(key, old, new).and_then(|new| reference_of(table, key, new))
            {
                self.events.push_back((
                    Referrer { child: table.clone(), position },
                    Event::Refers(values),
                ));
            }
        }
    }
}

impl Changer<'_, '_> {
    pub(super) async fn settle_references(&mut self) -> Flow<()> {
        if self.executor.work.is_bulk_transaction() {
            Box::pin(self.find_many_parents()).await?;
        }
        if self.pending.duties.iter().any(|(_, duty)| self.defers_trigger(duty)) {
            self.defer_first();
        }
        let mut is_disturbed = false;
        while !self.pending.is_empty() {
            let due = self.pending.take_due();
            if !due.is_empty() {
                Box::pin(self.fire_after(due)).await?;
                is_disturbed = true;
            }
            if let Some((referrer, event)) = self.pending.events.pop_front() {
                self.pending.settled += 1;
                self.executor.tick().await?;
                let may_act = matches!(event, Event::Leaves(..));
                self.settle_event(&referrer, event, is_disturbed).await?;
                is_disturbed |= may_act;
            }
        }
        Ok(())
    }

    /// What the statement defers comes before what is deferred by the triggers that it fires at once.
    fn defer_first(&mut self) {
        let mut all = std::mem::take(&mut self.pending);
        while let Some(next) = all.next() {
            match next {
                Next::Duty(duty) if self.defers_trigger(&duty) => self.executor.defer(duty),
                Next::Duty(duty) => self.pending.add(duty),
                Next::Event(referrer, event) => {
                    match event.deferred(referrer.key(), &self.executor.work.attempt.deferred) {
                        Some(duty) => self.executor.defer(duty),
                        None => self.pending.events.push_back((referrer, event)),
                    }
                }
            }
        }
    }

    async fn fire_after(&mut self, due: Vec<Duty>) -> Flow<()> {
        // The events that are left go by their tables' definitions as they were.
        let is_midway = usize::from(!self.pending.events.is_empty());
        self.executor.open_statements += is_midway;
        let outcome = self.discharge_all(due, false).await;
        self.executor.open_statements -= is_midway;
        outcome
    }

    async fn settle_event(
        &mut self,
        referrer: &Referrer,
        event: Event,
        is_disturbed: bool,
    ) -> Flow<()> {
        let (key, deferred) = (referrer.key(), &self.executor.work.attempt.deferred);
        match event {
            Event::Ingested(unchecked) => {
                Box::pin(self.check_ingested(referrer, unchecked, is_disturbed)).await?;
                Box::pin(self.find_many_parents()).await?
            }
            _ if let Some(duty) = event.deferred(key, deferred) => self.executor.defer(duty),
            // A trigger or a cascade may have taken the row away again.
            Event::Refers(values) if is_disturbed => {
                Box::pin(self.verify_key(&referrer.child, key, &values)).await?
            }
            Event::Refers(values) => self.require_parent(&referrer.child, key, &values).await?,
            Event::Leaves(old, new) => {
                let action = if new.is_some() { key.on_update } else { key.on_delete };
                self.follow_as_owner(referrer, action, &old, new).await?;
                // The default may be the very key that is gone.
                if action == ReferentialAction::SetDefault {
                    let check =
                        self.follow_parent(referrer, ReferentialAction::NoAction, &old, None);
                    Box::pin(check).await?;
                }
            }
        }
        Ok(())
    }

    /// For a key whose check was put off: if it still has children, it must have a parent.
    pub(super) async fn verify_key(
        &mut self,
        child: &Arc<Table>,
        key: &ForeignKey,
        values: &[Value],
    ) -> Flow<()> {
        if self.has_parent(key, values, false).await? {
            return Ok(());
        }
        self.executor.admit_reader(child)?;
        let values = &values[..key.columns.len()];
        let mut reader = children_of(child, key, values);
        while let Some(row) = reader.next(self.executor).await? {
            if let Some(reference) =
                reference_of(child, key, row).filter(|it| it.starts_with(values))
            {
                self.require_parent(child, key, &reference).await?;
            }
        }
        Ok(())
    }

    pub(super) fn parent_of(&mut self, key: &ForeignKey) -> Flow<Arc<Table>> {
        let parent = self.executor.catalog().table(&key.parent)?.clone();
        self.executor.admit_reader(&parent).map(|()| parent)
    }

    /// On a snapshot each look-up takes long, so those that come first in the queue are done together. A
    /// few around the first missing parent are left in it, so that a bulk transaction blames the row that others do.
    async fn find_many_parents(&mut self) -> Flow<()> {
        const FEW: usize = 128;
        let is_plain = |it: &&(Referrer, Event)| {
            matches!(it.1, Event::Refers(_)) && !it.0.key().deferral.is_deferrable
        };
        let mut left = self.pending.events.iter().take_while(is_plain).count();
        let mut count = left;
        while count > 0 {
            if self.have_parents(count).await? {
                self.pending.events.drain(..count);
                self.pending.settled += count;
                left -= count;
                count = count.min(left);
            } else {
                count = if count > FEW { count / 2 } else { 0 };
            }
        }
        Ok(())
    }

    /// Whether so many of the first rows in the queue do.
    async fn have_parents(&mut self, count: usize) -> Flow<bool> {
        let mut all = Vec::<(Referrer, Parents)>::new();
        for at in 0..count {
            let referrer = self.pending.events[at].0.clone();
            let is_same = |it: &(Referrer, _)| {
                Arc::ptr_eq(&it.0.child, &referrer.child) && it.0.position == referrer.position
            };
            let position = all.iter().position(is_same).unwrap_or(all.len());
            if position == all.len() {
                let parent = self.parent_of(referrer.key())?;
                let mut parents =
                    Parents::new(self.executor, (&referrer.child, referrer.key()), &parent, true);
                parents.is_of_bulk_change = false;
                all.push((referrer, parents));
            }
            let Event::Refers(values) = &self.pending.events[at].1 else {
                unreachable!("it is plain")
            };
            all[position].1.add_values(values)?;
        }
        for (_, mut parents) in all {
            if parents.find_missing(self.executor).await?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// If the parent's rows expire, a `reference` without an age has none.
    async fn has_parent(
        &mut self,
        foreign_key: &ForeignKey,
        reference: &[Value],
        assumes: bool,
    ) -> Flow<bool> {
        let parent = self.parent_of(foreign_key)?;
        let path = parent
            .unique_path_on(&foreign_key.parent_columns)
            .expect("a referenced key cannot be dropped");
        let (mut sought, (values, age)) =
            (Vec::new(), reference.split_at(foreign_key.columns.len()));
        values.iter().for_each(|value| key::encode(value, &mut sought));
        // A row is locked by its own key, which only the entry of another index can tell.
        if assumes
            && parent.retention.is_none()
            && path == Path::Primary
            && sought.len() <= KEY_LENGTH_MAX
        {
            self.executor.locking().note_parent(&parent, &sought, false);
            return Ok(self.executor.work.transaction.assume_exists(
                parent.tree_for(&sought),
                &sought,
                true,
            )?);
        }
        self.executor
            .has_parent((&parent, path), &mut sought, age.first().and_then(age_of_value))
            .await
    }

    async fn require_parent(
        &mut self,
        child: &Table,
        key: &ForeignKey,
        values: &[Value],
    ) -> Flow<()> {
        if self.has_parent(key, values, self.is_batch).await? {
            return Ok(());
        }
        Err(self.lacks_parent(child, key, values))
    }

    pub(super) fn lacks_parent(&self, child: &Table, key: &ForeignKey, values: &[Value]) -> Stop {
        let (table, name) = (unqualified(&child.name), &key.name);
        let values = &values[..key.columns.len()];
        let described = child.describe_key(&key.columns, values, &self.executor.work.context);
        let error = error!(
            FOREIGN_KEY_VIOLATION,
            "insert or update on table \"{table}\" violates foreign key constraint \"{name}\""
        );
        let expires =
            self.executor.catalog().table(&key.parent).is_ok_and(|it| it.retention.is_some());
        let or_else = if expires { ", or would be retired before this row" } else { "" };
        let detail =
            format!("Key {described} is not present in table \"{}\"{or_else}.", key.parent);
        child.blame(name, error.with_detail(detail)).into()
    }

    /// Checks every row of a table against one of its foreign keys. Outside a bulk transaction, each table must be
    /// small or fresh.
    pub(crate) async fn verify_references(
        &mut self,
        child: &Arc<Table>,
        key: &ForeignKey,
    ) -> Flow<()> {
        const REMEMBERED_MAX: usize = 100_000;
        if self.executor.work.is_bulk_transaction() {
            let Some(values) = self.find_orphan(child, key, None).await? else { return Ok(()) };
            // Before it became a bulk transaction it may have blamed a small table's first orphan.
            if !self.is_small(child).await? {
                return Err(self.lacks_parent(child, key, &values));
            }
        }
        let (mut reader, mut verified) =
            (TableReader::whole(child), conclave_types::HashSet::default());
        let was_loading = self.executor.set_loading(true);
        while let Some(row) = reader.next(self.executor).await? {
            if let Some(values) =
                reference_of(child, key, row).filter(|values| !verified.contains(values))
            {
                self.require_parent(child, key, &values).await?;
                if verified.len() == REMEMBERED_MAX {
                    verified.clear();
                }
                verified.insert(values);
            }
        }
        self.executor.set_loading(was_loading);
        Ok(())
    }

    /// For a bulk transaction, which then watches the table: the values of a row that has no parent. Either the key is
    /// new, or parents have been `deleted` by an ingested run of the tree that it refers to.
    pub(super) async fn find_orphan(
        &mut self,
        child: &Arc<Table>,
        key: &ForeignKey,
        deleted: Option<&IngestedRun>,
    ) -> Flow<Option<Vec<Value>>> {
        self.executor.admit_reader(child)?;
        let (parent, is_new) = (self.parent_of(key)?, deleted.is_none());
        let parents = Parents::new(self.executor, (child, key), &parent, is_new);
        let path = child.plain_paths().find(|&it| child.columns_of(it).starts_with(&key.columns));
        // An index's keys do not tell the children's ages.
        let path = path.filter(|_| parent.retention.is_none());
        self.executor.work.transaction.excuse(&Vec::from_iter(child.trees()));
        let outcome = match path.zip(deleted) {
            Some((path, deleted)) => self.search_index((child, path), key, deleted, parents).await,
            None => self.search_table(child, parents).await,
        };
        self.executor.watch(child, &outcome, |_| Concern::Parent {
            key: key.clone(),
            parent,
            is_new,
        });
        if matches!(outcome, Ok(Some(_))) {
            self.executor.work.transaction.read_whole(child.tree_of(Path::Primary));
        }
        outcome
    }

    async fn search_table(
        &mut self,
        child: &Arc<Table>,
        mut parents: Parents,
    ) -> Flow<Option<Vec<Value>>> {
        let mut reader = TableReader::whole(child);
        while let Some(row) = reader.next(self.executor).await? {
            parents.add(row)?;
            if parents.is_full()
                && let Some(values) = parents.find_missing(self.executor).await?
            {
                return Ok(Some(values));
            }
        }
        parents.find_missing(self.executor).await
    }

    /// Reads only the entries of `path` that lie among the deleted keys, with which they begin.
    async fn search_index(
        &mut self,
        (child, path): (&Table, Path),
        key: &ForeignKey,
        deleted: &IngestedRun,
        mut parents: Parents,
    ) -> Flow<Option<Vec<Value>>> {
        let Some(keys) = deleted.keys() else { return Ok(None) };
        self.executor.engine.runtime().probe("sql: looked for orphans in an index");
        let high = keys.high.strip_suffix(&[0]).and_then(prefix_end);
        let tree = child.tree_of(path);
        let mut cursor =
            Cursor::new(tree, &keys.low, high.as_deref(), Direction::Forward, Intent::Read);
        loop {
            while self.executor.work.transaction.advance_long_scan(&mut cursor).await? {
                self.executor.note_long_read()?;
            }
            let entries = self.executor.work.transaction.scan(&mut cursor, usize::MAX).await?;
            for (mut rest, _) in entries.iter() {
                let decode = |&at: &usize| key::decode(child.columns[at].declared.base, &mut rest);
                parents
                    .add_values(&key.columns.iter().map(decode).collect::<Result<Vec<_>, _>>()?)?;
            }
            let orphan = parents.find_missing(self.executor).await?;
            if orphan.is_some() || entries.is_empty() {
                return Ok(orphan);
            }
            self.executor.pause().await?;
        }
    }

    /// In PostgreSQL that is the work of a trigger, which has the rights of the child's owner. The
    /// triggers that fire before its changes, and all conditions, can tell both.
    async fn follow_as_owner(
        &mut self,
        referrer: &Referrer,
        action: ReferentialAction,
        old: &[Value],
        new: Option<Vec<Value>>,
    ) -> Flow<()> {
        let owner = Principal::Owner(referrer.child.grants.owner().map(Arc::from));
        let outer = self.executor.act_for(owner);
        self.executor.trigger_depth += 1;
        let outcome = match self.authorize_action(&referrer.child, action, new.is_some()) {
            Ok(()) => self.follow_parent(referrer, action, old, new).await,
            refusal => refusal,
        };
        self.executor.trigger_depth -= 1;
        self.executor.act_for(outer);
        outcome
    }

    /// An owner that has given up the right to change its table cannot do so by a cascade either.
    fn authorize_action(
        &self,
        child: &Arc<Table>,
        action: ReferentialAction,
        is_update: bool,
    ) -> Flow<()> {
        let privilege = match action {
            ReferentialAction::NoAction | ReferentialAction::Restrict => return Ok(()),
            ReferentialAction::Cascade if !is_update => Privilege::Delete,
            _ => Privilege::Update,
        };
        self.executor.authorize(&Object::Table(child.clone()), privilege)
    }

    pub(super) async fn follow_parent(
        &mut self,
        referrer: &Referrer,
        action: ReferentialAction,
        old: &[Value],
        new: Option<Vec<Value>>,
    ) -> Flow<()> {
        let (child, key) = (&referrer.child, referrer.key());
        self.executor.admit_reader(child)?;
        if action == ReferentialAction::NoAction && self.has_parent(key, old, false).await? {
            return Ok(());
        }
        let only_refuses =
            matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
        let is_deletion = action == ReferentialAction::Cascade && new.is_none();
        let event = if is_deletion { "DELETE" } else { "UPDATE" };
        let has_triggers = !child.triggers.is_empty() && !only_refuses;
        if has_triggers {
            self.assigned.clone_from(&key.columns);
            // A cascade is a statement of its own, which sees all that came before it.
            self.firing.as_of = Some(self.executor.work.transaction.savepoint());
            Box::pin(self.fire_for_statement(child, event, true)).await?;
        }
        let (mut reader, mut children) =
            (children_of(child, key, old), crate::executor::RowStore::default());
        while let Some(row) = reader.next(self.executor).await? {
            if pick(&key.columns, row) != old {
                continue;
            }
            if only_refuses {
                self.executor.locking().note_obstacle(child, lock_of_row(child, row));
                return Err(self.still_referenced(referrer, old)?.into());
            }
            children.push(row.iter().cloned(), self.executor.engine)?;
        }
        let mut replacement = if action == ReferentialAction::Cascade {
            new
        } else {
            Some(vec![Value::Null; old.len()])
        };
        for position in 0..children.len() {
            let row = children.get(position).expect("it is there");
            if action == ReferentialAction::SetDefault {
                replacement = Some(Box::pin(self.defaults_of(child, &key.columns)).await?);
            }
            let changed = replacement
                .as_ref()
                .map(|values| self.with_values(child, row, &key.columns, values));
            self.begin_writing(child).await?;
            let mut changed = changed.transpose()?;
            if has_triggers {
                // The trigger of an earlier row may have changed it, and so may its own.
                Box::pin(self.verify_unchanged(child, row, None)).await?;
                let goes_on =
                    Box::pin(self.fire_before(child, Some(row), changed.as_deref_mut())).await?;
                // A trigger may keep the row from following, but not make an orphan of it.
                if !goes_on || changed.as_ref().is_some_and(|it| pick(&key.columns, it) == old) {
                    self.pending.events.push_back((referrer.clone(), Event::Refers(old.to_vec())));
                }
                if !goes_on {
                    continue;
                }
                Box::pin(self.verify_unchanged(child, row, None)).await?;
            }
            changed.as_deref_mut().map(|row| self.generate(child, row)).transpose()?;
            self.write_row(child, Some(row), changed.as_deref()).await?;
        }
        if has_triggers {
            Box::pin(self.fire_for_statement(child, event, false)).await?;
        }
        Ok(())
    }

    async fn defaults_of(&mut self, table: &Table, columns: &[usize]) -> Flow<Vec<Value>> {
        let columns = columns.iter().map(|&column| &table.columns[column]);
        let Authorized { bound: defaults, slot_count, uses } =
            bind_defaults(self.executor.catalog(), columns, 0)?.authorize(self.executor)?;
        let mut frame = Frame::new(&[], slot_count);
        self.executor.enter(&uses, &mut frame)?;
        frame.reads_tables = true;
        self.executor.values(&defaults, &mut frame).await
    }

    /// The row with a parent's values in `columns`, which may be narrower than the parent's.
    fn with_values(
        &self,
        table: &Table,
        row: &[Value],
        columns: &[usize],
        values: &[Value],
    ) -> Flow<Vec<Value>> {
        let mut row = row.to_vec();
        for (&column, value) in columns.iter().zip(values) {
            row[column] = self.fitted(&table.columns[column], value)?;
        }
        Ok(row)
    }

    /// A value of the column's type or of one akin to it, as an assignment to the column would leave it.
    pub(super) fn fitted(&self, column: &Column, value: &Value) -> Flow<Value> {
        let (catalog, context) = (self.executor.catalog(), &self.executor.work.context);
        let declared = catalog.underlying(column.declared);
        let widest = if declared.base.is_integer() { Type::Int8 } else { declared.base };
        let cast = Cast::find(widest, declared, Coercion::Assignment).expect("the types are akin");
        let value = cast.apply(value.clone(), context)?;
        for domain in catalog.domains_of(column.declared) {
            domain.check(&value, context)?;
        }
        Ok(value)
    }

    pub(super) fn still_referenced(
        &self,
        referrer: &Referrer,
        values: &[Value],
    ) -> Flow<conclave_value::SqlError> {
        let ForeignKey { name, parent, parent_columns, .. } = referrer.key();
        let described = self.executor.catalog().table(parent)?.describe_key(
            parent_columns,
            values,
            &self.executor.work.context,
        );
        let (parent, child) = (unqualified(parent), unqualified(&referrer.child.name));
        let error = error!(
            FOREIGN_KEY_VIOLATION,
            "update or delete on table \"{parent}\" violates foreign key constraint \"{name}\" on table \"{child}\""
        );
        let detail = format!("Key {described} is still referenced from table \"{child}\".");
        Ok(referrer.child.blame(name, error.with_detail(detail)))
    }
}

impl Executor<'_> {
    /// Does at once for one foreign key of a row what noting and settling would.
    pub(crate) async fn check_reference(
        &mut self,
        reference: &Reference,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Flow<()> {
        let Reference { referrer, parent, path, is_disturbed, .. } = reference;
        let (child, key) = (&referrer.child, referrer.key());
        let Some(row) = referring_anew(key, old, new) else { return Ok(()) };
        if !self.work.attempt.deferred.defers(key.oid, key.deferral) {
            let mut sought = std::mem::take(&mut self.work.key);
            encode_columns(&key.columns, row, &mut sought);
            let has_parent =
                self.has_parent((parent, *path), &mut sought, child.age_of(row)).await?;
            self.work.key = sought;
            if has_parent {
                return Ok(());
            }
        }
        let event = Event::Refers(reference_of(child, key, row).expect("it has no null"));
        Box::pin(async { Changer::new(self).settle_event(referrer, event, *is_disturbed).await })
            .await
    }

    /// Whether a child of this `age` may refer to `key`. If so, the parent's row is locked.
    #[inline]
    async fn has_parent(
        &mut self,
        (parent, path): (&Table, Path),
        key: &mut Vec<u8>,
        age: Option<RowAge>,
    ) -> Flow<bool> {
        let usage = (Intent::Read, (path == Path::Primary).then_some(Columns::NONE));
        let found = self.get_columns(parent, (parent.tree_of(path), key), usage, None);
        let Some(value) = found.await? else { return Ok(false) };
        if path != Path::Primary {
            value.clone_into(key);
        }
        self.work.transaction.exempt_row_from_anchor(parent.tree_for(key), key);
        self.locking().note_parent(parent, key, false);
        match (parent.retention, age) {
            (None, _) => Ok(true),
            (Some(_), None) => Ok(false),
            (Some(_), age) => Ok(Box::pin(self.age_of_row(parent, key)).await? >= age),
        }
    }

    async fn age_of_row(&mut self, table: &Table, key: &[u8]) -> Flow<Option<RowAge>> {
        let (tree, mut row) = (table.tree_for(key), vec![Value::Null; table.width()]);
        let Some(value) = self.get(table, tree, key, Intent::Read, None).await? else {
            return Ok(None);
        };
        table.decode(
            key,
            value,
            |at| table.retention.is_some_and(|it| it.column == at),
            &mut row,
        )?;
        self.work.transaction.exempt_row_from_anchor(tree, key);
        Ok(table.age_of(&row))
    }
}

/// Reads at least the rows that refer to `values`, by the key that narrows them down most.
fn children_of(child: &Arc<Table>, key: &ForeignKey, values: &[Value]) -> TableReader {
    let access_by = |path| {
        let known = child.columns_of(path).iter().map_while(|column| {
            let value = &values[key.columns.iter().position(|own| own == column)?];
            Some(Choices::One(Expression::constant(value.clone(), child.columns[*column].declared)))
        });
        Access { equal: known.collect(), ..Access::whole(path) }
    };
    let accesses = child.plain_paths().map(access_by);
    let access =
        accesses.min_by_key(|access| std::cmp::Reverse(access.equal.len())).expect("it has a path");
    TableReader::new(Scan { access, intent: Intent::Write, ..Scan::new(child.clone(), 0) })
}
