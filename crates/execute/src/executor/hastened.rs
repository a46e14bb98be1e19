//! What a trigger may leave behind, when a routine with other rights has hastened it.
//!
//! The trigger is the caller's work, so nothing that it sets holds for the rest of the routine. Its settings are *withheld*
//! until the session's own code next runs. The search path and the role are refused, since a routine may restore those.

use std::sync::Arc;

use conclave_plan::catalog::SequenceId;
use conclave_plan::configuration::Configuration;
use conclave_plan::stop::{Flow, error};
use conclave_runtime::Bug;

use super::Executor;
use super::deferred::Modes;
use crate::work::Work;

/// For the transaction, and for the session after it.
#[derive(Clone)]
struct Settings(Arc<Configuration>, Option<Arc<Configuration>>);

/// What a routine had before a trigger of another principal.
pub(crate) struct Surroundings {
    settings: Settings,
    modes: Modes,
    latest_draw: Option<SequenceId>,
}

/// The settings before and after such triggers.
pub(crate) struct Withheld([Settings; 2]);

impl Settings {
    fn of(work: &Work) -> Self {
        Self(work.attempt.configuration.clone(), work.attempt.lasting.clone())
    }

    fn lasting(&self) -> &Arc<Configuration> {
        self.1.as_ref().unwrap_or(&self.0)
    }

    fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) && Arc::ptr_eq(self.lasting(), other.lasting())
    }
}

impl Executor<'_> {
    pub(crate) fn surroundings(&self) -> Surroundings {
        let attempt = &self.work.attempt;
        let (modes, latest_draw) = (attempt.deferred.modes.clone(), attempt.drawn.latest);
        Surroundings { settings: Settings::of(self.work), modes, latest_draw }
    }

    /// Must follow the `trigger`, however it has ended.
    pub(crate) fn restore_surroundings(&mut self, before: Surroundings, trigger: &str) -> Flow<()> {
        let Surroundings { settings: before, modes, latest_draw } = before;
        (self.work.attempt.deferred.modes, self.work.attempt.drawn.latest) = (modes, latest_draw);
        let after = Settings::of(self.work);
        if after.is(&before) || self.engine.runtime().planted(Bug("HastenedTriggerSetsPath")) {
            return Ok(());
        }
        if !(after.0.finds_names_like(&before.0)
            && after.lasting().finds_names_like(before.lasting()))
        {
            self.work.configure(before.0, before.1);
            return Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "trigger \"{trigger}\" may not set the search path or the role within a SECURITY DEFINER routine"
            )
            .into());
        }
        let current = after.0.with_parameters_of(&before.0);
        let lasting = after.lasting().with_parameters_of(before.lasting());
        self.work.configure(Arc::new(current), Some(Arc::new(lasting)));
        self.work.attempt.deferred.withheld =
            Some(Arc::new(Withheld([Settings::of(self.work), after])));
        Ok(())
    }

    /// What the routine has set since then stays.
    #[cold]
    pub(super) fn release_withheld_settings(&mut self) {
        if let Some(withheld) = self.work.attempt.deferred.withheld.take() {
            let (now, Withheld([from, to])) = (Settings::of(self.work), &*withheld);
            let current = now.0.changed_like(&from.0, &to.0);
            let lasting = now.lasting().changed_like(from.lasting(), to.lasting());
            self.work.configure(Arc::new(current), Some(Arc::new(lasting)));
        }
    }
}
