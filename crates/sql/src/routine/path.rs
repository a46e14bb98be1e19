//! A routine's `SET search_path`. It is the transaction's for as long as the routine runs, so that
//! whatever looks a name up meanwhile goes by it: callees, triggers, sequences and changes of schema.

use std::sync::Arc;

use crate::configuration::Configuration;
use crate::execute::Work;

/// The configuration of a routine's caller, while the routine's own path holds.
pub(super) struct CallersPath {
    current: Arc<Configuration>,
    lasting: Option<Arc<Configuration>>,
    /// What the routine began with.
    inner: Arc<Configuration>,
}

impl CallersPath {
    pub fn replace(work: &mut Work, text: &str) -> Box<Self> {
        let (current, lasting) = (work.configuration.clone(), work.lasting.clone());
        let inner = Arc::new(current.with_search_path(text, work.catalog.temporary_schema()));
        work.configure(inner.clone(), Some(lasting.clone().unwrap_or_else(|| current.clone())));
        Box::new(Self { current, lasting, inner })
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
