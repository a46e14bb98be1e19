//! Whose rights the running code has (invariant 9).
//!
//! They are not kept, but looked up each time, so that they follow the session's role and the
//! catalog through `SET ROLE`, rollbacks and second runs.

use std::sync::Arc;

use conclave_plan::bind::Authorizer;
use conclave_plan::catalog::{
    Basis, Catalog, NEW_OID, Need, Object, Part, Rights, Routine, RoutineId, is_temporary,
    permission_denied, read_version, schema_name,
};
use conclave_plan::plan::Uses;
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_runtime::Bug;
use conclave_syntax::ast::Privilege;
use conclave_value::SqlError;

use super::{Duty, Executor};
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

impl Authorizer for Executor<'_> {
    fn authorize_uses(&self, uses: &Uses) -> Flow<()> {
        self.authorize_all(uses)
    }
}

impl Executor<'_> {
    /// Gives what follows the rights of the session's role. The catalog must have been read.
    pub fn act_for_session(&mut self) -> Flow<()> {
        self.authority.present = None;
        self.act_for(Principal::Session);
        self.require_membership_in(self.catalog())?;
        Ok(self.rights().require_existence(self.work.attempt.configuration.role.as_ref())?)
    }

    /// A hub knows the user only by name, which is enough: it takes no work from an origin that has missed a change of a role.
    /// It must look the user up all the same, or a transaction that is open there would outlive that change.
    #[inline]
    fn require_membership_in(&self, catalog: &Catalog) -> Flow<()> {
        let configuration = &self.work.attempt.configuration;
        let Some(current) = &configuration.role else { return Ok(()) };
        let login = match &self.origin {
            Some(origin) if origin.identity.user.is_administrator => None,
            Some(origin) => origin.identity.startup.role.as_ref().and_then(|it| it.oid),
            None => (configuration.lender().map(|it| &it.facts.user))
                .filter(|user| !user.is_administrator && user.name != current.name)
                .filter(|_| !self.engine.runtime().planted(Bug("HubsIgnoreMemberships")))
                .map(|user| catalog.role(&user.name).map_or(NEW_OID, |it| it.oid)),
        };
        if catalog.has_lapsed(login, Some(current)) {
            fail!(
                INSUFFICIENT_PRIVILEGE,
                "the session's user is no longer a member of its current role"
            );
        }
        Ok(())
    }

    /// Returns for whom it has acted so far.
    #[inline]
    pub(crate) fn act_for(&mut self, principal: Principal) -> Principal {
        if self.work.attempt.searcher != principal {
            self.work.attempt.searcher = principal.clone();
            self.work.follow_rights();
        }
        if self.work.attempt.deferred.withheld.is_some() && principal == Principal::Session {
            self.release_withheld_settings();
        }
        std::mem::replace(&mut self.authority.principal, principal)
    }

    /// Puts the duty off until the commit, or until `SET CONSTRAINTS`.
    #[inline]
    pub(crate) fn defer(&mut self, mut duty: Duty) {
        duty.deferred_by.get_or_insert_with(|| self.authority.principal.clone());
        self.work.attempt.deferred.add(duty);
    }

    /// What was deferred is the session's work. Only the principal that deferred it can hasten it with its own rights.
    pub(crate) fn principal_of(&self, duty: &Duty) -> Principal {
        match &duty.deferred_by {
            Some(other) if *other != self.authority.principal => Principal::Session,
            _ => self.authority.principal.clone(),
        }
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
        self.require_membership_in(&present)?;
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

    /// The role that it acts for, unless that is the administrator.
    pub(crate) fn acting_role(&self) -> Option<&str> {
        match &self.authority.principal {
            Principal::Owner(owner) => owner.as_deref(),
            _ => self.work.attempt.configuration.role.as_ref().map(|it| &*it.name),
        }
    }

    /// Whether the rights pass a `test` in the transaction's catalog, and also in the newest.
    pub(crate) fn has_right(&self, test: impl Fn(Rights, &Catalog) -> bool) -> bool {
        test(self.rights(), self.catalog())
            && self.authority.present.as_ref().is_none_or(|it| test(self.rights_in(it), it))
    }

    /// The object as `catalog` has it, unless the transaction has made it.
    pub(crate) fn counterpart<'o>(&self, object: &'o Object, catalog: &'o Catalog) -> &'o Object {
        catalog.owner_of(object.oid()).unwrap_or(object)
    }

    /// Must precede code that was bound on this basis, since it may have an owner's rights.
    #[inline]
    pub(crate) fn refuse_impostors(
        &self,
        code: (Option<&Routine>, &Basis, &[RoutineId]),
    ) -> Flow<()> {
        match &self.authority.principal {
            Principal::Owner(owner)
                if code.1.may_have_impostors()
                    && !self.engine.runtime().planted(Bug("DefinersTrustImpostors")) =>
            {
                Ok(self.catalog().refuse_impostors(code, owner.as_deref())?)
            }
            _ => Ok(()),
        }
    }

    /// The same for what `bind` makes of the catalog, which calls these `callees`.
    pub(crate) fn without_impostors<T>(
        &self,
        routine: Option<&Routine>,
        bind: impl FnOnce(&Catalog) -> T,
        callees: impl Fn(&T) -> &[RoutineId],
    ) -> Flow<T> {
        if !matches!(self.authority.principal, Principal::Owner(_)) {
            return Ok(bind(self.catalog()));
        }
        let (bound, basis) = self.catalog().derive(bind);
        self.refuse_impostors((routine, &basis, callees(&bound))).map(|()| bound)
    }

    pub(crate) fn authorize(&self, object: &Object, privilege: Privilege) -> Flow<()> {
        self.authorize_on(object, privilege, Part::Whole)
    }

    pub(crate) fn authorize_on(
        &self,
        object: &Object,
        privilege: Privilege,
        part: Part,
    ) -> Flow<()> {
        let is_revoked = self.authority.present.as_ref().is_some_and(|present| {
            !self.rights_in(present).cover(self.counterpart(object, present), privilege, part)
        });
        if !is_revoked && self.rights().cover(object, privilege, part) {
            // It is found only as the statement runs.
            return match (&self.authority.principal, object) {
                (Principal::Owner(lender), Object::Sequence(it))
                    if it.grants.owner_in_charge().is_some() =>
                {
                    Ok(self.catalog().refuse_impostor(
                        object,
                        (None, &[], false),
                        lender.as_deref(),
                    )?)
                }
                _ => Ok(()),
            };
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
        self.catalog().require_own(key)?;
        let need = self.rights().are_limited().then(|| self.catalog().usage_for(key)).flatten();
        need.map_or(Ok(()), |it| self.authorize(&it.object, it.privilege))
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
                .try_for_each(|it| self.authorize_on(&it.object, it.privilege, it.part))?;
        }
        let revoked = self.authority.present.as_ref().and_then(|present| {
            let is_revoked = |(owner, need): &&(String, Need)| {
                let object = self.counterpart(&need.object, present);
                !present.rights_of_owner(Some(owner)).cover(object, need.privilege, need.part)
            };
            uses.rights.lent.iter().find(is_revoked).map(|(_, need)| &need.object)
        });
        let forbidden = uses.rights.forbidden.as_ref().or(revoked);
        forbidden.map_or(Ok(()), |object| Err(permission_denied(object).into()))
    }

    /// A `SECURITY DEFINER` routine does not lend its rights to the errors that leave it.
    pub fn redact(&self, error: &mut SqlError) {
        self.rights().redact(self.catalog(), error);
    }
}
