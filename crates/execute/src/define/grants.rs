//! `GRANT` and `REVOKE` of privileges: on objects, their columns, the database, and what is yet to be made.

use conclave_plan::catalog::*;
use conclave_plan::protocol::Severity;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_plan::system::ADMINISTRATOR_OID;
use conclave_syntax::ast::{self, ObjectKind, Privilege};
use conclave_types::Level;
use conclave_value::{Result, SqlError};

use super::drop::find_object;
use super::types::contents_of;
use super::{AccessDefiner, Definer};

fn objects_of(catalog: &Catalog, grant: &ast::Grant) -> Result<Vec<Object>> {
    let is_of_kind = |object: &Object| match (grant.kind, object) {
        (ObjectKind::Table, Object::Table(_) | Object::View(_)) => true,
        (ObjectKind::Sequence, Object::Sequence(_)) | (ObjectKind::Routine, Object::Routine(_)) => {
            true
        }
        (ObjectKind::Function, Object::Routine(routine)) => !routine.is_procedure,
        (ObjectKind::Procedure, Object::Routine(routine)) => routine.is_procedure,
        _ => false,
    };
    let find = |wanted: &ast::ObjectName| match grant.kind {
        ObjectKind::Table => catalog.relation(&wanted.name).cloned(),
        ObjectKind::Schema if let Some(guard) = catalog.guard_of_schema(&wanted.name) => Ok(guard),
        kind => find_object(catalog, kind, wanted),
    };
    let Some(named) = &grant.objects else {
        let schema = grant.schema.as_deref().unwrap_or_default();
        catalog.place(&ast::qualified(schema, ""))?;
        return Ok(contents_of(catalog, schema).into_iter().filter(is_of_kind).collect());
    };
    named.iter().map(find).collect()
}

/// Changes the object's grants as the statement says.
fn apply(
    object: &mut Object,
    grant: &ast::Grant,
    roles: &[String],
    is_granted: bool,
) -> Result<()> {
    let (possible, title) = (object.class().privileges(), object.title());
    let invalid = || error!(INVALID_GRANT_OPERATION, "invalid privilege type for {title}");
    for &privilege in grant.privileges.as_deref().unwrap_or(possible) {
        let grants =
            object.grants_mut().filter(|_| possible.contains(&privilege)).ok_or_else(invalid)?;
        roles.iter().for_each(|role| grants.set(role, privilege, is_granted));
    }
    for (privilege, names) in grant.on_columns.iter().filter(|_| !roles.is_empty()) {
        let table = match object {
            Object::Table(table) if Privilege::OF_COLUMNS.contains(privilege) => {
                std::sync::Arc::make_mut(table)
            }
            Object::View(_) => unsupported!("a privilege on columns of a view"),
            _ => return Err(invalid()),
        };
        for name in names {
            let position = table.column(name)?;
            roles.iter().for_each(|role| {
                table.grants.set_on_column(position, role, *privilege, is_granted)
            });
        }
    }
    Ok(())
}

impl<'a> AccessDefiner<'_, 'a> {
    fn definer(&mut self) -> Definer<'_, 'a> {
        Definer::new(self.executor)
    }

    fn is_finalized(&self) -> bool {
        self.executor.work.transaction.level() >= Level::V0_6
    }

    /// Without the administrator, who needs no grant and cannot lose one.
    fn grantees(&self, grant: &ast::Grant, is_granted: bool) -> Flow<Vec<String>> {
        let mut roles = Vec::new();
        for name in &grant.roles {
            match if name == Grants::EVERYONE { Some(name.clone()) } else { self.role_named(name)? }
            {
                Some(role) => roles.push(role),
                None if is_granted => {}
                None => unsupported!("revoking a privilege from the administrator"),
            }
        }
        Ok(roles)
    }

    pub(super) async fn grant(&mut self, grant: &ast::Grant, is_granted: bool) -> Flow<()> {
        let roles = self.grantees(grant, is_granted)?;
        let objects = objects_of(self.executor.catalog(), grant)?;
        let owner = objects.first().and_then(Object::owner);
        let owner =
            owner.filter(|_| objects.iter().all(|it| it.owner() == owner)).map(str::to_owned);
        for object in objects {
            if !matches!(object, Object::Schema(_) | Object::Acl(_)) {
                self.executor.authorize_naming(object.name())?;
            }
            self.definer().require_owner(&object)?;
            // It may be named twice.
            let mut object =
                self.executor.catalog().object(&object.key()).cloned().unwrap_or(object);
            apply(&mut object, grant, &roles, is_granted)?;
            if object.key() == ObjectKey::Acl(Securable::PublicSchema)
                && object.grants().is_some_and(Grants::close_a_schema)
                && self.executor.work.transaction.level() < Level::V0_7
            {
                unsupported!(
                    "revoking the use of the schema public before the upgrade is finalized"
                );
            }
            // Until then every role may use `public`, and none may create in it.
            if self.is_finalized() || !matches!(object, Object::Acl(_)) {
                self.definer().put_granted(object).await?;
            }
        }
        if is_granted { self.admit_grant(grant, &roles, owner.as_deref()) } else { Ok(()) }
    }

    /// No role can use `TRIGGER`; nor `CREATE` and `REFERENCES` before the upgrade is finalized. A grant that
    /// asks for them is refused, but for the forms in which a dump gives them along with the rest. `owner` is that of
    /// all its objects, whose privileges a dump restates.
    fn admit_grant(
        &mut self,
        grant: &ast::Grant,
        roles: &[String],
        owner: Option<&str>,
    ) -> Flow<()> {
        use Privilege::{Create, References, Trigger};
        let (catalog, is_finalized) = (self.executor.catalog(), self.is_finalized());
        let is_limited = |name: &&String| !catalog.role(name).is_some_and(|it| it.is_superuser);
        let Some(role) = roles.iter().filter(is_limited).find(|it| Some(it.as_str()) != owner)
        else {
            return Ok(());
        };
        let is_idle =
            |it: &Privilege| *it == Trigger || (!is_finalized && matches!(it, Create | References));
        let all: &[Privilege] = if grant.kind == ObjectKind::Schema { &[Create] } else { &[] };
        let Some(idle) = grant.privileges.as_deref().unwrap_or(all).iter().find(|it| is_idle(it))
        else {
            return Ok(());
        };
        let name = format!("{idle:?}").to_uppercase();
        let reason = match idle {
            Trigger => "Only a table's owner can give it a trigger.",
            _ => "Only administrators can change the schema until the upgrade is finalized.",
        };
        if grant
            .privileges
            .as_ref()
            .is_some_and(|it| it.contains(&Create) || it.iter().all(is_idle))
        {
            let refusal = SqlError::unsupported(format_args!(
                "granting {name} to a role that is no superuser"
            ));
            return Err(refusal.with_detail(reason).into());
        }
        let warning =
            error!(PRIVILEGE_NOT_GRANTED, "role \"{role}\" cannot use the privilege {name}");
        self.executor.notice(Severity::Warning, warning.with_detail(reason))
    }

    pub(super) async fn grant_on_databases(
        &mut self,
        names: &[String],
        grant: &ast::Grant,
        is_granted: bool,
    ) -> Flow<()> {
        let roles = self.grantees(grant, is_granted)?;
        let mut acl = Object::Acl(self.executor.catalog().acl(Securable::Database));
        self.definer().require_owner(&acl)?;
        let only_connects =
            is_granted && grant.privileges.as_deref() == Some(&[Privilege::Connect]);
        for name in names {
            // Every role may connect to any other, and to this one too until the upgrade is finalized.
            if only_connects && !(self.is_finalized() && name == self.database_name()) {
                continue;
            }
            self.require_database_named(name)?;
            apply(&mut acl, grant, &roles, is_granted)?;
        }
        match acl.grants() == Some(&self.executor.catalog().acl(Securable::Database).grants) {
            true => Ok(()),
            false => self.definer().put_granted(acl).await,
        }
    }

    /// `ALTER DEFAULT PRIVILEGES`.
    pub(super) async fn grant_by_default(
        &mut self,
        (owners, names): (&[String], &[String]),
        grant: &ast::Grant,
        is_granted: bool,
    ) -> Flow<()> {
        let class = match grant.kind {
            _ if !grant.on_columns.is_empty() => {
                fail!(INVALID_GRANT_OPERATION, "default privileges cannot be set for columns")
            }
            ObjectKind::Schema if !names.is_empty() => {
                fail!(
                    INVALID_GRANT_OPERATION,
                    "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS"
                )
            }
            ObjectKind::Schema => Class::Schema,
            ObjectKind::Sequence => Class::Sequence,
            ObjectKind::Routine => Class::Routine,
            _ => Class::Relation,
        };
        let (roles, mut schemas) =
            (self.grantees(grant, is_granted)?, Vec::from_iter(names.is_empty().then_some(None)));
        for name in names {
            match self.definer().oid_of_schema(name).filter(|_| !is_temporary(name)) {
                None => fail!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist"),
                found => schemas.push(found),
            }
        }
        // A role from before the upgrade may change the catalog only once it has been given a reason to.
        let has_reason = |rights: Rights, catalog: &Catalog| {
            rights.role().is_none_or(|it| it.details.is_recent || catalog.bytes_of(&it.name) > 0)
                || names
                    .iter()
                    .map(String::as_str)
                    .chain([PUBLIC])
                    .any(|it| rights.may_create_in(catalog, it))
        };
        if !self.executor.has_right(has_reason) {
            self.definer().require_administrator()?;
        }
        for name in
            owners.iter().map(String::as_str).chain(owners.is_empty().then_some("current_user"))
        {
            let role = self.role_named(name)?;
            self.definer().require_membership(role.as_deref())?;
            let owner = role
                .and_then(|it| self.executor.catalog().role(&it))
                .map_or(ADMINISTRATOR_OID, |it| it.oid);
            for &schema in &schemas {
                self.executor.tick().await?;
                let mut acl = Object::Acl(self.executor.catalog().acl(Securable::Future {
                    owner,
                    schema,
                    class,
                }));
                apply(&mut acl, grant, &roles, is_granted)?;
                self.definer().put_granted(acl).await?;
            }
        }
        if is_granted { self.admit_grant(grant, &roles, None) } else { Ok(()) }
    }
}
