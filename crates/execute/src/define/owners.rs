//! Who owns an object: at first, after `OWNER TO`, and when a role is to go.

use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, fail};
use conclave_plan::system::{ADMINISTRATOR_OID, PUBLIC_OID};
use conclave_syntax::ast::{ObjectKind, ObjectName, Privilege};
use conclave_types::Level;

use super::Definer;
use super::drop::find_object;
use super::meanings::Fate;

impl Definer<'_, '_> {
    fn is_finalized(&self) -> bool {
        self.executor.work.transaction.level() >= Level::V0_6
    }

    /// Those of the object with this key that the current role is about to make.
    pub(super) fn new_grants(&self, class: Class, key: &str) -> Grants {
        let owner = self.executor.acting_role().filter(|_| self.is_finalized());
        self.new_grants_of(owner, class, Some(schema_name(key)))
    }

    /// With the owner's default privileges.
    pub(super) fn new_grants_of(
        &self,
        owner: Option<&str>,
        class: Class,
        schema: Option<&str>,
    ) -> Grants {
        let catalog = self.catalog();
        let owner = owner.and_then(|it| catalog.role(it)).map_or(ADMINISTRATOR_OID, |it| it.oid);
        let future = |schema| catalog.acl(Securable::Future { owner, schema, class });
        let mut grants = future(None).grants.clone();
        let schema = schema.filter(|it| !is_temporary(it)).and_then(|it| self.oid_of_schema(it));
        schema.inspect(|&it| grants.add(&future(Some(it)).grants));
        grants
    }

    pub(super) fn oid_of_schema(&self, name: &str) -> Option<Oid> {
        if name == PUBLIC { Some(PUBLIC_OID) } else { self.catalog().schema(name).map(|it| it.oid) }
    }

    /// Gives a type that has just been made to the current role.
    pub(super) async fn claim_type(&mut self, key: &str) -> Flow<()> {
        let Some(owner) =
            self.executor.acting_role().map(str::to_owned).filter(|_| self.is_finalized())
        else {
            return Ok(());
        };
        let guard = self.catalog().guard_of(self.catalog().relation(key)?);
        self.give(guard, Some(&owner)).await
    }

    /// Stores an object whose grants have changed.
    pub(super) async fn put_granted(&mut self, object: Object) -> Flow<()> {
        match &object {
            Object::Acl(acl) if acl.grants == self.catalog().initial_acl(acl.on).grants => {
                let Some(stored) = self.catalog().object(&object.key()).cloned() else {
                    return Ok(());
                };
                self.executor.work.remove_object(&stored).await
            }
            _ => self.put_user(object).await,
        }
    }

    /// A dump must bring back each owner, with what it may do.
    pub(super) async fn set_owner(
        &mut self,
        kind: ObjectKind,
        name: &ObjectName,
        owner: &str,
    ) -> Flow<()> {
        let object = match (kind, self.catalog().relation(&name.name)) {
            (ObjectKind::Table | ObjectKind::View, Ok(relation)) => relation.clone(),
            (ObjectKind::Schema, _) if name.name == PUBLIC => {
                Object::Acl(self.catalog().acl(Securable::PublicSchema))
            }
            _ => find_object(self.catalog(), kind, name)?,
        };
        let guard = self.catalog().guard_of(&object);
        // An index is found as its table, and always has that one's owner.
        if matches!(kind, ObjectKind::Index | ObjectKind::Trigger)
            || (matches!(guard, Object::Acl(_)) && !self.is_finalized())
        {
            return Ok(());
        }
        let role = self.new_owner(&guard, owner)?;
        let role = role.as_deref();
        if role != guard.owner() {
            self.authorize_heir(&object, role)?;
        }
        if let Object::Sequence(sequence) = &object
            && let Some((table, _)) = &sequence.owner
            && role != object.owner()
            && self.catalog().table(table)?.grants.owner() != role
        {
            fail!(FEATURE_NOT_SUPPORTED, "cannot change owner of sequence \"{}\"", sequence.name)
        }
        self.give(guard, role).await
    }

    /// A role may give away only what the heir could have made, and only to one of its groups.
    fn authorize_heir(&self, object: &Object, heir: Option<&str>) -> Flow<()> {
        self.require_membership(heir)?;
        let (catalog, schema) = (self.catalog(), schema_name(object.name()));
        if matches!(object, Object::Schema(_) | Object::Acl(_)) {
            return self.require_on_database(Privilege::Create);
        } else if self.executor.rights().are_limited()
            && !catalog.rights_of_owner(heir).may_create_in(catalog, schema)
        {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {schema}");
        }
        Ok(())
    }

    /// As in PostgreSQL, a table's sequences go with it. A dump relies on that. To name the owner again puts it in charge.
    async fn give(&mut self, mut object: Object, role: Option<&str>) -> Flow<()> {
        let in_charge = object.grants().and_then(Grants::owner_in_charge);
        if role == object.owner() && (role == in_charge || !self.is_finalized()) {
            return Ok(());
        }
        if let Object::Table(table) = &object {
            self.executor.await_access(table).await?;
            for mut sequence in
                self.sequences_of(&table.name, |_| true).into_iter().map(Object::Sequence)
            {
                sequence.give_to(role);
                self.executor.put_object(sequence).await?;
            }
        }
        object.give_to(role);
        self.put_granted(object).await
    }

    /// Absent for the administrator, who also gets what a dump gives to a role that is not here. But a name that nobody
    /// has must not lend it those rights by mistake.
    fn new_owner(&mut self, object: &Object, name: &str) -> Flow<Option<String>> {
        let lends = match object {
            Object::Routine(routine) => routine.security_definer,
            other => matches!(other, Object::View(_)),
        };
        let is_harmless = !lends && object.owner().is_none();
        match self.access().role_named(name) {
            Err(_) if is_harmless || matches!(name, "postgres" | "pg_database_owner") => Ok(None),
            found => found,
        }
    }

    pub(super) async fn set_database_owner(&mut self, name: &str, owner: &str) -> Flow<()> {
        self.access().require_database_named(name)?;
        require_finalized(self.executor.work.transaction.level(), "giving the database an owner")?;
        let role = self.access().role_named(owner)?;
        self.give(Object::Acl(self.catalog().acl(Securable::Database)), role.as_deref()).await
    }

    /// The roles, whose privileges the current one must have, and what they own.
    fn owned_by(&mut self, names: &[String]) -> Flow<(Vec<String>, Vec<Object>)> {
        let mut roles = Vec::new();
        for name in names {
            let Some(role) = self.access().role_named(name)? else {
                fail!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "the objects of the administrator are required by the database system"
                );
            };
            if !self.executor.has_right(|rights, _| rights.include(Some(&role))) {
                fail!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied for the objects of role \"{role}\""
                );
            }
            roles.push(role);
        }
        self.catalog().note_any_absent();
        let owners = roles.clone();
        let owned = self.catalog().search(move |it| {
            it.owner().is_some_and(|owner| owners.iter().any(|it| it == owner))
                && !matches!(it.key(), ObjectKey::Acl(Securable::Future { .. }))
        });
        owned.iter().try_for_each(|it| self.require_owner(it))?;
        Ok((roles, owned))
    }

    pub(super) async fn reassign_owned(&mut self, names: &[String], heir: &str) -> Flow<()> {
        let ((_, owned), heir) = (self.owned_by(names)?, self.access().role_named(heir)?);
        self.require_membership(heir.as_deref())?;
        for key in owned.iter().map(Object::key) {
            self.executor.tick().await?;
            // A table has changed its sequences.
            let object = self.catalog().object(&key).expect("nothing is dropped here").clone();
            if object.key() == ObjectKey::Acl(Securable::Database) {
                self.require_administrator()?;
            }
            self.give(object, heir.as_deref()).await?;
        }
        Ok(())
    }

    pub(super) async fn drop_owned(&mut self, names: &[String], cascade: bool) -> Flow<()> {
        let (roles, owned) = self.owned_by(names)?;
        let (before, mut dropped, mut schemas) =
            (self.executor.work.attempt.catalog.clone(), Vec::new(), Vec::new());
        for object in owned {
            match &object {
                Object::Schema(schema) => schemas.push(schema.name.clone()),
                Object::Acl(acl) if let Securable::Type(oid) = acl.on => {
                    let it = before.owner_of(oid).expect("its owner goes with it").clone();
                    self.remove(&it).await.map(|()| dropped.push(it))?
                }
                Object::Acl(acl) if acl.on == Securable::PublicSchema => {
                    schemas.push(PUBLIC.to_owned())
                }
                Object::Acl(_) => {}
                // A table takes its sequences along.
                _ if self.catalog().object(&object.key()).is_none() => {}
                _ => self.remove(&object).await.map(|()| dropped.push(object))?,
            }
        }
        for name in &schemas {
            self.remove_schema(name, cascade, &mut dropped).await?;
        }
        if schemas.iter().any(|it| it == PUBLIC) {
            self.put_granted(Object::Acl(
                self.catalog().initial_acl(Securable::PublicSchema).into(),
            ))
            .await?;
        }
        for object in &dropped {
            self.drop_dependents(object, cascade).await?;
        }
        let what = &format!("the objects of role {}", roles.join(", "));
        Box::pin(self.keep_meanings(&before, Fate::Drop { what, cascade })).await?;
        self.revoke_everything(&roles).await
    }

    /// As far as the current role may, and with their default privileges.
    async fn revoke_everything(&mut self, roles: &[String]) -> Flow<()> {
        let catalog = self.executor.work.attempt.catalog.clone();
        let oids = Vec::from_iter(roles.iter().filter_map(|it| catalog.role(it)).map(|it| it.oid));
        let (names, owners) = (roles.to_vec(), oids.clone());
        let is_concerned = move |it: &Object| {
            it.grants().is_some_and(|own| names.iter().any(|it| own.mention(it)))
                || matches!(it.key(), ObjectKey::Acl(Securable::Future { owner, .. }) if owners.contains(&owner))
        };
        for object in &catalog.search(is_concerned) {
            if matches!(object.key(), ObjectKey::Acl(Securable::Future { owner, .. }) if oids.contains(&owner))
            {
                self.executor.work.remove_object(object).await?;
                continue;
            }
            let is_granted = |it: &&String| {
                object.owner() != Some(it) && object.grants().is_some_and(|own| own.mention(it))
            };
            let holders = Vec::from_iter(roles.iter().filter(is_granted));
            if holders.is_empty() || !self.owns(object) {
                continue;
            }
            let mut object =
                self.catalog().object(&object.key()).expect("nothing else is dropped here").clone();
            let privileges = object.class().privileges();
            let grants = object.grants_mut().expect("it has mentioned a role");
            for role in holders {
                privileges.iter().for_each(|&it| grants.set(role, it, false));
            }
            self.put_granted(object).await?;
        }
        Ok(())
    }
}
