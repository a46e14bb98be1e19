//! Roles and their passwords.

use std::num::NonZeroU32;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use conclave_plan::catalog::{Grants, Object, Role, RoleDetails};
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_syntax::ast;
use conclave_value::{Result, Type, Value};
use ring::{digest, hmac, pbkdf2};

use super::{AccessDefiner, Definer};

const SCRAM_ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
/// Each iteration hashes two blocks.
const HASHED_BYTES: usize = SCRAM_ITERATIONS.get() as usize * 2 * 64;
/// A verifier is all that a role without grants can put in the catalog, which every instance keeps.
const PASSWORD_BYTES_MAX: usize = 1024;

impl AccessDefiner<'_, '_> {
    pub(super) async fn create_role(&mut self, name: &str, options: &ast::RoleOptions) -> Flow<()> {
        if matches!(
            name,
            Grants::EVERYONE | "none" | "current_user" | "current_role" | "session_user"
        ) || name.starts_with("pg_")
        {
            fail!(RESERVED_NAME, "role name \"{name}\" is reserved");
        }
        if self.executor.catalog().role(name).is_some()
            || *self.executor.identity()?.user.name == *name
        {
            fail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
        }
        let is_recent = self.executor.work.transaction.level() >= conclave_types::Level::V0_6;
        let details = RoleDetails { is_recent, ..RoleDetails::default() };
        self.put_role(Role { name: name.to_owned(), details, ..Role::stranger() }, options).await?;
        for membership in &options.memberships {
            self.change_membership(membership, true).await?;
        }
        Ok(())
    }

    /// The role that a statement names. It is absent for the administrator.
    pub(super) fn role_named(&self, written: &str) -> Flow<Option<String>> {
        let administrator = &self.executor.engine.settings().administrator;
        let name = match written {
            "current_user" | "current_role" => {
                return Ok(self.executor.acting_role().map(str::to_owned));
            }
            "session_user" if self.executor.identity()?.user.is_administrator => return Ok(None),
            "session_user" => &self.executor.identity()?.user.name,
            name => name,
        };
        match self.executor.catalog().role(name) {
            Some(_) => Ok(Some(name.to_owned())),
            None if name == administrator => Ok(None),
            None => fail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"),
        }
    }

    pub(super) async fn alter_role(&mut self, name: &str, options: &ast::RoleOptions) -> Flow<()> {
        // Anyone may change their own password.
        if self.executor.rights().role().is_none_or(|own| own.name != name)
            || *options
                != (ast::RoleOptions { password: options.password.clone(), ..Default::default() })
        {
            Definer::new(self.executor).require_administrator()?;
        }
        if self.executor.rights().are_limited() {
            self.executor.holding().rest_before_own_change().await?;
        }
        let Some(role) = self.executor.catalog().role(name) else {
            fail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
        };
        self.put_role(Role::clone(role), options).await?;
        if options.inherit.is_some() { self.follow_groups_of(name).await } else { Ok(()) }
    }

    async fn put_role(&mut self, mut role: Role, options: &ast::RoleOptions) -> Flow<()> {
        role.can_log_in = options.login.unwrap_or(role.can_log_in);
        role.is_superuser = options.superuser.unwrap_or(role.is_superuser);
        role.can_replicate = options.replication.unwrap_or(role.can_replicate);
        role.connection_limit = options.connection_limit.unwrap_or(role.connection_limit);
        role.details.inherits_nothing =
            options.inherit.map_or(role.details.inherits_nothing, |it| !it);
        if let Some(text) = &options.valid_until
            && let Value::TimestampTz(until) =
                Value::from_text(Type::TimestampTz, text, &self.executor.work.context)?
        {
            role.details.valid_until = Some(until);
        }
        if let Some(password) = &options.password {
            let salt = [(); 2].map(|()| self.executor.engine.runtime().random().to_le_bytes());
            let password = password.as_deref().filter(|password| !password.is_empty());
            role.verifier = password
                .map(|password| scram_verifier(password, salt.as_flattened()))
                .transpose()?;
            self.executor.note_copied(password.map_or(0, |_| HASHED_BYTES));
        }
        self.executor.put_object(Object::Role(Arc::new(role))).await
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
