//! Bounds what a role's changes of schema cost the others: how often they come, and how much of the catalog they take.
//!
//! Every instance keeps the whole catalog, reads each change of it, and then prepares its statements anew.

use std::time::Duration;

use conclave_plan::catalog::{Catalog, Object, charge_for_type, has_room_for_types};
use conclave_plan::stop::{Flow, error, fail};
use conclave_syntax::ast::Statement;
use conclave_types::codec;
use conclave_value::{Shape, Type, UserType};

use super::table::COLUMNS_MAX;
use super::{Definer, TypeDefiner};

/// Between the transactions in which a role changes the schema.
const CHANGE_INTERVAL: Duration = Duration::from_millis(20);
/// Each object that it changes, and each byte of that, makes the next wait so much longer.
const REST_PER_OBJECT: Duration = Duration::from_micros(200);
const REST_PER_BYTE: Duration = Duration::from_nanos(100);
/// All transactions wait while an object is loaded. See [`Object::effort`].
const REST_PER_EFFORT: Duration = Duration::from_micros(1);
const EFFORT_MAX: usize = 2 << 20;
/// Of the catalog, for what one role owns: about 8,000 small tables.
pub(crate) const ROLE_BYTES_MAX: usize = 32 << 20;

impl Definer<'_, '_> {
    /// A password has a rest of its own. Who may empty another's table has been trusted with that.
    pub(super) fn is_throttled(&self, statement: &Statement) -> bool {
        match statement {
            Statement::AlterRole { .. } => false,
            Statement::Truncate { tables, .. } => tables
                .iter()
                .filter_map(|it| self.catalog().relation(it).ok())
                .any(|it| self.owns(it)),
            _ => true,
        }
    }

    /// Must precede a change of the catalog that a role can make as often as it likes.
    pub(super) async fn await_turn(&mut self) -> Flow<()> {
        if !self.executor.rights().are_limited() {
            return Ok(());
        }
        self.require_room_for_types()?;
        self.executor.holding().queue_to_define(CHANGE_INTERVAL).await
    }

    /// For a commit that empties temporary tables, which changes the catalog each time.
    pub(super) async fn await_turn_to_empty(
        &mut self,
        tables: &[std::sync::Arc<conclave_plan::catalog::Table>],
    ) -> Flow<()> {
        let is_of_role = tables
            .iter()
            .any(|it| self.catalog().rights_of_owner(it.grants.owner_in_charge()).are_limited());
        match is_of_role {
            true => self.executor.holding().queue_to_define(CHANGE_INTERVAL).await,
            false => Ok(()),
        }
    }

    /// Must follow the changes that a statement has made to `before`.
    pub(super) fn charge_for_changes(&self, before: &Catalog) -> Flow<()> {
        let Some(role) = self.executor.rights().role() else { return Ok(()) };
        let (catalog, engine) = (self.catalog(), self.executor.engine);
        let changed = catalog.objects_changed_since(before);
        if let Some(payer) = self
            .executor
            .work
            .restricted_role()
            .filter(|_| !self.executor.work.answers.is_replaying())
        {
            let count = catalog.changes.len().saturating_sub(before.changes.len());
            let grown = catalog.bytes_of(&role.name).abs_diff(before.bytes_of(&role.name));
            let bytes = changed.iter().map(Object::weight).sum::<usize>().max(grown);
            let times = |count| u32::try_from(count).unwrap_or(u32::MAX);
            let effort = changed.iter().map(Object::effort).sum();
            let rest = REST_PER_OBJECT * times(count)
                + REST_PER_BYTE * times(bytes)
                + REST_PER_EFFORT * times(effort);
            engine.rests().queue(payer, engine.runtime().now(), Duration::ZERO, rest);
        }
        for object in &changed {
            if let Object::Type(Type::User(user)) = object {
                charge_for_type(&role.name, user.memory_bytes());
            }
        }
        // It can give objects to its groups, and to nobody else.
        for owner in role.details.all_groups.iter().chain([&role.name]) {
            if catalog.bytes_of(owner) > before.bytes_of(owner).max(ROLE_BYTES_MAX) {
                let limit = ROLE_BYTES_MAX >> 20;
                fail!(
                    CONFIGURATION_LIMIT_EXCEEDED,
                    "the objects of role \"{owner}\" would take more than {limit} MiB of the catalog"
                );
            }
        }
        for object in &changed {
            if object.grants().is_none() && object.stored_bytes() > Object::TYPE_BYTES_MAX {
                return refuse_large_type();
            }
            // One that an earlier release or an administrator has made larger still takes a grant, an index or a column.
            let former = before.owner_of(object.oid()).map_or(0, Object::effort);
            let effort_max = if former > EFFORT_MAX { former + former / 16 } else { EFFORT_MAX };
            if object.effort() > effort_max {
                let (title, limit) = (object.title(), EFFORT_MAX >> 20);
                let refusal = error!(
                    CONFIGURATION_LIMIT_EXCEEDED,
                    "the definition of {title} would count as over {limit} MiB, which is a role's limit"
                );
                let hint = "Shorten its checks, defaults or query, or give it fewer constraints.";
                return Err(refusal.with_hint(hint).into());
            }
        }
        Ok(())
    }

    /// Each table and view has a type too.
    fn require_room_for_types(&self) -> Flow<()> {
        let Some(role) = self.executor.rights().role() else { return Ok(()) };
        let mut owners = role.details.all_groups.iter().chain([&role.name]);
        if let Some(owner) = owners.find(|it| !has_room_for_types(it)) {
            fail!(
                OUT_OF_MEMORY,
                "this instance has met too many types of role \"{owner}\", and takes no definition from that until it is restarted"
            );
        }
        Ok(())
    }
}

impl TypeDefiner<'_, '_> {
    /// The process keeps the definition for good, so it is judged first.
    pub(super) fn intern(&self, oid: u32, name: &str, shape: Shape) -> Flow<Type> {
        if matches!(&shape, Shape::Row(fields) if fields.len() > COLUMNS_MAX) {
            fail!(TOO_MANY_COLUMNS, "a type can have at most {COLUMNS_MAX} fields");
        } else if self.executor.rights().are_limited()
            && codec::length_within(&shape, Object::TYPE_BYTES_MAX).is_none()
        {
            return refuse_large_type();
        }
        // The statement may yet fail.
        let role = self.executor.rights().role();
        let pay = |bytes| role.into_iter().for_each(|it| charge_for_type(&it.name, bytes));
        Ok(UserType::new(oid, name, shape).intern_at_cost(pay))
    }
}

fn refuse_large_type<T>() -> Flow<T> {
    let limit = Object::TYPE_BYTES_MAX >> 10;
    fail!(CONFIGURATION_LIMIT_EXCEEDED, "a role's type can take at most {limit} KiB of the catalog")
}
