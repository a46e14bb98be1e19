//! Parsed statements, shared by all the sessions of an instance, each with its latest plan.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use conclave_plan::bind::bind;
use conclave_plan::catalog::Catalog;
use conclave_plan::configuration::is_set_by_hubs;
use conclave_plan::memory::{GRAIN, Reservation};
use conclave_plan::plan::effort::{BINDING_FUEL, PART_FUEL};
use conclave_plan::plan::{Moment, Plan};
use conclave_plan::stop::{Flow, fail};
use conclave_syntax::ast;
use conclave_types::{HashMap, codec};
use conclave_value::{Result, Type, fuel};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::answers::{Hash, Hasher};
use crate::executor::Interrupts;
use crate::statistics::Shape;

/// A longer statement is unlikely to come again, and its plan is large.
const CACHED_TEXT_MAX: usize = 16 << 10;
/// Of text. Trees and plans take some dozens of times as much.
const CACHE_BYTES_MAX: usize = 1 << 20;

/// A tree takes about so many times its text, but the limit on tokens also bounds it.
const TREE_WEIGHT: usize = 64;
const TREE_BYTES_MAX: usize = 72 << 20;
const CONTROL_TEXT_MAX: usize = 128;

/// All that it takes to make a statement, here or on another instance.
#[derive(Clone, Serialize, Deserialize)]
pub struct Template {
    pub text: String,
    /// Those of its first parameters. They may be unknown.
    pub types: Vec<Type>,
    /// That at which its literals are read, if not the one at which it runs.
    pub read_at: Option<Moment>,
}

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub struct Statement {
    pub template: Template,
    /// Names the template to other instances. It is a cryptographic hash, so that no client can
    /// have its own statement taken for another's.
    pub fingerprint: Hash,
    /// Absent if the text is empty.
    pub tree: Option<ast::Statement>,
    shape: OnceLock<Shape>,
    plan: RwLock<Option<Arc<Plan>>>,
    /// The first role that uses it pays for it, for as long as anyone keeps it.
    payment: Mutex<Option<Reservation>>,
    is_paid: AtomicBool,
}

impl Template {
    pub fn new(text: String, types: Vec<Type>) -> Self {
        Self { text, types, read_at: None }
    }

    fn fingerprint(&self) -> Hash {
        let mut hasher = Hasher::default();
        let Self { text, types, read_at } = self;
        hasher.add(&codec::encode(&(text, types, read_at)));
        if let Some(order) =
            read_at.as_ref().map(|it| it.date_order).filter(|it| *it != Default::default())
        {
            hasher.add(&[order as u8]);
        }
        hasher.finish()
    }
}

impl Statement {
    pub fn parse(template: Template) -> Result<Arc<Self>> {
        let mut parsed = conclave_syntax::parse_paced(&template.text)?;
        if parsed.len() > 1 {
            fail!(SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        Ok(Self::new(template, parsed.pop().map(|statement| statement.tree)))
    }

    pub fn of(parsed: ast::Sourced<ast::Statement>, types: Vec<Type>) -> Arc<Self> {
        Self::new(Template::new(parsed.text, types), Some(parsed.tree))
    }

    pub fn with_types(&self, types: Vec<Type>) -> Arc<Self> {
        Self::new(Template { types, ..self.template.clone() }, self.tree.clone())
    }

    pub fn read_at(&self, moment: Moment) -> Arc<Self> {
        Self::new(Template { read_at: Some(moment), ..self.template.clone() }, self.tree.clone())
    }

    fn new(template: Template, tree: Option<ast::Statement>) -> Arc<Self> {
        Arc::new(Self {
            fingerprint: template.fingerprint(),
            template,
            tree,
            shape: OnceLock::new(),
            plan: RwLock::new(None),
            payment: Mutex::new(None),
            is_paid: AtomicBool::new(false),
        })
    }

    /// What it is counted as, unless it is empty.
    #[inline]
    pub(crate) fn shape(&self) -> Option<&Shape> {
        self.tree.as_ref().map(|_| self.shape.get_or_init(|| Shape::of(&self.template.text)))
    }

    /// The tree, unless the session deals with the statement itself.
    pub fn planned(&self) -> Option<&ast::Statement> {
        use ast::Statement::*;
        self.tree.as_ref().filter(|tree| {
            !matches!(
                tree,
                Transaction(_)
                    | Set { .. }
                    | Reset(_)
                    | Show(_)
                    | DiscardAll
                    | DiscardTemporary
                    | Prepare { .. }
                    | Execute { .. }
                    | Deallocate(_)
                    | Fetch { .. }
                    | Close(_)
                    | DiscardPlans
            )
        })
    }

    /// Whether it is a `SET` that a hub can carry out.
    pub fn sets_label(&self) -> bool {
        matches!(&self.tree, Some(ast::Statement::Set { name, value: Some(_), local })
            if is_set_by_hubs(name, *local))
    }

    /// Whether it is a query without changes in `WITH`.
    pub fn is_unchanging_query(&self) -> bool {
        let Some(ast::Statement::Query(query)) = &self.tree else { return false };
        let mut parts = query.with.iter().flat_map(|with| &with.tables);
        parts.all(|part| matches!(part.statement, ast::Statement::Query(_)))
    }

    /// Charges the role that `engine` serves for the tree and the plan, unless someone has paid. Just
    /// before, it is to `refund` what has stood in for the tree.
    pub fn pay(&self, engine: &Engine, interrupts: Interrupts, refund: impl FnOnce()) -> Flow<()> {
        if self.is_paid() {
            return Ok(());
        }
        if let Some(tree) = self.price_of_tree() {
            let catalog = engine.latest_catalog();
            let plan = interrupts.run(|| self.planned().and_then(|_| self.plan(&catalog).ok()))?;
            let small_plan = plan.as_ref().map_or(0, |plan| plan.memory_bytes.min(GRAIN));
            refund();
            let payment = Reservation::for_statement(tree + small_plan, engine)?;
            plan.map(|plan| self.pay_for(&plan, engine)).transpose()?;
            *self.payment.lock() = Some(payment);
        }
        self.is_paid.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// A role that has used up its share must still be able to end a transaction, or to deallocate: those are free.
    pub fn price_of_tree(&self) -> Option<usize> {
        let length = self.template.text.len();
        (self.planned().is_some() || length > CONTROL_TEXT_MAX)
            .then(|| (TREE_WEIGHT * length).min(4 * length + TREE_BYTES_MAX))
    }

    /// A statement may come to have many plans, as the search path or the schema changes.
    #[inline]
    pub fn pay_for(&self, plan: &Plan, engine: &Engine) -> Result<()> {
        plan.pay(engine).inspect_err(|_| *self.plan.write() = None)
    }

    /// Whether another instance can come to know it by its fingerprint.
    pub fn can_be_cached(&self) -> bool {
        self.template.text.len() <= CACHED_TEXT_MAX
    }

    pub fn is_paid(&self) -> bool {
        self.is_paid.load(Ordering::Relaxed)
    }

    /// The one that was last made, for whatever catalog.
    pub fn latest_plan(&self) -> Option<Arc<Plan>> {
        self.plan.read().clone()
    }

    pub fn plan(&self, catalog: &Catalog) -> Result<Arc<Plan>> {
        if let Some(plan) = self.plan.read().as_ref().filter(|plan| plan.is_for(catalog)) {
            return Ok(plan.clone());
        }
        let tree = self.planned().expect("only such statements are planned");
        let mut types = self.template.types.clone();
        types.resize(
            types.len().max(conclave_syntax::parameter_count(&self.template.text)),
            Type::Unknown,
        );
        fuel::burn(BINDING_FUEL * 8 + PART_FUEL * types.len())?;
        let read_at = self.template.read_at.as_ref();
        let (plan, basis) = catalog.derive(|catalog| {
            types.iter_mut().for_each(|it| *it = catalog.present_version(*it));
            bind(catalog, tree, &types, read_at)
        });
        // What was stopped must not be kept.
        fuel::burn(0)?;
        let plan = Arc::new(plan?.based_on(basis));
        if !catalog.is_private {
            *self.plan.write() = Some(plan.clone());
        }
        Ok(plan)
    }
}

/// When full it is emptied: what is in use comes back at once, at the cost of one parse.
#[derive(Default)]
pub struct StatementCache(RwLock<Entries>);

#[derive(Default)]
struct Entries {
    by_key: HashMap<Box<[u8]>, Arc<Statement>>,
    by_fingerprint: HashMap<Hash, Arc<Statement>>,
    bytes: usize,
}

impl StatementCache {
    /// `key` must be the same for two calls only if their templates are.
    pub fn get(&self, key: &[u8], template: impl FnOnce() -> Template) -> Result<Arc<Statement>> {
        if let Some(statement) = self.0.read().by_key.get(key) {
            return Ok(statement.clone());
        }
        self.add(Some(key), template())
    }

    pub fn find(&self, fingerprint: &Hash) -> Option<Arc<Statement>> {
        self.0.read().by_fingerprint.get(fingerprint).cloned()
    }

    pub fn add(&self, key: Option<&[u8]>, template: Template) -> Result<Arc<Statement>> {
        const OVERHEAD: usize = 64;
        let statement = match self.find(&template.fingerprint()) {
            Some(statement) => statement,
            None => Statement::parse(template)?,
        };
        let length = statement.template.text.len();
        if statement.can_be_cached() {
            let mut entries = self.0.write();
            if entries.bytes > CACHE_BYTES_MAX {
                *entries = Entries::default();
            }
            entries.bytes += length + OVERHEAD;
            entries.by_key.extend(key.map(|key| (key.into(), statement.clone())));
            entries.by_fingerprint.insert(statement.fingerprint, statement.clone());
        }
        Ok(statement)
    }
}
