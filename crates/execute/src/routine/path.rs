//! A routine's `SET search_path`. It is the transaction's for as long as the routine runs, so that
//! whatever looks a name up meanwhile goes by it: callees, triggers, sequences and changes of schema.

use std::sync::Arc;

use conclave_plan::configuration::Configuration;
use conclave_plan::routine::Source;
use conclave_plan::stop::Flow;
use conclave_syntax::ast::Privilege;

use crate::executor::Executor;
use crate::work::Work;

/// The configuration of a routine's caller, while the routine's own path holds.
pub(super) struct CallersPath {
    current: Arc<Configuration>,
    lasting: Option<Arc<Configuration>>,
    /// What the routine began with.
    inner: Arc<Configuration>,
    /// The path is the routine's own, and not only its `$user`.
    is_pinned: bool,
}

impl CallersPath {
    /// In a routine with its owner's rights, `$user` is the owner, and never the caller.
    #[inline]
    pub fn replace(executor: &mut Executor, source: &Source) -> Flow<Option<Box<Self>>> {
        let has_own = source.routine.search_path.is_some() || source.routine.security_definer;
        if has_own { Self::replace_by_own(executor, source) } else { Ok(None) }
    }

    fn replace_by_own(executor: &mut Executor, source: &Source) -> Flow<Option<Box<Self>>> {
        let routine = &source.routine;
        let user = user_schema(executor, source)?.map(str::to_owned);
        let work = &mut *executor.work;
        if routine.search_path.is_none()
            && user.as_deref() == work.attempt.configuration.user_schema()
        {
            return Ok(None);
        }
        let (current, lasting) = (work.attempt.configuration.clone(), work.attempt.lasting.clone());
        let text = routine.search_path.as_deref().unwrap_or(current.search_path());
        let temporary = work.attempt.catalog.temporary_schema();
        let inner = Arc::new(current.with_search_path(
            text,
            temporary,
            (user.as_deref(), routine.security_definer),
        ));
        work.configure(inner.clone(), Some(lasting.clone().unwrap_or_else(|| current.clone())));
        Ok(Some(Box::new(Self {
            current,
            lasting,
            inner,
            is_pinned: routine.search_path.is_some(),
        })))
    }

    /// What else the routine has set stays. So does a path that it has set for the session, or any
    /// if it has none of its own.
    pub fn restore(&self, work: &mut Work) {
        if Arc::ptr_eq(&work.attempt.configuration, &self.inner) {
            return work.configure(self.current.clone(), self.lasting.clone());
        }
        let (before, lasting) =
            (self.lasting.as_ref().unwrap_or(&self.current), work.attempt.lasting.take());
        if !self.is_pinned && !work.attempt.configuration.has_search_path_of(&self.inner) {
            let current = work.attempt.configuration.with_user_of(&self.current);
            return work.configure(Arc::new(current), lasting);
        }
        let owner = lasting.as_ref().filter(|it| !it.has_search_path_of(before));
        let current =
            work.attempt.configuration.with_search_path_of(owner.unwrap_or(&self.current));
        work.configure(Arc::new(current), lasting);
    }
}

/// What `$user` stands for within a routine that has its owner's rights or a path of its own.
fn user_schema<'s>(executor: &'s Executor, source: &'s Source) -> Flow<Option<&'s str>> {
    let (routine, configuration) = (&source.routine, &executor.work.attempt.configuration);
    let (catalog, administrator) = (executor.catalog(), &*executor.engine.settings().administrator);
    let schema = if routine.security_definer {
        let rights = catalog.rights_of_owner(source.owner.as_deref());
        Some(source.owner.as_deref().unwrap_or(administrator)).filter(|owner| {
            catalog
                .schema_of_user(owner)
                .is_some_and(|it| rights.allow(&it.grants, Privilege::Usage))
        })
    } else {
        configuration.user_schema()
    };
    let caller = configuration.role.as_ref().map_or(administrator, |role| &role.name);
    let may_matter = match &routine.search_path {
        Some(text) => text.contains("$user"),
        None => {
            schema.is_some() || configuration.path.iter().any(|it| it.iter().any(|it| it == caller))
        }
    };
    if may_matter {
        // Only then has forwarded work the text that the schemas of its path came from.
        executor.session()?;
    }
    Ok(schema)
}
