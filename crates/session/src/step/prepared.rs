//! A prepared statement, and what it must keep of the plan with which it was prepared.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use conclave_execute::executor::{Executor, Interrupts};
use conclave_execute::statement::Statement;
use conclave_plan::catalog::{Catalog, Object, Oid};
use conclave_plan::plan::{Moment, Plan};
use conclave_plan::stop::{Flow, fail};
use conclave_value::{Context, Result, Type};
use parking_lot::Mutex;

/// A statement as one session knows it.
pub(crate) struct Prepared {
    pub statement: Arc<Statement>,
    /// The plan whose parameters and columns the client has been told, and goes by.
    pub(super) announced: Arc<OnceLock<Arc<Plan>>>,
    /// The same statement with the parameters that were announced, once it would infer others.
    pinned: OnceLock<Arc<Self>>,
    /// A named statement keeps the columns that it had when it was prepared.
    pub(super) is_named: bool,
    pub(super) reading: Mutex<Option<Box<Reading>>>,
    /// The plan that it was prepared with, if it spells labels of an enum.
    spelt: OnceLock<Arc<Plan>>,
    /// After `DISCARD PLANS`, its next run reads its literals.
    is_unread: AtomicBool,
    /// That whose [`Reading::fixed`] this is.
    original: Weak<Self>,
    pub trials: crate::chain::Trials,
}

/// As in PostgreSQL, a prepared statement's literals keep the values with which they were read, until a
/// change of what it uses, or of the list of schemas, has them read again.
pub(super) struct Reading {
    plan: Arc<Plan>,
    moment: Moment,
    schemas: Vec<Oid>,
    /// The same statement with those values, once it has been run where they would have others.
    fixed: Option<Arc<Prepared>>,
}

impl Reading {
    pub(super) fn of(plan: &Arc<Plan>, catalog: &Catalog, context: &Context) -> Option<Box<Self>> {
        plan.uses.has_moments().then(|| {
            let schemas = schemas_of(catalog);
            Box::new(Self { plan: plan.clone(), moment: Moment::of(context), schemas, fixed: None })
        })
    }

    fn holds_in(&self, catalog: &Catalog) -> bool {
        self.plan.is_for(catalog) && schemas_of(catalog) == self.schemas
    }
}

fn schemas_of(catalog: &Catalog) -> Vec<Oid> {
    let schemas = catalog.relations_from("").filter(|it| matches!(it, Object::Schema(_)));
    schemas.map(Object::oid).collect()
}

impl Prepared {
    fn of(statement: Arc<Statement>, is_named: bool) -> Self {
        let (announced, pinned, reading, spelt, is_unread, original, trials) = Default::default();
        Self { statement, announced, pinned, is_named, reading, spelt, is_unread, original, trials }
    }

    #[inline]
    pub fn keep_spellings(&self, plan: &Arc<Plan>) {
        if !plan.spellings().is_empty() {
            self.spelt.get_or_init(|| plan.clone());
        }
    }

    pub fn new(statement: Arc<Statement>) -> Arc<Self> {
        Arc::new(Self::of(statement, false))
    }

    pub fn named(statement: Arc<Statement>) -> Arc<Self> {
        Arc::new(Self::of(statement, true))
    }

    /// What takes its place after `DISCARD PLANS`, unless it has had no use since the last. Earlier steps
    /// keep this one, so that they mean the same if they are run again.
    pub fn with_literals_unread(self: &Arc<Self>) -> Option<Arc<Self>> {
        (Arc::strong_count(self) > 1 || !self.is_unread.load(Relaxed)).then(|| {
            let fresh = Self::of(self.statement.clone(), self.is_named);
            Arc::new(Self { announced: self.announced.clone(), is_unread: true.into(), ..fresh })
        })
    }

    /// Whether the statement can be prepared and described by this catalog, with no more to pay.
    pub fn fits(&self, catalog: &Catalog, is_charged: bool) -> bool {
        let plan = Interrupts::Nothing.run(|| self.plan(catalog));
        matches!(plan, Ok(Ok(plan)) if !(is_charged && plan.is_unpaid()))
    }

    /// Its plan, unless another statement may have to stand for it.
    pub fn plain_plan(&self, catalog: &Catalog) -> Option<Arc<Plan>> {
        self.statement.planned()?;
        self.plan(catalog)
            .ok()
            .filter(|plan| self.pinned.get().is_none() && !plan.uses.has_moments())
    }

    /// Makes the plan that the executor's catalog gives, and charges a role for it.
    pub fn pay(&self, executor: &Executor) -> Flow<()> {
        if self.statement.planned().is_none() {
            return Ok(());
        }
        let plan = executor.interrupts().run(|| self.statement.plan(executor.catalog()))??;
        if self.is_named {
            plan.pay_even_if_small(executor.engine)?;
        }
        Ok(self.statement.pay_for(&plan, executor.engine)?)
    }

    /// What stands for it in this catalog, if a change of schema would give its parameters other types
    /// than its client goes by.
    pub(super) fn stand_in(&self, catalog: &Catalog) -> Option<&Arc<Self>> {
        let (told, plan) = (self.announced.get()?, self.statement.plan(catalog).ok()?);
        if Arc::ptr_eq(told, &plan) || told.parameters == plan.parameters {
            return None;
        }
        // A user's type is inferred anew, since it may gain labels.
        let lasting = |&it: &Type| if it.user().is_some() { Type::Unknown } else { it };
        let types = Vec::from_iter(told.parameters.iter().map(lasting));
        if types == self.statement.template.types {
            return None;
        }
        Some(
            self.pinned
                .get_or_init(|| Arc::new(self.with_statement(self.statement.with_types(types)))),
        )
    }

    /// What stands for it in this context, if its literals were read as other values.
    pub(super) fn as_read(
        self: &Arc<Self>,
        catalog: &Catalog,
        context: &Context,
    ) -> Option<Arc<Self>> {
        if let Some(original) = self.original.upgrade() {
            return Some(original.as_read(catalog, context).unwrap_or(original));
        }
        let mut guard = self.reading.lock();
        if self.is_unread.load(Relaxed) || !guard.as_ref()?.holds_in(catalog) {
            *guard = Reading::of(&self.statement.plan(catalog).ok()?, catalog, context);
            self.is_unread.store(false, Relaxed);
            return None;
        }
        let Reading { plan, moment, fixed, .. } = guard.as_deref_mut()?;
        let new = || {
            let fixed = self.with_statement(self.statement.read_at(moment.clone()));
            Arc::new(Self { original: Arc::downgrade(self), ..fixed })
        };
        (!moment.agrees_with(context, &plan.uses.moments))
            .then(|| fixed.get_or_insert_with(new).clone())
    }

    fn with_statement(&self, statement: Arc<Statement>) -> Self {
        let announced = Arc::new(OnceLock::clone(&self.announced));
        Self { announced, spelt: self.spelt.clone(), ..Self::of(statement, self.is_named) }
    }

    pub(super) fn plan(&self, catalog: &Catalog) -> Result<Arc<Plan>> {
        if let Some(spelt) = self.spelt.get().filter(|it| !it.is_for(catalog)) {
            spelt.require_same_spellings(catalog)?;
        }
        let plan = self.statement.plan(catalog)?;
        // After `DISCARD PLANS` it has been read anew.
        if self.is_named {
            self.keep_spellings(&plan);
        }
        if self.announced.get().is_some_and(|told| !Arc::ptr_eq(told, &plan))
            && let Some(pinned) = self.stand_in(catalog)
        {
            return pinned.plan(catalog);
        }
        match self.announced.get() {
            Some(told)
                if !Arc::ptr_eq(told, &plan)
                    && (told.fields != plan.fields || told.parameters != plan.parameters) =>
            {
                fail!(FEATURE_NOT_SUPPORTED, "{}", conclave_plan::protocol::STALE_PLAN)
            }
            _ => Ok(plan),
        }
    }
}

impl AsRef<str> for Prepared {
    fn as_ref(&self) -> &str {
        &self.statement.template.text
    }
}
