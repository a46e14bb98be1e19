//! A routine's `SET search_path`. It is the transaction's for as long as the routine runs, so that
//! whatever looks a name up meanwhile goes by it: callees, triggers, sequences and changes of schema.

use std::sync::Arc;

use super::Source;
use crate::catalog::Routine;
use crate::configuration::Configuration;
use crate::execute::{Executor, Work};
use crate::stop::{Flow, unsupported};

/// The configuration of a routine's caller, while the routine's own path holds.
pub(super) struct CallersPath {
    current: Arc<Configuration>,
    lasting: Option<Arc<Configuration>>,
    /// What the routine began with.
    inner: Arc<Configuration>,
}

impl CallersPath {
    /// A routine with its owner's rights must not look in its caller's own schema either.
    pub fn replace(work: &mut Work, routine: &Routine) -> Option<Box<Self>> {
        let hides_user = routine.security_definer && work.configuration.has_user_schema();
        if routine.search_path.is_none() && !hides_user {
            return None;
        }
        let (current, lasting) = (work.configuration.clone(), work.lasting.clone());
        let text = routine.search_path.as_deref().unwrap_or(current.search_path());
        let inner = Arc::new(current.with_search_path(text, work.catalog.temporary_schema()));
        work.configure(inner.clone(), Some(lasting.clone().unwrap_or_else(|| current.clone())));
        Some(Box::new(Self { current, lasting, inner }))
    }

    /// What else the routine has set stays. So does a path that it has set for the session.
    pub fn restore(&self, work: &mut Work) {
        if Arc::ptr_eq(&work.configuration, &self.inner) {
            return work.configure(self.current.clone(), self.lasting.clone());
        }
        let (before, lasting) =
            (self.lasting.as_ref().unwrap_or(&self.current), work.lasting.take());
        let owner = lasting.as_ref().filter(|it| !it.has_search_path_of(before));
        let current = work.configuration.with_search_path_of(owner.unwrap_or(&self.current));
        work.configure(Arc::new(current), lasting);
    }
}

/// Within a routine that has its owner's rights or a path of its own, `$user` stands for nothing. So
/// it must not have to.
pub(super) fn require_plain_path(executor: &Executor, source: &Source) -> Flow<()> {
    let (routine, configuration) = (&source.routine, &executor.work.configuration);
    let role = configuration.role.as_ref().map(|role| &*role.name);
    if configuration.path.iter().flat_map(|path| path.iter()).any(|it| Some(&**it) == role) {
        // Only the origin knows whether `$user` put it there.
        executor.identity()?;
    }
    let has_schema = match routine.security_definer {
        true => source.owner.as_ref().is_some_and(|it| executor.catalog().schema(it).is_some()),
        false => configuration.has_user_schema(),
    };
    let text = || routine.search_path.as_deref().unwrap_or(configuration.search_path());
    if has_schema && text().contains("$user") {
        unsupported!("a schema for $user in the search path of routine {}", routine.name);
    }
    Ok(())
}
