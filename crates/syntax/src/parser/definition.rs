//! Definitions of tables, indexes, sequences and views.

use conclave_value::{Result, SqlError, SqlState, Type};

use super::Parser;
use super::expression::{OUR_LOCALE, Precedence};
use crate::ast::*;
use crate::keywords::is_among;
use crate::lexer::Kind;

const SERIAL_TYPES: &[(&str, Type)] = &[
    ("smallserial", Type::Int2),
    ("serial2", Type::Int2),
    ("serial", Type::Int4),
    ("serial4", Type::Int4),
    ("bigserial", Type::Int8),
    ("serial8", Type::Int8),
];

impl Parser<'_> {
    /// What follows the word `CREATE`.
    pub(super) fn create(&mut self) -> Result<Statement> {
        let or_replace = self.eat("or replace");
        let is_temporary = self.persistence();
        match self.symbol() {
            "view" => self.create_view(or_replace, is_temporary),
            "table" if !or_replace => self.create_table(is_temporary),
            "sequence" if !or_replace => {
                self.advance();
                let if_not_exists = self.eat("if not exists");
                Ok(Statement::CreateSequence {
                    name: self.new_name(is_temporary)?,
                    if_not_exists,
                    options: self.sequence_options()?,
                })
            }
            _ if is_temporary => Err(self.unknown_object("CREATE")),
            "function" | "procedure" | "aggregate" => self.create_routine(or_replace),
            "trigger" | "constraint" => self.create_trigger(or_replace),
            _ if or_replace => Err(self.unknown_object("CREATE")),
            "type" => self.create_type(),
            "publication" => self.expect("publication").and_then(|()| self.create_publication()),
            "domain" => self.create_domain(),
            "schema" => self.create_schema(),
            "extension" => self.create_extension(),
            "unique" | "index" => self.create_index(),
            "role" | "user" => self.create_role(),
            "database" => Err(self.unsupported("CREATE DATABASE").with_detail(OUR_LOCALE)),
            _ => Err(self.unknown_object("CREATE")),
        }
    }

    /// Whether what is to be created is temporary. What is `UNLOGGED` is logged all the same.
    pub(super) fn persistence(&mut self) -> bool {
        if self.at_any("global local") && matches!(self.symbol_at(1), "temp" | "temporary") {
            self.advance();
        }
        !self.eat("unlogged") && self.eat_any("temp temporary")
    }

    pub(super) fn new_name(&mut self, is_temporary: bool) -> Result<String> {
        let name = self.object_name()?;
        match schema_of(&name) {
            None if is_temporary => Ok(qualified(TEMPORARY, &name)),
            Some(schema) if is_temporary && schema != TEMPORARY => Err(SqlError::new(
                SqlState::INVALID_TABLE_DEFINITION,
                "cannot create temporary relation in non-temporary schema",
            )),
            _ => Ok(name),
        }
    }

    fn create_view(&mut self, or_replace: bool, is_temporary: bool) -> Result<Statement> {
        self.expect("view")?;
        let (name, columns) = (self.new_name(is_temporary)?, self.optional_name_list()?);
        self.refuse(&["with"])?;
        self.expect("as")?;
        let query = Box::new(self.sourced(Self::query)?);
        self.refuse(&["with check", "with local", "with cascaded"])?;
        Ok(Statement::CreateView { name, or_replace, columns, query })
    }

    fn create_table(&mut self, is_temporary: bool) -> Result<Statement> {
        self.expect("table")?;
        let (if_not_exists, name) = (self.eat("if not exists"), self.new_name(is_temporary)?);
        let mut table = Box::new(CreateTable { name, if_not_exists, ..CreateTable::default() });
        self.refuse(&["of"])?;
        let has_names = matches!(self.symbol_at(2), "," | ")") && self.symbol_at(1) != ")";
        if self.at("(") && !has_names {
            self.optional_items(|parser| parser.table_element(&mut table))?;
            self.table_options(&mut table)?;
            return Ok(Statement::CreateTable(table));
        }
        let columns = self.optional_name_list()?;
        self.table_options(&mut table)?;
        self.expect("as")?;
        self.refuse(&["execute"])?;
        let query = Box::new(self.query()?);
        let has_data = self.eat("with data") || !self.eat("with no data");
        Ok(Statement::CreateTableAs { table, columns, query, has_data })
    }

    fn table_element(&mut self, table: &mut CreateTable) -> Result<()> {
        self.refuse(&["exclude using", "exclude ("])?;
        if self.eat("like") {
            table.likenesses.push(self.likeness(table.columns.len())?);
        } else if self.at_table_constraint() {
            table.constraints.push(self.table_constraint()?);
        } else {
            table.columns.push(self.column_definition(&mut table.constraints)?);
        }
        Ok(())
    }

    fn likeness(&mut self, position: usize) -> Result<Likeness> {
        const PARTS: &str = "comments compression constraints defaults generated identity indexes statistics storage";
        let (table, mut included) = (self.object_name()?, Vec::new());
        while let Some(includes) = self.eat_one_of(&[("including", true), ("excluding", false)]) {
            let meant = PARTS.split(' ').filter(|part| self.at("all") || self.at(part));
            let meant = Vec::from_iter(meant);
            if meant.is_empty() {
                return Err(self.unexpected());
            }
            self.advance();
            included.retain(|part| !meant.contains(part));
            included.extend(meant.into_iter().filter(|_| includes));
        }
        Ok(Likeness { table, position, included })
    }

    fn table_options(&mut self, table: &mut CreateTable) -> Result<()> {
        if !self.eat("using heap") {
            self.refuse(&["using"])?;
        }
        table.retention = self.after("with", Self::table_parameters)?.unwrap_or_default();
        self.eat("without oids");
        let choices = [
            ("preserve rows", OnCommit::PreserveRows),
            ("delete rows", OnCommit::DeleteRows),
            ("drop", OnCommit::Drop),
        ];
        table.on_commit = self.after("on commit", |parser| parser.expect_one_of(&choices))?;
        self.eat("tablespace pg_default");
        Ok(())
    }

    /// These tune PostgreSQL's storage, and change no answer.
    fn storage_parameters(&mut self) -> Result<()> {
        let given = self.after("with", Self::option_list)?.unwrap_or_default();
        given.iter().try_for_each(|(name, value)| self.require_tuning_to(name, value.as_deref()))
    }

    fn table_parameters(&mut self) -> Result<RetentionOptions> {
        let mut retention = RetentionOptions::default();
        for (name, value) in self.option_list()? {
            let option = match name.as_str() {
                "retention_column" => &mut retention.column,
                "retain_from" => &mut retention.from,
                "retire_silently" => {
                    let flag = value.as_deref().map_or(Some(true), conclave_value::parse_bool);
                    let message = format!("parameter \"{name}\" needs a Boolean value");
                    let unfit = || SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message);
                    retention.is_silent = Some(flag.ok_or_else(unfit)?);
                    continue;
                }
                _ => {
                    self.require_tuning_to(&name, value.as_deref())?;
                    continue;
                }
            };
            if value.is_none() || std::mem::replace(option, value).is_some() {
                let message = format!("parameter \"{name}\" needs exactly one value");
                return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
            }
        }
        Ok(retention)
    }

    fn reset_parameters(&mut self) -> Result<AlterAction> {
        let given = self.option_list()?;
        let ends_retention = given.iter().any(|(name, _)| name == "retention_column");
        let mut action = AlterAction::Tune(None);
        for (name, value) in &given {
            match name.as_str() {
                _ if value.is_some() => return Err(self.invalid("RESET takes no values")),
                "retire_silently" => {
                    let options = RetentionOptions { is_silent: Some(false), ..Default::default() };
                    action = AlterAction::SetRetention(options);
                }
                "retention_column" | "retain_from" if ends_retention => {}
                "retain_from" => {
                    return Err(SqlError::new(
                        SqlState::INVALID_PARAMETER_VALUE,
                        "retain_from can only rise",
                    ));
                }
                _ => self.require_tuning(name)?,
            }
        }
        Ok(if ends_retention { AlterAction::ResetRetention } else { action })
    }

    fn require_tuning_to(&self, name: &str, value: Option<&str>) -> Result<()> {
        let number = value.and_then(|it| it.trim().parse().ok()).map(f64::round_ties_even);
        if name == "fillfactor" && !number.is_some_and(|it| (10.0..=100.0).contains(&it)) {
            let message = "fillfactor must be from 10 to 100";
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        self.require_tuning(name)
    }

    fn require_tuning(&self, name: &str) -> Result<()> {
        const KNOWN: &str = "deduplicate_items fillfactor log_autovacuum_min_duration pages_per_range parallel_workers toast_tuple_target";
        match is_among(name, KNOWN) || name.starts_with("autovacuum_") {
            true => Ok(()),
            false => Err(self.unsupported(format_args!("the storage parameter {name}"))),
        }
    }

    fn column_definition(&mut self, constraints: &mut Vec<Constraint>) -> Result<ColumnDefinition> {
        let name = self.name()?;
        let mut column = match self.eat_one_of(SERIAL_TYPES) {
            Some(base) => ColumnDefinition {
                name,
                declared: TypeName::BuiltIn(base.into()),
                collation: None,
                not_null: true,
                default: Some(ColumnDefault::Serial),
            },
            None => ColumnDefinition {
                name,
                declared: self.type_name()?,
                collation: None,
                not_null: false,
                default: None,
            },
        };
        let mut nullable = false;
        loop {
            let name = self.after("constraint", Self::name)?;
            if self.eat("not null") {
                column.not_null = true;
            } else if self.eat("collate") {
                if column.collation.replace(self.column_collation()?).is_some() {
                    return Err(self.invalid("multiple COLLATE clauses not allowed"));
                }
            } else if self.eat("null") {
                nullable = true;
            } else if let Some(default) = self.column_default()? {
                column.not_null |= matches!(default, ColumnDefault::Identity { .. });
                if column.default.replace(default).is_some() {
                    return Err(self.invalid(format!(
                        "multiple default values specified for column \"{}\"",
                        column.name
                    )));
                }
            } else if name.is_some() || self.at_any("primary unique check references") {
                constraints.push(self.constraint(name, Some(&column.name))?);
            } else if nullable && column.not_null {
                return Err(self.invalid(format!(
                    "conflicting NULL/NOT NULL declarations for column \"{}\"",
                    column.name
                )));
            } else {
                return Ok(column);
            }
        }
    }

    fn column_default(&mut self) -> Result<Option<ColumnDefault>> {
        if self.eat("default") {
            return Ok(Some(ColumnDefault::Expr(self.default_value()?)));
        }
        if self.at("generated always as (") {
            self.expect("generated always as")?;
            let formula = self.parenthesized(|parser| parser.sourced(Self::expression))?;
            return self.expect("stored").map(|()| Some(ColumnDefault::Generated(formula)));
        }
        let Some(always) =
            self.eat_one_of(&[("generated always", true), ("generated by default", false)])
        else {
            return Ok(None);
        };
        self.expect("as identity")?;
        let options = if self.at("(") {
            self.parenthesized(Self::new_identity_options)?
        } else {
            SequenceOptions::default()
        };
        Ok(Some(ColumnDefault::Identity { always, options }))
    }

    fn at_table_constraint(&self) -> bool {
        self.at_any("constraint primary unique check foreign")
    }

    fn table_constraint(&mut self) -> Result<Constraint> {
        let name = self.after("constraint", Self::name)?;
        self.constraint(name, None)
    }

    /// A constraint on the `column` that it follows, or else on those that it lists.
    fn constraint(&mut self, name: Option<String>, column: Option<&str>) -> Result<Constraint> {
        let columns = |parser: &mut Self| {
            parser.refuse(&["using index"])?;
            column.map_or_else(|| parser.name_list(), |column| Ok(vec![column.to_owned()]))
        };
        let mut kind = if self.eat("primary key") {
            ConstraintKind::PrimaryKey(columns(self)?)
        } else if self.eat("unique") {
            let has_equal_nulls = self.has_equal_nulls();
            ConstraintKind::Unique { columns: columns(self)?, has_equal_nulls }
        } else if self.eat("check") {
            ConstraintKind::Check(self.parenthesized(|parser| parser.sourced(Self::expression))?)
        } else {
            if column.is_none() {
                self.expect("foreign key")?;
            }
            let columns = columns(self)?;
            ConstraintKind::ForeignKey(self.references(columns)?)
        };
        self.storage_parameters()?;
        let (is_early, deferral) = (self.eat("not valid"), self.deferral()?);
        let is_unproven = is_early || self.eat("not valid");
        match &mut kind {
            ConstraintKind::ForeignKey(key) => key.deferral = deferral,
            _ if deferral.is_deferrable => {
                return Err(self.unsupported("deferring anything but a foreign key"));
            }
            ConstraintKind::Check(_) => {}
            _ if is_unproven => return Err(self.unsupported("marking a key NOT VALID")),
            _ => {}
        }
        self.refuse(&["no inherit", "using index"])?;
        Ok(Constraint { name, kind, is_unproven })
    }

    fn has_equal_nulls(&mut self) -> bool {
        !self.eat("nulls distinct") && self.eat("nulls not distinct")
    }

    pub(super) fn deferral(&mut self) -> Result<Deferral> {
        let (mut deferral, mut is_denied) = (Deferral::default(), false);
        loop {
            if self.eat("initially deferred") {
                deferral = Deferral { is_deferrable: true, is_initially_deferred: true };
            } else if self.eat("deferrable") {
                deferral.is_deferrable = true;
            } else if self.eat("not deferrable") {
                is_denied = true;
            } else if !self.eat("initially immediate") {
                break;
            }
        }
        if is_denied && deferral.is_deferrable {
            return Err(self.invalid("a constraint that is NOT DEFERRABLE cannot be deferred"));
        }
        Ok(deferral)
    }

    fn references(&mut self, columns: Vec<String>) -> Result<ForeignKey> {
        const ACTIONS: &[(&str, ReferentialAction)] = &[
            ("no action", ReferentialAction::NoAction),
            ("restrict", ReferentialAction::Restrict),
            ("cascade", ReferentialAction::Cascade),
            ("set null", ReferentialAction::SetNull),
            ("set default", ReferentialAction::SetDefault),
        ];
        self.expect("references")?;
        let (parent, parent_columns) = (self.object_name()?, self.optional_name_list()?);
        self.refuse(&["match full", "match partial"])?;
        self.eat("match simple");
        let mut action = |event| {
            self.after(event, |parser| {
                parser
                    .refuse(&["set null (", "set default ("])
                    .and_then(|()| parser.expect_one_of(ACTIONS))
            })
        };
        let (early_update, on_delete) =
            (action("on update")?, action("on delete")?.unwrap_or_default());
        let on_update = if early_update.is_some() { early_update } else { action("on update")? }
            .unwrap_or_default();
        Ok(ForeignKey {
            columns,
            parent,
            parent_columns,
            on_delete,
            on_update,
            deferral: Deferral::default(),
        })
    }

    fn create_index(&mut self) -> Result<Statement> {
        let unique = self.eat("unique");
        self.expect("index")?;
        // Every index is built beside the table's writers.
        self.eat("concurrently");
        let if_not_exists = self.eat("if not exists");
        let name = if self.at("on") && !if_not_exists { None } else { Some(self.name()?) };
        self.expect("on")?;
        self.eat("only");
        let table = self.object_name()?;
        let method = self.after("using", Self::name)?.filter(|it| it != "btree");
        if let Some(method) = method.as_ref().filter(|it| unique || !is_among(it, "brin gin hash"))
        {
            return Err(self.unsupported(format_args!("this index of the kind {method}")));
        }
        // A B-tree finds all that the other two do.
        let is_inverted = method.as_deref() == Some("gin");
        let columns = self.parenthesized(|parser| parser.list(Self::index_column))?;
        let included = self.after("include", Self::name_list)?.unwrap_or_default();
        let has_equal_nulls = self.has_equal_nulls();
        self.storage_parameters()?;
        let predicate = self.after("where", |parser| parser.sourced(Self::expression))?;
        Ok(Statement::CreateIndex(Box::new(CreateIndex {
            has_equal_nulls,
            name,
            if_not_exists,
            unique,
            table,
            columns,
            included,
            is_inverted,
            predicate,
        })))
    }

    pub(super) fn index_column(&mut self) -> Result<IndexColumn> {
        let value = self.sourced(|parser| parser.expression_above(Precedence::Cast))?;
        self.after("collate", Self::collation)?;
        self.eat("pg_catalog .");
        let operator_class =
            (self.at_name() && !self.at("nulls")).then(|| self.name()).transpose()?;
        // That which is named after a type is its default.
        let is_default = |class: &String| {
            class.strip_suffix("_ops").is_some_and(|it| {
                is_among(it, "array enum") || Type::from_internal_name(it).is_some()
            })
        };
        let ignores_padding = operator_class.as_ref().is_some_and(|it| it.starts_with("bpchar_"));
        let operator_class = operator_class.filter(|class| !is_default(class));
        if operator_class
            .as_ref()
            .is_some_and(|class| !class.ends_with("_pattern_ops") && class != "jsonb_path_ops")
        {
            return Err(self.unsupported("this operator class"));
        }
        let (descending, nulls_first) = self.direction();
        Ok(IndexColumn { value, operator_class, ignores_padding, descending, nulls_first })
    }

    /// Returns false if none of these comes next.
    fn rare_sequence_option(&mut self, options: &mut SequenceOptions) -> Result<bool> {
        if self.eat("as") {
            options.base = Some(self.declared_type()?.base);
        } else if let Some(cycle) = self.eat_one_of(&[("cycle", true), ("no cycle", false)]) {
            if options.cycle.replace(cycle).is_some() {
                return Err(self.invalid("conflicting or redundant options"));
            }
        } else if let Some(end) = self.eat_one_of(&[("no minvalue", 0), ("no maxvalue", 1)]) {
            options.unlimited[end] = true;
        } else if self.eat("restart") {
            let has_value =
                self.eat("with") || self.peek().kind == Kind::Number || self.at_any("- +");
            options.restart = Some(has_value.then(|| self.signed_integer()).transpose()?);
        } else if self.eat("owned by") {
            options.owner = Some(if self.eat("none") { None } else { Some(self.column_name()?) });
        } else if self.eat("sequence name") {
            options.name = Some(self.object_name()?);
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn sequence_options(&mut self) -> Result<SequenceOptions> {
        let options = self.more_sequence_options(SequenceOptions::default())?;
        self.refuse_sequence_name(&options).map(|()| options)
    }

    fn refuse_sequence_name(&self, options: &SequenceOptions) -> Result<()> {
        match options.name {
            Some(_) => Err(self.invalid("invalid sequence option SEQUENCE NAME")),
            None => Ok(()),
        }
    }

    /// Its column gives such a sequence its type, and owns it.
    fn new_identity_options(&mut self) -> Result<SequenceOptions> {
        let options = self.more_sequence_options(SequenceOptions::default())?;
        if options.base.is_some() {
            return Err(self.invalid("conflicting or redundant options"));
        }
        Ok(SequenceOptions { owner: None, ..options })
    }

    fn more_sequence_options(&mut self, mut options: SequenceOptions) -> Result<SequenceOptions> {
        loop {
            let option = match self.symbol() {
                "increment" => &mut options.increment,
                "minvalue" => &mut options.minimum,
                "maxvalue" => &mut options.maximum,
                "start" => &mut options.start,
                "cache" => &mut options.cache,
                _ => match self.rare_sequence_option(&mut options)? {
                    true => continue,
                    false => return Ok(options),
                },
            };
            _ = self.eat("increment by")
                || self.eat("start with")
                || self.eat_any("increment minvalue maxvalue start cache");
            if option.replace(self.signed_integer()?).is_some() {
                return Err(self.invalid("conflicting or redundant options"));
            }
        }
    }

    /// What follows the word `ALTER`.
    pub(super) fn alter(&mut self) -> Result<Statement> {
        self.refuse(&["user mapping for"])?;
        if self.eat_any("role user") {
            return self.alter_role();
        } else if self.eat("database") {
            return self.alter_database();
        } else if self.eat("publication") {
            return self.alter_publication();
        } else if self.eat("default privileges") {
            return self.default_privileges();
        }
        let is_aggregate = self.at("aggregate");
        let kind = self.object_kind().ok_or_else(|| self.unknown_object("ALTER"))?;
        let if_exists = self.eat("if exists");
        self.eat("only");
        let object = self.object_of_kind(kind)?;
        _ = kind == ObjectKind::Table && self.eat("*");
        if let Some(owner) = self.after("owner to", Self::label)? {
            return Ok(Statement::SetOwner { kind, object, owner });
        } else if is_aggregate {
            return Err(self.unsupported("this form of ALTER AGGREGATE"));
        } else if kind != ObjectKind::Index && self.eat("set schema") {
            return Ok(Statement::SetSchema { kind, object, schema: self.name()?, if_exists });
        } else if matches!(kind, ObjectKind::Function | ObjectKind::Procedure | ObjectKind::Routine)
        {
            return self.alter_routine(kind, object);
        }
        let name = object.name;
        match kind {
            ObjectKind::Table => {}
            ObjectKind::Index | ObjectKind::Sequence | ObjectKind::View | ObjectKind::Type
                if self.at("rename to") =>
            {
                self.expect("rename to")?;
                return Ok(Statement::Rename { kind, from: name, to: self.name()?, if_exists });
            }
            ObjectKind::Sequence if !self.at("set") => {
                return Ok(Statement::AlterSequence {
                    name,
                    if_exists,
                    options: self.sequence_options()?,
                });
            }
            ObjectKind::Domain if let Some(action) = self.domain_action()? => {
                return Ok(Statement::AlterDomain { name, action });
            }
            ObjectKind::Type if self.at("add value") => return self.add_label(name),
            ObjectKind::Type if let Some(action) = self.type_action()? => {
                return Ok(Statement::AlterType { name, action });
            }
            ObjectKind::View if self.at("rename") => {}
            _ => {
                return Err(self.unsupported(format!("this form of ALTER {kind:?}").to_uppercase()));
            }
        }
        let actions =
            if self.eat("rename") { vec![self.rename()?] } else { self.list(Self::alter_action)? };
        Ok(Statement::AlterTable(Box::new(AlterTable {
            name,
            if_exists,
            actions,
            says_view: kind == ObjectKind::View,
        })))
    }

    fn rename(&mut self) -> Result<AlterAction> {
        if let Some(name) = self.after("to", Self::name)? {
            return Ok(AlterAction::Rename(name));
        }
        let is_constraint = !self.eat("column") && self.eat("constraint");
        let (from, to) = (self.name()?, self.expect("to").and_then(|()| self.name())?);
        Ok(if is_constraint {
            AlterAction::RenameConstraint { from, to }
        } else {
            AlterAction::RenameColumn { from, to }
        })
    }

    fn alter_action(&mut self) -> Result<AlterAction> {
        if let Some(action) = self.parameters_action()? {
            return Ok(action);
        } else if let Some(name) = self.after("alter constraint", Self::name)? {
            return Ok(AlterAction::SetDeferral(name, self.deferral()?));
        } else if let Some(action) = self.adopted_index()? {
            return Ok(action);
        }
        if self.eat("add") {
            if self.at_table_constraint() {
                return self.table_constraint().map(AlterAction::AddConstraint);
            }
            self.refuse(&["exclude using", "exclude ("])?;
            self.eat("column");
            let (if_not_exists, mut constraints) = (self.eat("if not exists"), Vec::new());
            return Ok(AlterAction::AddColumn {
                column: self.column_definition(&mut constraints)?,
                constraints,
                if_not_exists,
            });
        }
        if self.eat("drop") {
            let is_constraint = !self.eat("column") && self.eat("constraint");
            let (if_exists, name, cascade) = (self.eat("if exists"), self.name()?, self.cascade());
            return Ok(if is_constraint {
                AlterAction::DropConstraint { name, if_exists, cascade }
            } else {
                AlterAction::DropColumn { name, if_exists, cascade }
            });
        }
        if let Some(is_on) = self.eat_one_of(&[
            ("enable row level security", true),
            ("disable row level security", false),
        ]) {
            return Ok(AlterAction::SetRowSecurity(is_on));
        }
        if let Some(name) = self.after("validate constraint", Self::name)? {
            return Ok(AlterAction::ValidateConstraint(name));
        }
        if let Some(is_enabled) =
            self.eat_one_of(&[("enable trigger", true), ("disable trigger", false)])
        {
            if !is_enabled && self.at("all") {
                return Err(self.unsupported("disabling the checks of foreign keys"));
            }
            let name = if self.eat_any("user all") { None } else { Some(self.name()?) };
            return Ok(AlterAction::EnableTrigger { name, is_enabled });
        }
        if self.at("alter") {
            _ = self.eat("alter column") || self.eat("alter");
            if let Some(action) = self.column_action()? {
                return Ok(action);
            }
        }
        const MISSING: &str = "add alter attach cluster detach disable drop enable force inherit no not of options owner replica reset restart set type validate";
        Err(if self.at_any(MISSING) {
            self.unsupported(format_args!("ALTER TABLE … {}", self.symbol().to_uppercase()))
        } else {
            self.unexpected()
        })
    }

    fn adopted_index(&mut self) -> Result<Option<AlterAction>> {
        let start = self.next;
        if self.eat("add") {
            let name = self.after("constraint", Self::name)?;
            if let Some(is_primary) =
                self.eat_one_of(&[("primary key using index", true), ("unique using index", false)])
            {
                let index = self.name()?;
                self.refuse(&["deferrable"])?;
                return Ok(Some(AlterAction::AdoptIndex {
                    name: name.unwrap_or_else(|| index.clone()),
                    index,
                    is_primary,
                }));
            }
        }
        self.next = start;
        Ok(None)
    }

    fn parameters_action(&mut self) -> Result<Option<AlterAction>> {
        if self.at("set (") {
            self.advance();
            let options = self.table_parameters()?;
            let only_tunes = options == RetentionOptions::default();
            Ok(Some(if only_tunes {
                AlterAction::Tune(None)
            } else {
                AlterAction::SetRetention(options)
            }))
        } else if self.at("reset (") {
            self.advance();
            self.reset_parameters().map(Some)
        } else if self.eat("replica identity") {
            if self.at_any("using nothing") {
                return Err(self.unsupported("a replica identity other than DEFAULT or FULL"));
            }
            let is_full = self.expect_one_of(&[("default", false), ("full", true)])?;
            Ok(Some(AlterAction::ReplicaIdentity { is_full }))
        } else {
            Ok(self.tuning().then_some(AlterAction::Tune(None)))
        }
    }

    /// Passes over a clause that only concerns PostgreSQL's storage, if one comes next.
    fn tuning(&mut self) -> bool {
        ["set logged", "set unlogged", "set without oids"].iter().any(|it| self.eat(it))
    }

    /// `SET GENERATED`, `RESTART`, and `SET` with any option of a sequence.
    fn identity_options(&mut self, column: String) -> Result<AlterAction> {
        let (mut always, mut options) = (None, SequenceOptions::default());
        while self.at("restart") || self.eat("set") {
            match self.eat_one_of(&[("generated always", true), ("generated by default", false)]) {
                None => options = self.more_sequence_options(options)?,
                mode => always = mode,
            }
        }
        self.refuse_sequence_name(&options)?;
        if options.base.is_some() || options.owner.is_some() {
            return Err(self.invalid("the sequence options AS and OWNED BY are not supported here"));
        }
        Ok(AlterAction::SetIdentity { column, always, options })
    }

    fn column_action(&mut self) -> Result<Option<AlterAction>> {
        let column = self.name()?;
        let expression = |parser: &mut Self| parser.sourced(Self::expression);
        Ok(Some(
            if let Some(not_null) =
                self.eat_one_of(&[("set not null", true), ("drop not null", false)])
            {
                AlterAction::SetNotNull { column, not_null }
            } else if self.eat("drop default") || self.at("set default") {
                AlterAction::SetDefault { column, default: self.after("set default", expression)? }
            } else if self.eat("type") || self.eat("set data type") {
                let declared = self.type_name()?;
                self.after("collate", |parser| parser.own_collation(&declared))?;
                AlterAction::SetType { column, declared, using: self.after("using", expression)? }
            } else if self.eat("set statistics") || self.eat("set storage") {
                self.option_value().map(|_| AlterAction::Tune(Some(column)))?
            } else if self.at("restart")
                || (self.at("set") && !matches!(self.symbol_at(1), "(" | "compression"))
            {
                self.identity_options(column)?
            } else if self.eat("drop expression") {
                AlterAction::DropExpression { column, if_exists: self.eat("if exists") }
            } else if self.eat("drop identity") {
                AlterAction::DropIdentity { column, if_exists: self.eat("if exists") }
            } else if self.eat("add") {
                let Some(ColumnDefault::Identity { always, options }) = self.column_default()?
                else {
                    return Err(self.unexpected());
                };
                AlterAction::AddIdentity { column, always, options }
            } else {
                return Ok(None);
            },
        ))
    }

    /// What follows the word `DROP`.
    pub(super) fn drop(&mut self) -> Result<Statement> {
        self.refuse(&["user mapping for", "user mapping if"])?;
        if self.eat("publication") {
            return self.drop_publications();
        } else if self.eat("extension") {
            return self.drop_extensions();
        } else if self.eat("owned by") {
            return self.drop_owned();
        }
        let says_aggregate = self.at("aggregate");
        let kind = self.object_kind().ok_or_else(|| self.unknown_object("DROP"))?;
        _ = kind == ObjectKind::Index && self.eat("concurrently");
        let if_exists = self.eat("if exists");
        let objects = self.list(|parser| parser.object_of_kind(kind))?;
        Ok(Statement::Drop(DropStatement {
            says_aggregate,
            kind,
            objects,
            if_exists,
            cascade: self.cascade(),
        }))
    }

    /// What follows the word `TRUNCATE`.
    pub(super) fn truncate(&mut self) -> Result<Statement> {
        self.eat("table");
        let tables = self.list(|parser| parser.without_descendants(Self::object_name))?;
        let restart_identity = !self.eat("continue identity") && self.eat("restart identity");
        Ok(Statement::Truncate { tables, restart_identity, cascade: self.cascade() })
    }
}
