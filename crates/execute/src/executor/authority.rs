//! Whose rights the running code has (invariant 9).
//!
//! They are not kept, but looked up each time, so that they follow the session's role and the
//! catalog through `SET ROLE`, rollbacks and second runs.

use std::sync::Arc;

use conclave_plan::catalog::{
    Catalog, Need, Object, Rights, is_temporary, permission_denied, read_version, schema_name,
};
use conclave_plan::plan::Uses;
use conclave_plan::stop::{Flow, unsupported};
use conclave_syntax::ast::Privilege;
use conclave_value::SqlError;

use super::Executor;
use crate::work::Work;

#[derive(Clone, Default)]
pub struct Authority {
    pub principal: Principal,
    /// The newest catalog, if the transaction's is a snapshot's. What is revoked there is gone.
    present: Option<Arc<Catalog>>,
}

/// On whose behalf code runs.
#[derive(Clone, Default, PartialEq)]
pub enum Principal {
    #[default]
    Nobody,
    /// The session's current role.
    Session,
    /// The owner of a `SECURITY DEFINER` routine, or of a cascade's table: a role, or else the administrator.
    Owner(Option<Arc<str>>),
}

impl Work {
    /// For an error that ends the transaction, and so is not among its answers.
    pub fn redacted(&self, mut error: SqlError) -> SqlError {
        self.attempt
            .catalog
            .rights_of(self.attempt.configuration.role.as_ref())
            .redact(&self.attempt.catalog, &mut error);
        error
    }
}

impl Executor<'_> {
    /// Gives what follows the rights of the session's role. The catalog must have been read.
    pub fn act_for_session(&mut self) -> Flow<()> {
        self.authority.present = None;
        self.act_for(Principal::Session);
        Ok(self.rights().require_existence(self.work.attempt.configuration.role.as_ref())?)
    }

    /// Returns for whom it has acted so far.
    #[inline]
    pub(crate) fn act_for(&mut self, principal: Principal) -> Principal {
        if self.work.attempt.searcher != principal {
            self.work.attempt.searcher = principal.clone();
            self.work.follow_rights();
        }
        std::mem::replace(&mut self.authority.principal, principal)
    }

    /// A snapshot may be hours old, and no conflict tells it of a `REVOKE`. Nor does one tell a statement that reads no row.
    pub async fn heed_revocations(&mut self) -> Flow<()> {
        let work = &*self.work;
        if work.attempt.statement <= 1
            || work.attempt.configuration.role.is_none()
            // The administrator may have made the role, or its grants, in this very transaction.
            || (work.attempt.catalog.is_private && self.identity()?.user.is_administrator)
        {
            return Ok(());
        } else if !work.transaction.is_on_snapshot() {
            let is_open = work.answers.given().is_some() && !work.answers.is_replaying();
            return if is_open { Box::pin(self.heed_changes_of_schema()).await } else { Ok(()) };
        }
        let present = Box::pin(self.engine.current_catalog()).await?;
        self.rights_in(&present)
            .require_existence(self.work.attempt.configuration.role.as_ref())?;
        self.authority.present = Some(present);
        Ok(())
    }

    /// Has the transaction's premise judge any change that it has yet to meet.
    async fn heed_changes_of_schema(&mut self) -> Flow<()> {
        let latest = read_version(&mut self.engine.database().begin()).await?;
        let order = &mut self.work.attempt.effects.order;
        if latest > order.version.max(order.heeded_version) {
            self.work.transaction.rely_on_reads();
            self.work.transaction.confirm_midway().await?;
            order.heeded_version = latest;
        }
        // The premise notices what the statement goes on to look up only after that has drawn or locked.
        if latest > order.version {
            self.authority.present = Some(self.engine.latest_catalog());
        }
        Ok(())
    }

    /// Those of a superuser end at once, whatever snapshot it reads.
    #[inline]
    pub fn rights(&self) -> Rights<'_> {
        match (self.rights_in(self.catalog()), &self.authority.present) {
            (Rights::All, Some(present)) => self.rights_in(present),
            (rights, _) => rights,
        }
    }

    #[inline]
    fn rights_in<'c>(&self, catalog: &'c Catalog) -> Rights<'c> {
        match &self.authority.principal {
            Principal::Nobody => Rights::None,
            Principal::Session => catalog.rights_of(self.work.attempt.configuration.role.as_ref()),
            Principal::Owner(owner) => catalog.rights_of_owner(owner.as_deref()),
        }
    }

    pub(crate) fn authorize(&self, object: &Object, privilege: Privilege) -> Flow<()> {
        let is_revoked = self.authority.present.as_ref().is_some_and(|present| {
            let object = present.owner_of(object.oid()).unwrap_or(object);
            !self.rights_in(present).cover(object, privilege)
        });
        if !is_revoked && self.rights().cover(object, privilege) {
            return Ok(());
        }
        if self.is_forwarded() {
            self.engine.runtime().probe("sql: a hub refused a role");
        }
        Err(permission_denied(object).into())
    }

    /// PostgreSQL lets a read-only transaction change what is temporary.
    #[inline]
    pub(crate) fn refuse_change_if_read_only(&self, what: &str, key: &str) -> Flow<()> {
        if self.work.attempt.configuration.is_read_only && is_temporary(schema_name(key)) {
            unsupported!("{what} of a temporary relation in a read-only transaction");
        }
        self.refuse_if_read_only(what)
    }

    /// For an object that is named only while the statement runs.
    pub(crate) fn authorize_naming(&self, key: &str) -> Flow<()> {
        let need = self.rights().are_limited().then(|| self.catalog().usage_for(key)).flatten();
        need.map_or(Ok(()), |(schema, privilege)| self.authorize(&schema, privilege))
    }

    #[inline]
    pub fn authorize_all(&self, uses: &Uses) -> Flow<()> {
        let is_plain = self.authority.present.is_none() && uses.rights.forbidden.is_none();
        if is_plain && self.rights().cover_all(&uses.rights.needs) {
            Ok(())
        } else {
            self.authorize_each(uses)
        }
    }

    #[cold]
    fn authorize_each(&self, uses: &Uses) -> Flow<()> {
        if self.rights().are_limited() || self.authority.present.is_some() {
            uses.rights
                .needs
                .iter()
                .try_for_each(|(object, privilege)| self.authorize(object, *privilege))?;
        }
        let revoked = self.authority.present.as_ref().and_then(|present| {
            let is_revoked = |(owner, (object, privilege)): &&(String, Need)| {
                let object = present.owner_of(object.oid()).unwrap_or(object);
                !present.rights_of_owner(Some(owner)).cover(object, *privilege)
            };
            uses.rights.lent.iter().find(is_revoked).map(|(_, (object, _))| object)
        });
        let forbidden = uses.rights.forbidden.as_ref().or(revoked);
        forbidden.map_or(Ok(()), |object| Err(permission_denied(object).into()))
    }

    /// A `SECURITY DEFINER` routine does not lend its rights to the errors that leave it.
    pub fn redact(&self, error: &mut SqlError) {
        self.rights().redact(self.catalog(), error);
    }
}
