//! Roles, their passwords, and what they are granted.

use std::num::NonZeroU32;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use conclave_plan::catalog::{Grants, Object, Role};
use conclave_plan::protocol::Severity;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast;
use conclave_syntax::ast::{ObjectKind, Privilege};
use conclave_value::{Result, SqlError};
use ring::{digest, hmac, pbkdf2};

use super::drop::find_object;
use super::types::contents_of;
use super::{AccessDefiner, Definer};

const SCRAM_ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
/// Each iteration hashes two blocks.
const HASHED_BYTES: usize = SCRAM_ITERATIONS.get() as usize * 2 * 64;
/// A verifier is all that a role without grants can put in the catalog, which every instance keeps.
const PASSWORD_BYTES_MAX: usize = 1024;

impl AccessDefiner<'_, '_> {
    pub(super) async fn create_role(&mut self, name: &str, options: &ast::RoleOptions) -> Flow<()> {
        if matches!(name, Grants::EVERYONE | "none") || name.starts_with("pg_") {
            fail!(RESERVED_NAME, "role name \"{name}\" is reserved");
        }
        if self.executor.catalog().role(name).is_some()
            || *self.executor.identity()?.user.name == *name
        {
            fail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
        }
        self.put_role(
            Role {
                oid: conclave_plan::catalog::NEW_OID,
                name: name.to_owned(),
                can_log_in: false,
                is_superuser: false,
                can_replicate: false,
                verifier: None,
                connection_limit: None,
            },
            options,
        )
        .await
    }

    pub(super) async fn alter_role(&mut self, name: &str, options: &ast::RoleOptions) -> Flow<()> {
        // Anyone may change their own password.
        if self.executor.rights().role().is_none_or(|own| own.name != name)
            || options.login.is_some()
            || options.superuser.is_some()
            || options.replication.is_some()
            || options.connection_limit.is_some()
        {
            Definer::new(self.executor).require_administrator()?;
        }
        if self.executor.rights().are_limited() {
            self.executor.holding().rest_before_own_change().await?;
        }
        let Some(role) = self.executor.catalog().role(name) else {
            fail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
        };
        self.put_role(Role::clone(role), options).await
    }

    async fn put_role(&mut self, mut role: Role, options: &ast::RoleOptions) -> Flow<()> {
        role.can_log_in = options.login.unwrap_or(role.can_log_in);
        role.is_superuser = options.superuser.unwrap_or(role.is_superuser);
        role.can_replicate = options.replication.unwrap_or(role.can_replicate);
        role.connection_limit = options.connection_limit.unwrap_or(role.connection_limit);
        if let Some(password) = &options.password {
            let salt = [(); 2].map(|()| self.executor.engine.runtime().random().to_le_bytes());
            let password = password.as_deref().filter(|password| !password.is_empty());
            role.verifier = password
                .map(|password| scram_verifier(password, salt.as_flattened()))
                .transpose()?;
            self.executor.note_copied(password.map_or(0, |_| HASHED_BYTES));
        }
        self.executor.work.put_object(Object::Role(Arc::new(role))).await
    }

    pub(super) async fn grant(&mut self, grant: &ast::Grant, is_granted: bool) -> Flow<()> {
        let catalog = self.executor.work.attempt.catalog.clone();
        if let Some(role) = grant
            .roles
            .iter()
            .find(|role| *role != Grants::EVERYONE && catalog.role(role).is_none())
        {
            fail!(UNDEFINED_OBJECT, "role \"{role}\" does not exist");
        }
        let is_of_kind = |object: &&Object| match (grant.kind, object) {
            (ObjectKind::Table, Object::Table(_) | Object::View(_)) => true,
            (ObjectKind::Sequence, Object::Sequence(_))
            | (ObjectKind::Routine, Object::Routine(_)) => true,
            (ObjectKind::Function, Object::Routine(routine)) => !routine.is_procedure,
            (ObjectKind::Procedure, Object::Routine(routine)) => routine.is_procedure,
            _ => false,
        };
        let find = |wanted: &ast::ObjectName| match grant.kind {
            ObjectKind::Table => catalog.relation(&wanted.name).cloned(),
            kind => find_object(&catalog, kind, wanted),
        };
        let objects: Vec<_> = match &grant.objects {
            // Every role may use `public`, and none may create in it.
            Some(named)
                if grant.kind == ObjectKind::Schema
                    && named.iter().all(|it| it.name == conclave_plan::catalog::PUBLIC) =>
            {
                if !is_granted && grant.privileges.as_deref() != Some(&[Privilege::Create]) {
                    unsupported!("revoking the use of the schema public");
                }
                Vec::new()
            }
            Some(named) => named.iter().map(find).collect::<Result<_>>()?,
            None => {
                let schema = grant.schema.as_deref().unwrap_or_default();
                catalog.place(&ast::qualified(schema, ""))?;
                contents_of(self.executor.catalog(), schema)
                    .iter()
                    .filter(is_of_kind)
                    .cloned()
                    .collect()
            }
        };
        let owner = objects.first().and_then(Object::owner);
        let owner =
            owner.filter(|_| objects.iter().all(|it| it.owner() == owner)).map(str::to_owned);
        for mut object in objects {
            let possible = object.privileges();
            for privilege in grant.privileges.as_deref().unwrap_or(possible) {
                let (title, grants) =
                    (object.title(), object.grants_mut().filter(|_| possible.contains(privilege)));
                let Some(grants) = grants else {
                    fail!(INVALID_GRANT_OPERATION, "invalid privilege type for {title}")
                };
                grant.roles.iter().for_each(|role| grants.set(role, *privilege, is_granted));
            }
            if let Object::Table(table) = &object {
                self.executor.await_access(table).await?;
            }
            self.executor.work.put_object(object).await?;
        }
        if is_granted { self.admit_grant(grant, owner.as_deref()) } else { Ok(()) }
    }

    /// `CREATE`, `REFERENCES` and `TRIGGER` serve only to change the schema, which no ordinary role may do. A grant that
    /// asks for them is refused, but for the forms in which a dump gives them along with the rest. `owner` is that of
    /// all its objects, whose privileges a dump restates.
    fn admit_grant(&mut self, grant: &ast::Grant, owner: Option<&str>) -> Flow<()> {
        use Privilege::{Create, References, Trigger};
        let catalog = self.executor.catalog();
        let is_limited = |name: &&String| !catalog.role(name).is_some_and(|it| it.is_superuser);
        let Some(role) =
            grant.roles.iter().filter(is_limited).find(|it| Some(it.as_str()) != owner)
        else {
            return Ok(());
        };
        let is_idle = |it: &Privilege| matches!(it, Create | References | Trigger);
        let all: &[Privilege] = if grant.kind == ObjectKind::Schema { &[Create] } else { &[] };
        let Some(idle) = grant.privileges.as_deref().unwrap_or(all).iter().find(|it| is_idle(it))
        else {
            return Ok(());
        };
        let name = format!("{idle:?}").to_uppercase();
        let reason = "Only administrators can change the schema.";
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
}

/// What checks a password without holding it (RFC 5803), in PostgreSQL's notation. A client may
/// send one in place of the password, as `psql`'s `\password` does.
fn scram_verifier(password: &str, salt: &[u8]) -> Result<String> {
    if password.len() > PASSWORD_BYTES_MAX {
        fail!(PROGRAM_LIMIT_EXCEEDED, "a password can have at most {PASSWORD_BYTES_MAX} bytes");
    }
    if is_verifier(password) {
        return Ok(password.to_owned());
    }
    let is_hash = |rest: &str| rest.len() == 32 && rest.bytes().all(|it| it.is_ascii_hexdigit());
    if password.strip_prefix("md5").is_some_and(is_hash) {
        unsupported!("an MD5 password");
    }
    let prepared = conclave_value::prepare_password(password);
    let mut salted = [0; 32];
    pbkdf2::derive(
        pbkdf2::PBKDF2_HMAC_SHA256,
        SCRAM_ITERATIONS,
        salt,
        prepared.as_bytes(),
        &mut salted,
    );
    let key = |name: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &salted), name);
    let (stored, server) =
        (digest::digest(&digest::SHA256, key(b"Client Key").as_ref()), key(b"Server Key"));
    let [salt, stored, server] =
        [salt, stored.as_ref(), server.as_ref()].map(|bytes| BASE64_STANDARD.encode(bytes));
    Ok(format!("SCRAM-SHA-256${SCRAM_ITERATIONS}:{salt}${stored}:{server}"))
}

/// Anything else is a password, however it begins.
fn is_verifier(text: &str) -> bool {
    let length = |part: &str| BASE64_STANDARD.decode(part).map_or(0, |bytes| bytes.len());
    matches!(
        text.split(['$', ':']).collect::<Vec<_>>()[..],
        ["SCRAM-SHA-256", iterations, salt, stored, server]
            if iterations.parse::<NonZeroU32>().is_ok()
                && length(salt) > 0
                && [stored, server].map(length) == [digest::SHA256_OUTPUT_LEN; 2]
    )
}
