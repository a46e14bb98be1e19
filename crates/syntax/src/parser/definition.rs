//! Definitions of tables, indexes, sequences and views.

use conclave_value::{Result, SqlError, SqlState, Type};

use super::Parser;
use super::expression::Precedence;
use crate::ast::*;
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
        match self.symbol() {
            "function" | "procedure" => self.create_routine(or_replace),
            "view" => self.create_view(or_replace),
            _ if or_replace => Err(self.unknown_object("CREATE")),
            "table" => self.create_table(),
            "unique" | "index" => self.create_index(),
            "role" | "user" => self.create_role(),
            "sequence" => {
                self.advance();
                let if_not_exists = self.eat("if not exists");
                Ok(Statement::CreateSequence {
                    name: self.object_name()?,
                    if_not_exists,
                    options: self.sequence_options()?,
                })
            }
            _ => Err(self.unknown_object("CREATE")),
        }
    }

    fn create_view(&mut self, or_replace: bool) -> Result<Statement> {
        self.expect("view")?;
        let (name, columns) = (self.object_name()?, self.optional_name_list()?);
        self.refuse(&["with"])?;
        self.expect("as")?;
        let query = Box::new(self.sourced(Self::query)?);
        self.refuse(&["with check", "with local", "with cascaded"])?;
        Ok(Statement::CreateView { name, or_replace, columns, query })
    }

    fn create_table(&mut self) -> Result<Statement> {
        self.expect("table")?;
        let (if_not_exists, name) = (self.eat("if not exists"), self.object_name()?);
        self.refuse(&["of"])?;
        if self.at("as") || (self.at("(") && matches!(self.symbol_at(2), "," | ")")) {
            let columns = self.optional_name_list()?;
            self.expect("as")?;
            let query = Box::new(self.query()?);
            self.refuse(&["with no data"])?;
            self.eat("with data");
            return Ok(Statement::CreateTableAs { name, if_not_exists, columns, query });
        }
        let mut table =
            CreateTable { name, if_not_exists, columns: Vec::new(), constraints: Vec::new() };
        self.optional_items(|parser| {
            parser.refuse(&["like", "exclude using", "exclude ("])?;
            if parser.at_table_constraint() {
                table.constraints.push(parser.table_constraint()?);
            } else {
                table.columns.push(parser.column_definition(&mut table.constraints)?);
            }
            Ok(())
        })?;
        self.refuse(&["using", "on commit"])?;
        self.storage_parameters()?;
        self.eat("without oids");
        Ok(Statement::CreateTable(Box::new(table)))
    }

    /// These tune PostgreSQL's storage, and change no answer.
    fn storage_parameters(&mut self) -> Result<()> {
        let parameters = self.after("with", Self::option_list)?.unwrap_or_default();
        match parameters
            .iter()
            .find(|(name, _)| name != "fillfactor" && !name.starts_with("autovacuum_"))
        {
            Some((name, _)) => Err(self.unsupported(format_args!("the storage parameter {name}"))),
            None => Ok(()),
        }
    }

    fn column_definition(&mut self, constraints: &mut Vec<Constraint>) -> Result<ColumnDefinition> {
        let name = self.name()?;
        let mut column = match self.eat_one_of(SERIAL_TYPES) {
            Some(base) => ColumnDefinition {
                name,
                declared: base.into(),
                not_null: true,
                default: Some(ColumnDefault::Serial),
            },
            None => ColumnDefinition {
                name,
                declared: self.declared_type()?,
                not_null: false,
                default: None,
            },
        };
        if column.declared.base == Type::Void {
            let message = format!("column \"{}\" has pseudo-type void", column.name);
            return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
        }
        let mut nullable = false;
        loop {
            let name = self.after("constraint", Self::name)?;
            if self.eat("not null") {
                column.not_null = true;
            } else if self.eat("collate") {
                self.collation()?;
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
                constraints
                    .push(Constraint { name, kind: self.constraint_kind(Some(&column.name))? });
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
            return Ok(Some(ColumnDefault::Expr(
                self.sourced(|parser| parser.expression_above(Precedence::Not))?,
            )));
        }
        self.refuse(&["generated always as ("])?;
        let Some(always) =
            self.eat_one_of(&[("generated always", true), ("generated by default", false)])
        else {
            return Ok(None);
        };
        self.expect("as identity")?;
        let options = if self.at("(") {
            self.parenthesized(Self::sequence_options)?
        } else {
            SequenceOptions::default()
        };
        Ok(Some(ColumnDefault::Identity { always, options }))
    }

    fn at_table_constraint(&self) -> bool {
        self.at_any("constraint primary unique check foreign")
    }

    fn table_constraint(&mut self) -> Result<Constraint> {
        Ok(Constraint {
            name: self.after("constraint", Self::name)?,
            kind: self.constraint_kind(None)?,
        })
    }

    /// A constraint on the `column` that it follows, or else on those that it lists.
    fn constraint_kind(&mut self, column: Option<&str>) -> Result<ConstraintKind> {
        let columns = |parser: &mut Self| {
            parser.refuse(&["using index", "nulls not distinct"])?;
            parser.eat("nulls distinct");
            column.map_or_else(|| parser.name_list(), |column| Ok(vec![column.to_owned()]))
        };
        let kind = if self.eat("primary key") {
            ConstraintKind::PrimaryKey(columns(self)?)
        } else if self.eat("unique") {
            ConstraintKind::Unique(columns(self)?)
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
        while self.eat("not deferrable") || self.eat("initially immediate") {}
        self.refuse(&["not valid", "no inherit", "using index"])?;
        Ok(kind)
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
        Ok(ForeignKey { columns, parent, parent_columns, on_delete, on_update })
    }

    fn create_index(&mut self) -> Result<Statement> {
        let unique = self.eat("unique");
        self.expect("index")?;
        let if_not_exists = self.eat("if not exists");
        let name = if self.at("on") && !if_not_exists { None } else { Some(self.name()?) };
        self.expect("on")?;
        self.eat("only");
        let table = self.object_name()?;
        if !self.eat("using btree") && self.at("using") {
            return Err(self.unsupported("an index that is not a B-tree"));
        }
        let column = |parser: &mut Self| {
            let name = parser.indexed_column()?;
            let (descending, nulls_first) = parser.direction();
            Ok(IndexColumn { name, descending, nulls_first })
        };
        let columns = self.parenthesized(|parser| parser.list(column))?;
        self.refuse(&["nulls not distinct"])?;
        self.eat("nulls distinct");
        self.storage_parameters()?;
        if self.at("where") {
            return Err(self.unsupported("a partial index"));
        }
        Ok(Statement::CreateIndex(Box::new(CreateIndex {
            name,
            if_not_exists,
            unique,
            table,
            columns,
        })))
    }

    pub(super) fn indexed_column(&mut self) -> Result<String> {
        if self.at("(") || matches!(self.symbol_at(1), "(" | ".") {
            return Err(self.unsupported("an index on an expression"));
        }
        let name = self.name()?;
        if self.at_name() && !self.at("nulls") {
            Err(self.unsupported("an operator class"))
        } else {
            Ok(name)
        }
    }

    fn sequence_options(&mut self) -> Result<SequenceOptions> {
        let mut options = SequenceOptions::default();
        loop {
            self.refuse(&["owned by", "restart", "sequence name"])?;
            let option = match self.symbol() {
                "increment" => &mut options.increment,
                "minvalue" => &mut options.minimum,
                "maxvalue" => &mut options.maximum,
                "start" => &mut options.start,
                "cache" => &mut options.cache,
                _ => {
                    if self.eat("as") {
                        options.base = Some(self.declared_type()?.base);
                    } else if self.eat("cycle") {
                        options.cycle = true;
                    } else if !self.eat("no cycle")
                        && !self.eat("no minvalue")
                        && !self.eat("no maxvalue")
                    {
                        return Ok(options);
                    }
                    continue;
                }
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
        if self.eat_any("role user") {
            return Ok(Statement::AlterRole { name: self.name()?, options: self.role_options()? });
        }
        if self.eat("sequence") {
            return self.restart_sequence();
        }
        if !self.eat("table") {
            return Err(self.unknown_object("ALTER"));
        }
        let if_exists = self.eat("if exists");
        self.eat("only");
        let name = self.object_name()?;
        let actions =
            if self.eat("rename") { vec![self.rename()?] } else { self.list(Self::alter_action)? };
        Ok(Statement::AlterTable(Box::new(AlterTable { name, if_exists, actions })))
    }

    fn restart_sequence(&mut self) -> Result<Statement> {
        self.refuse(&["if exists"])?;
        let name = self.object_name()?;
        if self.eat("restart") {
            let has_value =
                self.eat("with") || (self.peek().kind != Kind::Word && !self.at_statement_end());
            let value = has_value.then(|| self.signed_integer()).transpose()?;
            if self.at_statement_end() {
                return Ok(Statement::RestartSequence { name, value });
            }
        }
        Err(self.unsupported("ALTER SEQUENCE with anything but RESTART"))
    }

    fn rename(&mut self) -> Result<AlterAction> {
        if let Some(name) = self.after("to", Self::name)? {
            return Ok(AlterAction::Rename(name));
        }
        self.refuse(&["constraint"])?;
        self.eat("column");
        let from = self.name()?;
        self.expect("to")?;
        Ok(AlterAction::RenameColumn { from, to: self.name()? })
    }

    fn alter_action(&mut self) -> Result<AlterAction> {
        if self.eat("add") {
            if self.at_table_constraint() {
                return self.table_constraint().map(AlterAction::AddConstraint);
            }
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
        if self.at("alter") && self.symbol_at(1) != "constraint" {
            _ = self.eat("alter column") || self.eat("alter");
            let column = self.name()?;
            if let Some(not_null) =
                self.eat_one_of(&[("set not null", true), ("drop not null", false)])
            {
                return Ok(AlterAction::SetNotNull { column, not_null });
            }
            if self.eat("drop default") || self.at("set default") {
                return Ok(AlterAction::SetDefault {
                    column,
                    default: self
                        .after("set default", |parser| parser.sourced(Self::expression))?,
                });
            }
        }
        const MISSING: &str = "add alter attach cluster detach disable drop enable force inherit no not of options owner replica reset restart set type validate";
        Err(if self.at_any(MISSING) {
            self.unsupported(format_args!("ALTER TABLE … {}", self.symbol().to_uppercase()))
        } else {
            self.unexpected()
        })
    }

    /// What follows the word `DROP`.
    pub(super) fn drop(&mut self) -> Result<Statement> {
        const KINDS: &[(&str, ObjectKind)] = &[
            ("table", ObjectKind::Table),
            ("index", ObjectKind::Index),
            ("sequence", ObjectKind::Sequence),
            ("view", ObjectKind::View),
            ("function", ObjectKind::Function),
            ("procedure", ObjectKind::Procedure),
            ("routine", ObjectKind::Routine),
            ("role", ObjectKind::Role),
            ("user", ObjectKind::Role),
        ];
        let kind = self.eat_one_of(KINDS).ok_or_else(|| self.unknown_object("DROP"))?;
        let if_exists = self.eat("if exists");
        let objects = self.list(|parser| parser.object_of_kind(kind))?;
        Ok(Statement::Drop(DropStatement { kind, objects, if_exists, cascade: self.cascade() }))
    }

    /// What follows the word `TRUNCATE`.
    pub(super) fn truncate(&mut self) -> Result<Statement> {
        self.eat("table");
        self.eat("only");
        let tables = self.list(Self::object_name)?;
        let restart_identity = !self.eat("continue identity") && self.eat("restart identity");
        Ok(Statement::Truncate { tables, restart_identity, cascade: self.cascade() })
    }
}
