//! Showing and setting the session's parameters, at its own instance or on a hub.

use std::borrow::Cow;
use std::sync::Arc;

use conclave_plan::catalog::Catalog;
use conclave_plan::configuration::{
    Configuration, Isolation, SessionFacts, is_for_superusers, is_set_by_hubs, is_shown_by_hubs,
    permission_denied_to_set,
};
use conclave_plan::protocol::User;
use conclave_plan::stop::{Flow, fail};
use conclave_value::{Result, Value, fuel};

use super::{Executor, Principal};

impl Executor<'_> {
    pub(crate) fn current_setting(&self, name: &str, may_be_missing: bool) -> Flow<Value> {
        let is_lower = name.bytes().all(|it| it.is_ascii() && !it.is_ascii_uppercase());
        let name = if is_lower { Cow::Borrowed(name) } else { name.to_lowercase().into() };
        match is_shown_by_hubs(&name) {
            true => self.session().map(drop)?,
            false => self.identity().map(drop)?,
        }
        if may_be_missing && self.work.attempt.configuration.lacks_name(&name) {
            return Ok(Value::Null);
        }
        Ok(match self.work.show(&name) {
            Err(_) if may_be_missing => Value::Null,
            shown => Value::text(shown?.1),
        })
    }

    pub(crate) fn current_user(&self) -> Flow<Value> {
        Ok(match (&self.authority.principal, &self.work.attempt.configuration.role) {
            (Principal::Owner(Some(owner)), _) => Value::text(&**owner),
            (Principal::Owner(None), Some(_)) => {
                Value::text(self.engine.settings().administrator.as_str())
            }
            (_, Some(role)) => Value::text(&*role.name),
            (_, None) => Value::text(&*self.session()?.user.name),
        })
    }

    /// Must precede a setting. A hub makes only those that its origin need not hear of before the transaction's end.
    fn session_to_set(
        &self,
        (name, value): (&str, Option<&str>),
        is_local: bool,
    ) -> Flow<Arc<SessionFacts>> {
        let (work, configuration) = (&*self.work, &self.work.attempt.configuration);
        let is_told_early = work.request.is_interactive && !work.answers.is_replaying();
        // The origin reports the one and enforces the other, and its rollback must keep a new name.
        let is_urgent = is_told_early
            && (matches!(name, "application_name" | "lock_timeout")
                || configuration.lacks_name(name));
        let fits = value.is_some_and(|value| configuration.can_be_lent_with(name, value));
        // It would limit only later statements, and there are none.
        let is_moot = is_local && name == "statement_timeout" && work.request.ends_with_statement;
        match fits && (is_set_by_hubs(name, is_local) || is_moot) && !is_urgent {
            true => self.session().cloned(),
            false => Ok(self.identity()?.facts.clone()),
        }
    }

    /// Whether the role that has logged in is a member of `group`, and has not ceased to be since the transaction's snapshot.
    fn may_become(&self, group: &str) -> bool {
        let identity =
            self.origin.as_ref().map(|it| it.identity).filter(|it| !it.user.is_administrator);
        let Some(login) = identity.and_then(|it| it.startup.role.as_ref()) else { return false };
        let allows = |catalog: &Catalog| catalog.rights_of(Some(login)).may_become(Some(group));
        self.work.has_read() && allows(self.catalog()) && allows(&self.engine.latest_catalog())
    }

    /// `SET`, or `RESET` if there is no value.
    pub async fn set_parameter(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> Flow<()> {
        if name == "lock_timeout" {
            self.leave_lock_timeout().await?;
        }
        self.assign_parameter(name, value, is_local)
    }

    /// Must precede a change of `lock_timeout`. The locks that are only noted so far are to be waited for under the old one.
    pub async fn leave_lock_timeout(&mut self) -> Flow<()> {
        match self.work.answers.is_replaying() {
            true => Ok(()),
            false => self.locking().make_locks_real().await,
        }
    }

    /// The same for a parameter on which no lock depends.
    pub fn assign_parameter(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> Flow<()> {
        let session = self.session_to_set((name, value), is_local)?;
        if name == "role" && matches!(self.authority.principal, Principal::Owner(_)) {
            fail!(INSUFFICIENT_PRIVILEGE, "cannot set the role within a SECURITY DEFINER routine");
        } else if is_for_superusers(name) && self.rights().are_limited() {
            return Err(permission_denied_to_set(name).into());
        }
        fuel::note(self.work.attempt.configuration.memory_bytes());
        let catalog = self.work.has_read().then(|| self.work.attempt.catalog.clone());
        let startup = self.origin.as_ref().map(|it| &*it.identity.startup);
        let is_group = name == "role" && value.is_some_and(|it| self.may_become(it));
        let changed = |before: &Configuration| -> Result<_> {
            let mut after = before.clone();
            match value {
                Some(group) if is_group => after.set(
                    name,
                    group,
                    &User { is_administrator: true, ..session.user.clone() },
                )?,
                Some(value) => after.set(name, value, &session.user)?,
                None => after.reset(name, startup.expect("no hub resets"), &session.user)?,
            }
            // A role that has been a group is itself again.
            if name == "role"
                && !session.user.is_administrator
                && value.is_none_or(|it| it == "none" || it == &*session.user.name)
            {
                after.role.clone_from(&startup.expect("no hub sets the role").role);
            }
            if let ("role", Some(catalog)) = (name, &catalog) {
                after.find_role(catalog)?;
            }
            Ok(Arc::new(after))
        };
        // A hub is not told all that decides which names an application may have.
        if name == "application_name" && changed(&self.work.attempt.configuration).is_err() {
            self.identity()?;
        }
        let work = &mut *self.work;
        let (current, before) = (
            &work.attempt.configuration,
            work.attempt.lasting.as_ref().unwrap_or(&work.attempt.configuration),
        );
        let (current, lasting) = match name {
            // The one is for this transaction only, and the other for those after it.
            "default_transaction_read_only" => {
                let mut after = Configuration::clone(&*changed(current)?);
                after.is_read_only = current.is_read_only;
                (Arc::new(after), if is_local { before.clone() } else { changed(before)? })
            }
            _ if is_local || name == "transaction_read_only" => (changed(current)?, before.clone()),
            _ => (changed(current)?, changed(before)?),
        };
        if let ("transaction_isolation", Some(level)) = (name, value.and_then(Isolation::named)) {
            work.ask_for_isolation(level)?;
        }
        work.permit_mode(current.is_read_only)?;
        work.configure(current, Some(lasting));
        work.note_effect(&(name, value, is_local));
        work.request.has_set_lock_timeout |= name == "lock_timeout" && !work.answers.is_replaying();
        Ok(())
    }
}
