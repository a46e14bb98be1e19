//! Creates and empties tables, and adds to their definitions.

use std::sync::Arc;

use conclave_plan::bind::{
    FormulaBinder, bind_filling, require_immutable_formula, require_plain_formula, validate_default,
};
use conclave_plan::catalog::*;
use conclave_plan::plan::{Body, Expression, Plan};
use conclave_plan::protocol::Outcome;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast;
use conclave_syntax::ast::{ConstraintKind, Privilege, ReferentialAction};
use conclave_transaction::Allowance;
use conclave_value::{Collation, Context, DeclaredType, Result, SqlState, Type, Value};

use super::{Definer, invent_name};
use crate::executor::{Frame, RowStore};

pub(super) const COLUMNS_MAX: usize = 1600;

impl Definer<'_, '_> {
    pub(super) async fn create_table(&mut self, create: &ast::CreateTable) -> Flow<()> {
        if !self.claim_name(&create.name, create.if_not_exists)? {
            return Ok(());
        }
        if create.on_commit.is_some() && !is_temporary(schema_name(&create.name)) {
            fail!(INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
        }
        let mut table = Table::new(create.name.clone(), create.on_commit.unwrap_or_default());
        table.grants = self.new_grants(Class::Relation, &create.name);
        for position in 0..=create.columns.len() {
            for likeness in create.likenesses.iter().filter(|it| it.position == position) {
                Box::pin(self.append_likeness(&mut table, likeness)).await?;
            }
            if let Some(column) = create.columns.get(position) {
                self.append_column(&mut table, column).await?;
            }
        }
        bind_generated(&mut table, 0, &self.executor.work.context)?;
        // A key's invented name avoids those of checks, and a foreign key may refer to a key of this very table.
        let mut constraints = without_equal_keys(&create.constraints);
        constraints.sort_by_key(|constraint| match constraint.kind {
            ConstraintKind::Check(_) => 0,
            ConstraintKind::PrimaryKey(_) | ConstraintKind::Unique { .. } => 1,
            ConstraintKind::ForeignKey(_) => 2,
        });
        for constraint in constraints {
            // There are no rows yet that could fail it.
            let constraint = &ast::Constraint { is_unproven: false, ..constraint };
            append_constraint(self.catalog(), &mut table, constraint, &self.executor.work.context)?;
        }
        super::retention::give_retention(
            &mut table,
            &create.retention,
            &self.executor.work.context,
        )?;
        self.put_empty(table, Allowance::Ordinary).await
    }

    /// Puts the table in the catalog, with new and empty trees.
    pub(super) async fn put_empty(&mut self, mut table: Table, allowance: Allowance) -> Flow<()> {
        table.lay_out();
        for path in table.paths() {
            table.set_tree(path, self.executor.empty_tree("table", allowance).await?);
        }
        self.executor.put_object(Object::Table(Arc::new(table))).await
    }

    pub(super) async fn create_table_as(
        &mut self,
        table: &ast::CreateTable,
        names: &[String],
        has_data: bool,
        plan: &Plan,
        frame: &mut Frame,
    ) -> Flow<Outcome> {
        let Body::Define(_, Some((query, fields))) = &plan.body else {
            unreachable!("its query is bound with it")
        };
        if names.len() > fields.len() {
            fail!(SYNTAX_ERROR, "too many column names were specified");
        }
        let name = &table.name;
        if !self.claim_name(name, table.if_not_exists)? {
            return Ok(Outcome::of("CREATE TABLE AS"));
        }
        let mut columns = Vec::new();
        for (position, (field, output)) in fields.iter().zip(&query.outputs).enumerate() {
            columns.push(ast::ColumnDefinition {
                name: names.get(position).unwrap_or(&field.name).clone(),
                declared: ast::TypeName::BuiltIn(stored_type(output, &self.executor.work.context)),
                collation: None,
                not_null: false,
                default: None,
            });
        }
        self.create_table(&ast::CreateTable { columns, ..table.clone() }).await?;
        if !has_data {
            return Ok(Outcome::of("CREATE TABLE AS"));
        }
        let plan =
            bind_filling(self.catalog(), (plan, query), self.catalog().table(name)?.clone())?;
        frame.slots.resize(plan.slot_count.max(frame.slots.len()), Value::Null);
        self.executor.enter(&plan.uses, frame)?;
        self.executor.work.history.subjects.clone_from(&plan.uses.tables);
        let outcome =
            self.changer().modify_many(&plan, frame, &mut RowStore::default(), usize::MAX).await?;
        Ok(Outcome { verb: "SELECT", ..outcome })
    }

    /// Adds a column to the definition, and creates its sequence if it has one.
    pub(super) async fn append_column(
        &mut self,
        table: &mut Table,
        definition: &ast::ColumnDefinition,
    ) -> Flow<()> {
        let ast::ColumnDefinition { name, declared, collation, not_null, default } =
            definition.clone();
        let declared = self.column_type(&name, &declared)?;
        let declared = collation.map_or(Ok(declared), |it| collated(declared, it))?;
        table.refuse_taken(&name)?;
        if table.columns.len() == COLUMNS_MAX {
            fail!(TOO_MANY_COLUMNS, "tables can have at most {COLUMNS_MAX} columns");
        }
        let given = if let Some(ast::ColumnDefault::Identity { options, .. }) = &default {
            options.name.clone()
        } else {
            None
        };
        let sequence = given.unwrap_or_else(|| self.sequence_name(table, &name));
        let (default, options) = match default {
            None => (None, None),
            Some(ast::ColumnDefault::Expr(value)) => (Some(ColumnDefault::Text(value.text)), None),
            // It may read the columns that follow it, so `bind_generated` is left to the caller.
            Some(ast::ColumnDefault::Generated(value)) => {
                let formula = Formula { text: value.text, ..Formula::default() };
                (Some(ColumnDefault::Generated(formula)), None)
            }
            Some(ast::ColumnDefault::Serial) => (
                Some(ColumnDefault::Serial { sequence: sequence.clone() }),
                Some(Default::default()),
            ),
            Some(ast::ColumnDefault::Identity { always, options }) => (
                Some(ColumnDefault::Identity { sequence: sequence.clone(), always }),
                Some(options),
            ),
        };
        if let Some(options) = options {
            let options = ast::SequenceOptions { base: Some(declared.base), ..options };
            self.create_sequence(
                &sequence,
                &options,
                Some((table.name.clone(), table.columns.len())),
            )
            .await?;
        }
        let column = Column {
            oid: NEW_OID,
            name,
            declared,
            not_null,
            default,
            missing: Value::Null,
            is_dropped: false,
        };
        validate_default(self.catalog(), &column, &self.executor.work.context)?;
        table.stored.push(table.columns.len());
        table.columns.push(column);
        Ok(())
    }

    pub(super) async fn create_index(&mut self, create: &ast::CreateIndex) -> Flow<()> {
        let old = self.catalog().table(&create.table)?.clone();
        self.changer().refuse_if_unsettled(&old)?;
        if let Some(name) = &create.name
            && !self.claim_name(&beside(&old.name, name), create.if_not_exists)?
        {
            return Ok(());
        }
        let (context, mut new) = (&self.executor.work.context, Table::clone(&old));
        let mut binder = binder_for(&old);
        let mut immutable = |text: &str, is_condition| {
            index_formula(&mut binder, &old, text, is_condition, context)
        };
        let mut expressions: Vec<_> = create
            .columns
            .iter()
            .map(|it| immutable(&it.value.text, false))
            .collect::<Result<_>>()?;
        let is_column = |part: &ast::IndexColumn| {
            let kind = match &part.value.tree.kind {
                ast::ExprKind::Collate(inner, _) => &inner.kind,
                kind => kind,
            };
            matches!(kind, ast::ExprKind::Column { .. })
        };
        let included =
            create.included.iter().map(|name| old.column(name)).collect::<Result<Vec<_>>>()?;
        if expressions.iter().any(|it| it.bound.base() == Type::Json) {
            fail!(UNDEFINED_OBJECT, "data type json has no default operator class");
        }
        let mut parts = create.columns.iter().zip(&expressions);
        if create.unique
            && parts.any(|(part, it)| part.ignores_padding && it.bound.base() != Type::Char)
        {
            unsupported!("an operator class of char for another type");
        }
        // A key that cannot be decoded is like one of expressions.
        let is_decodable = expressions.iter().all(|it| it.bound.base().is_indexable());
        let columns: Vec<_> =
            match is_decodable && !create.is_inverted && create.columns.iter().all(is_column) {
                true => expressions.drain(..).filter_map(|part| part.bound.as_slot()).collect(),
                false => Vec::new(),
            };
        let words = words_for_name(create);
        let words: Vec<_> = words.iter().map(String::as_str).collect();
        let method = create.is_inverted.then(|| Index::INVERTED.to_owned());
        new.indexes.push(Index {
            oid: NEW_OID,
            name: index_name(self.catalog(), &old, create.name.as_deref(), &words, "idx")?,
            tree: Table::NO_TREE,
            columns,
            expressions,
            predicate: create.predicate.as_ref().map(|it| immutable(&it.text, true)).transpose()?,
            // A tree can be read either way, so the directions change no answer.
            remarks: create.columns.iter().map(remark).chain(method).collect(),
            is_unique: create.unique,
            has_equal_nulls: create.has_equal_nulls,
            included,
            is_constraint: false,
        });
        if create.is_inverted {
            let warning = error!(WARNING, "a GIN index is recorded, but no query will use it");
            self.executor.notice(conclave_plan::protocol::Severity::Warning, warning)?;
        }
        self.changer().add_index(&old, new).await
    }

    pub(super) async fn truncate(
        &mut self,
        names: &[String],
        restart_identity: bool,
        cascade: bool,
    ) -> Flow<()> {
        // Every trigger finds all the tables as they were, or all of them empty.
        let tables = self.tables_to_truncate(names, cascade).await?;
        for sequence in
            tables.iter().flat_map(|it| self.sequences_of(&it.name, |_| restart_identity))
        {
            self.executor.authorize(&Object::Sequence(sequence), Privilege::Update)?;
        }
        for table in &tables {
            self.changer().fire_for_statement(table, "TRUNCATE", true).await?;
        }
        for table in &tables {
            let table = self.catalog().table(&table.name)?.clone();
            self.changer().refuse_if_pending(&table)?;
            table.trees().try_for_each(|tree| self.executor.work.transaction.drop_tree(tree))?;
            self.put_empty(Table::clone(&table), Allowance::Reserve).await?;
            for sequence in self.sequences_of(&table.name, |_| restart_identity) {
                self.executor.drawing().restart_sequence(&sequence, sequence.start).await?;
            }
        }
        self.executor.work.publish_truncation(&tables, cascade, restart_identity)?;
        let mut changer = self.changer();
        for table in &tables {
            changer.fire_for_statement(table, "TRUNCATE", false).await?;
        }
        changer.finish_statement().await
    }

    async fn tables_to_truncate(
        &mut self,
        names: &[String],
        cascade: bool,
    ) -> Flow<Vec<Arc<Table>>> {
        names.iter().try_for_each(|name| self.executor.authorize_naming(name))?;
        let (mut names, mut next, mut tables) = (names.to_vec(), 0, Vec::new());
        while let Some(name) = names.get(next).cloned() {
            next += 1;
            if names[..next - 1].contains(&name) {
                continue;
            }
            let table = self.catalog().table(&name)?.clone();
            self.executor.authorize(&Object::Table(table.clone()), Privilege::Truncate)?;
            for referrer in self.catalog().referrers(&table).to_vec() {
                if names.contains(&referrer.child.name) {
                    continue;
                }
                if !cascade {
                    let detail =
                        format!("Table \"{}\" references \"{name}\".", referrer.child.name);
                    let error = error!(
                        FEATURE_NOT_SUPPORTED,
                        "cannot truncate a table referenced in a foreign key constraint"
                    );
                    return Err(error.with_detail(detail).into());
                }
                let notice = error!(
                    SUCCESSFUL_COMPLETION,
                    "truncate cascades to table \"{}\"", referrer.child.name
                );
                self.executor.notice(conclave_plan::protocol::Severity::Notice, notice)?;
                names.push(referrer.child.name.clone());
            }
            self.executor.locking().lock_to_remove(&table).await?;
            self.executor.await_access(&table).await?;
            self.changer().refuse_if_pending(&table)?;
            self.changer().refuse_if_unsettled(&table)?;
            tables.push(table);
        }
        Ok(tables)
    }

    /// The sequences that were made for some of a table's columns.
    pub(super) fn sequences_of(
        &self,
        table: &str,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Vec<Arc<Sequence>> {
        let owned = self.catalog().dependents(table).filter_map(|dependent| match dependent {
            Object::Sequence(sequence) if is_wanted(sequence.owner.as_ref()?.1) => Some(sequence),
            _ => None,
        });
        owned.cloned().collect()
    }
}

/// Completes the formulas of the generated columns from `first` on.
pub(super) fn bind_generated(table: &mut Table, first: usize, context: &Context) -> Result<()> {
    for position in first..table.columns.len() {
        let column = &table.columns[position];
        let Some(Formula { text, .. }) = column.formula() else { continue };
        let formula = formula(&mut binder_for(table), table, text, false, context)?;
        require_immutable_formula(&table.columns, &formula)?;
        if column.declared.domain().is_some() {
            unsupported!("a generated column of a domain");
        } else if formula.columns.iter().any(|(_, read)| table.columns[*read].formula().is_some()) {
            fail!(INVALID_OBJECT_DEFINITION, "a generated column cannot use another");
        }
        table.columns[position].default = Some(ColumnDefault::Generated(formula));
    }
    table.bind_formulas()?;
    if !table.generated.iter().all(|(_, value)| value.is_immutable()) {
        fail!(INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
    }
    Ok(())
}

/// Adds a constraint to the definition. An index that it needs has no tree yet.
pub(super) fn append_constraint(
    catalog: &Catalog,
    table: &mut Table,
    constraint: &ast::Constraint,
    context: &Context,
) -> Result<()> {
    let given = constraint.name.as_deref();
    if let Some(name) = given.filter(|name| table.has_constraint(name)) {
        fail!(
            DUPLICATE_OBJECT,
            "constraint \"{name}\" for relation \"{}\" already exists",
            table.name
        );
    }
    match &constraint.kind {
        ConstraintKind::PrimaryKey(_) if !table.key.is_empty() => {
            fail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            )
        }
        ConstraintKind::PrimaryKey(names) => {
            table.key = table.distinct_columns(names)?;
            require_indexable(table, &table.key)?;
            table.key_oid = NEW_OID;
            table.key_name = index_name(catalog, table, given, &[], "pkey")?;
            table.key.iter().for_each(|&column| table.columns[column].not_null = true);
        }
        ConstraintKind::Unique { columns: names, has_equal_nulls } => {
            let columns = table.distinct_columns(names)?;
            require_indexable(table, &columns)?;
            let name = index_name(catalog, table, given, &name_parts(table, &columns)[1..], "key")?;
            table.indexes.push(Index {
                oid: NEW_OID,
                expressions: Vec::new(),
                predicate: None,
                remarks: vec![String::new(); columns.len()],
                name,
                tree: Table::NO_TREE,
                columns,
                is_unique: true,
                has_equal_nulls: *has_equal_nulls,
                is_constraint: true,
                included: Vec::new(),
            });
        }
        ConstraintKind::Check(source) => {
            let condition = formula(&mut binder_for(table), table, &source.text, true, context)?;
            let only =
                if let [(_, only)] = condition.columns[..] { vec![only] } else { Vec::new() };
            let (name, is_unproven) =
                (constraint_name(catalog, table, given, &only, "check"), constraint.is_unproven);
            table.checks.push(Check { oid: NEW_OID, name, condition, is_unproven });
            // The first by name is the one that is reported, as in PostgreSQL.
            table.checks.sort_by(|a, b| a.name.cmp(&b.name));
        }
        ConstraintKind::ForeignKey(key) => {
            let key = foreign_key(catalog, table, given, key)?;
            table.foreign_keys.push(ForeignKey { is_unproven: constraint.is_unproven, ..key });
        }
    }
    Ok(())
}

fn index_formula(
    binder: &mut FormulaBinder,
    table: &Table,
    text: &str,
    is_condition: bool,
    context: &Context,
) -> Result<Formula> {
    let formula = formula(binder, table, text, is_condition, context)?;
    if !formula.bound.is_immutable() {
        fail!(INVALID_OBJECT_DEFINITION, "functions in an index must be marked IMMUTABLE");
    }
    require_immutable_formula(&table.columns, &formula).map(|()| formula)
}

/// For formulas that are to be added to the table.
pub(super) fn binder_for(table: &Table) -> FormulaBinder<'_> {
    FormulaBinder::beside(&table.columns, table.weight_of_formulas())
}

pub(super) fn formula(
    binder: &mut FormulaBinder,
    table: &Table,
    text: &str,
    is_condition: bool,
    context: &Context,
) -> Result<Formula> {
    let names = table.live_columns().map(|(at, it)| (it.name.clone(), at)).collect();
    let own = format!("\"{}\"", ast::unqualified(&table.name));
    let (mut formula, read) = match binder.bind(text, names, is_condition, context) {
        Err(error) if error.state == SqlState::UNDEFINED_TABLE && error.message.ends_with(&own) => {
            unsupported!("naming the table in one of its constraints or indexes")
        }
        bound => bound?,
    };
    formula.columns.retain(|(_, position)| read.contains(position));
    require_plain_formula(&table.columns, &formula).map(|()| formula)
}

/// That of a column which is made of this output, with the collation that it has now.
fn stored_type(output: &Expression, context: &Context) -> DeclaredType {
    let is_ascii = output.collation.is_ascii(context);
    output.declared.with_collation(if is_ascii { Collation::Ascii } else { Collation::Default })
}

/// That of a column which names its collation.
fn collated(declared: DeclaredType, collation: Collation) -> Result<DeclaredType> {
    match declared.base.element().unwrap_or(declared.base) {
        Type::Name if collation != Collation::Ascii => {
            unsupported!("the default collation for a name")
        }
        base if base.is_string() => Ok(declared.with_collation(collation)),
        base => fail!(DATATYPE_MISMATCH, "collations are not supported by type {base}"),
    }
}

fn remark(part: &ast::IndexColumn) -> String {
    let class = part.operator_class.as_ref().map_or(String::new(), |class| format!(" {class}"));
    class
        + match (part.descending, part.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        }
}

pub(super) fn require_indexable(table: &Table, columns: &[usize]) -> Result<()> {
    let mut types = columns.iter().map(|&column| table.columns[column].declared.base);
    match types.find(|base| !base.is_indexable()) {
        Some(base) => unsupported!("an index on a column of type {base}"),
        None => Ok(()),
    }
}

/// Whether their keys are encoded alike, as those of a foreign key and its parent must be.
pub(super) fn require_akin(types: [Type; 2]) -> Result<()> {
    let is_text = |base| matches!(base, Type::Text | Type::Varchar);
    if types[0] != types[1]
        && !types.into_iter().all(Type::is_integer)
        && !types.into_iter().all(is_text)
    {
        conclave_value::common_type(&types, "foreign key")?;
        unsupported!("a foreign key from {} to {}", types[0], types[1]);
    }
    Ok(())
}

fn name_parts<'t>(table: &'t Table, columns: &[usize]) -> Vec<&'t str> {
    [ast::unqualified(&table.name)]
        .into_iter()
        .chain(columns.iter().map(|&column| &*table.columns[column].name))
        .collect()
}

/// In the table's schema.
fn names_a_constraint(catalog: &Catalog, table: &Table, name: &str) -> bool {
    table.has_constraint(name)
        || catalog.is_anothers_constraint(&beside(&table.name, name), table.oid)
}

fn constraint_name(
    catalog: &Catalog,
    table: &Table,
    given: Option<&str>,
    columns: &[usize],
    suffix: &str,
) -> String {
    let invent = || {
        invent_name(&name_parts(table, columns), suffix, |name| {
            names_a_constraint(catalog, table, name)
        })
    };
    given.map_or_else(invent, str::to_owned)
}

/// One for each part of an index. A repeated one is numbered.
fn words_for_name(create: &ast::CreateIndex) -> Vec<String> {
    let parts = create.columns.iter().map(|it| it.value.tree.column_name());
    let mut counts = std::collections::BTreeMap::new();
    let numbered =
        |name: String| match counts.entry(name.clone()).and_modify(|it| *it += 1).or_insert(0) {
            0 => name,
            count => format!("{name}{count}"),
        };
    parts
        .map(|it| it.replace("?column?", "expr"))
        .chain(create.included.clone())
        .map(numbered)
        .collect()
}

pub(super) fn index_name(
    catalog: &Catalog,
    table: &Table,
    given: Option<&str>,
    words: &[&str],
    suffix: &str,
) -> Result<String> {
    let is_taken = |name: &str| {
        let key = beside(&table.name, name);
        catalog.is_name_taken(&key) || table.name == key || table.has_index(name)
    };
    match given {
        Some(name) if is_taken(name) => {
            fail!(DUPLICATE_TABLE, "relation \"{name}\" already exists")
        }
        Some(name) => Ok(name.to_owned()),
        None => {
            // All but a plain index are constraints too.
            let is_taken = |it: &str| {
                is_taken(it) || (suffix != "idx" && names_a_constraint(catalog, table, it))
            };
            Ok(invent_name(&[&name_parts(table, &[]), words].concat(), suffix, is_taken))
        }
    }
}

fn foreign_key(
    catalog: &Catalog,
    table: &Table,
    given: Option<&str>,
    key: &ast::ForeignKey,
) -> Result<ForeignKey> {
    let parent = if key.parent == table.name { table } else { catalog.table(&key.parent)? };
    super::temporary::require_same_life(&table.name, &parent.name)?;
    let own = table.distinct_columns(&key.columns)?;
    let sets =
        |action| matches!(action, ReferentialAction::SetNull | ReferentialAction::SetDefault);
    let is_set = sets(key.on_delete) || sets(key.on_update);
    for column in own.iter().map(|&column| &table.columns[column]) {
        if column.formula().is_some() && (is_set || key.on_update == ReferentialAction::Cascade) {
            fail!(SYNTAX_ERROR, "invalid action for a foreign key with a generated column");
        }
    }
    let referenced = match &key.parent_columns[..] {
        [] if parent.key.is_empty() => fail!(
            UNDEFINED_OBJECT,
            "there is no primary key for referenced table \"{}\"",
            parent.name
        ),
        [] => parent.key.clone(),
        names => parent.distinct_columns(names)?,
    };
    if own.len() != referenced.len() {
        fail!(
            INVALID_FOREIGN_KEY,
            "number of referencing and referenced columns for foreign key disagree"
        );
    }
    let pair_up = |path| {
        let columns = parent.columns_of(path);
        let partner =
            |column| referenced.iter().position(|other| other == column).map(|at| own[at]);
        let partners: Vec<_> = columns.iter().map(partner).collect::<Option<_>>()?;
        referenced
            .iter()
            .all(|column| columns.contains(column))
            .then(|| (partners, columns.to_vec()))
    };
    let Some((columns, parent_columns)) = parent.unique_paths().find_map(pair_up) else {
        fail!(
            INVALID_FOREIGN_KEY,
            "there is no unique constraint matching given keys for referenced table \"{}\"",
            parent.name
        );
    };
    for (&column, &parent_column) in columns.iter().zip(&parent_columns) {
        require_akin([
            table.columns[column].declared.base,
            parent.columns[parent_column].declared.base,
        ])?;
    }
    let (name, parent) = (constraint_name(catalog, table, given, &own, "fkey"), key.parent.clone());
    Ok(ForeignKey {
        oid: NEW_OID,
        deferral: key.deferral,
        is_unproven: false,
        name,
        columns,
        parent,
        parent_columns,
        on_delete: key.on_delete,
        on_update: key.on_update,
    })
}

/// As in PostgreSQL, a unique key that repeats the primary key or an earlier one only lends that its name, if it has none.
fn without_equal_keys(constraints: &[ast::Constraint]) -> Vec<ast::Constraint> {
    use ConstraintKind::{PrimaryKey, Unique};
    let (mut kept, others): (Vec<_>, Vec<_>) =
        constraints.iter().cloned().partition(|it| matches!(it.kind, PrimaryKey(_)));
    for constraint in others {
        let is_equal = |it: &&mut ast::Constraint| match (&it.kind, &constraint.kind) {
            (PrimaryKey(own), Unique { columns, has_equal_nulls }) => {
                own == columns && !has_equal_nulls
            }
            (own, new @ Unique { .. }) => own == new,
            _ => false,
        };
        match kept.iter_mut().find(is_equal) {
            Some(equal) => equal.name = equal.name.take().or(constraint.name),
            None => kept.push(constraint),
        }
    }
    kept
}
