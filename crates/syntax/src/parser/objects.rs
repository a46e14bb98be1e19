//! Definitions of types, triggers and schemas, and what can be said of any object.

use conclave_value::Result;

use super::Parser;
use crate::ast::*;
use crate::lexer::Kind;

impl Parser<'_> {
    pub(super) fn object_kind(&mut self) -> Option<ObjectKind> {
        self.eat_one_of(&[
            ("table", ObjectKind::Table),
            ("index", ObjectKind::Index),
            ("sequence", ObjectKind::Sequence),
            ("view", ObjectKind::View),
            ("function", ObjectKind::Function),
            ("aggregate", ObjectKind::Function),
            ("procedure", ObjectKind::Procedure),
            ("routine", ObjectKind::Routine),
            ("role", ObjectKind::Role),
            ("user", ObjectKind::Role),
            ("type", ObjectKind::Type),
            ("domain", ObjectKind::Domain),
            ("schema", ObjectKind::Schema),
            ("trigger", ObjectKind::Trigger),
        ])
    }

    pub fn object_of_kind(&mut self, kind: ObjectKind) -> Result<ObjectName> {
        use ObjectKind::*;
        let (table, name) = match kind {
            Role | Schema => (None, self.name()?),
            Column => self.column_name().map(|(table, name)| (Some(table), name))?,
            Constraint | Trigger => {
                let name = self.name()?;
                if self.at("on domain") && self.symbol_at(2) != "is" {
                    return Err(self.unsupported("naming a constraint of a domain here"));
                }
                (Some(self.expect("on").and_then(|()| self.object_name())?), name)
            }
            _ => (None, self.object_name()?),
        };
        let has_arguments = matches!(kind, Function | Procedure | Routine) && self.at("(");
        let mut may_list_outputs = kind != Function;
        let parameter = |parser: &mut Self| {
            let is_mode = |at| matches!(parser.symbol_at(at), "in" | "out" | "inout" | "variadic");
            may_list_outputs &= !is_mode(0) && !is_mode(1);
            parser.routine_parameter()
        };
        let parameters = has_arguments.then(|| self.optional_items(parameter));
        let arguments = parameters.transpose()?.map(|parameters| {
            let inputs = parameters.into_iter().filter(|it| it.mode != ParameterMode::Out);
            inputs.map(|parameter| parameter.declared).collect()
        });
        Ok(ObjectName { name, arguments, may_list_outputs, table })
    }

    /// `table.column` or `schema.table.column`.
    pub(super) fn column_name(&mut self) -> Result<(String, String)> {
        let (first, second) = (self.name()?, self.expect(".").and_then(|()| self.label())?);
        Ok(match self.after(".", Self::label)? {
            Some(column) => (super::in_schema(&first, second)?, column),
            None => (first, second),
        })
    }

    /// What follows the word `COMMENT`.
    pub(super) fn comment(&mut self) -> Result<Statement> {
        self.expect("on")?;
        if let Some(name) = self.after("extension", Self::name)? {
            let text = self.comment_text()?;
            return Ok(Statement::Extension(ExtensionStatement::Comment { name, text }.into()));
        }
        let kind = self
            .eat_one_of(&[("column", ObjectKind::Column), ("constraint", ObjectKind::Constraint)])
            .or_else(|| self.object_kind())
            .ok_or_else(|| self.unknown_object("COMMENT ON"))?;
        let object = self.object_of_kind(kind)?;
        Ok(Statement::Comment { kind, object, text: self.comment_text()? })
    }

    fn comment_text(&mut self) -> Result<Option<String>> {
        self.expect("is")?;
        if self.eat("null") { Ok(None) } else { self.expect_token(Kind::String).map(Some) }
    }

    pub(super) fn create_schema(&mut self) -> Result<Statement> {
        self.expect("schema")?;
        let if_not_exists = self.eat("if not exists");
        let name = if self.at("authorization") { None } else { Some(self.name()?) };
        let owner = self.after("authorization", Self::role_name)?;
        self.refuse(&["create", "grant"])?;
        Ok(Statement::CreateSchema { name, owner, if_not_exists })
    }

    pub(super) fn create_extension(&mut self) -> Result<Statement> {
        self.expect("extension")?;
        let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
        self.eat("with");
        let schema = self.after("schema", Self::name)?;
        self.refuse(&["version"])?;
        // No extension that we have needs another.
        self.eat("cascade");
        Ok(Statement::Extension(ExtensionStatement::Create { name, if_not_exists, schema }.into()))
    }

    pub(super) fn drop_extensions(&mut self) -> Result<Statement> {
        let (if_exists, names, cascade) =
            (self.eat("if exists"), self.list(Self::name)?, self.cascade());
        Ok(Statement::Extension(ExtensionStatement::Drop { names, if_exists, cascade }.into()))
    }

    pub(super) fn create_type(&mut self) -> Result<Statement> {
        self.expect("type")?;
        let name = self.object_name()?;
        let definition = if self.eat("as enum") {
            TypeDefinition::Enum(self.optional_items(|parser| parser.expect_token(Kind::String))?)
        } else if self.eat("as") && self.at("(") {
            TypeDefinition::Composite(self.optional_items(|it| Ok((it.name()?, it.type_name()?)))?)
        } else {
            return Err(self.unsupported("a type that is neither an enum nor composite"));
        };
        Ok(Statement::CreateType { name, definition })
    }

    pub(super) fn create_domain(&mut self) -> Result<Statement> {
        let name = self.expect("domain").and_then(|()| self.object_name())?;
        self.eat("as");
        let (base, mut actions) = (self.type_name()?, Vec::new());
        while !self.at_statement_end() {
            let name = self.after("constraint", Self::name)?;
            if self.eat("collate") {
                self.own_collation(&base)?;
            } else if let Some(is) = self.eat_one_of(&[("not null", true), ("null", false)]) {
                actions.push(DomainAction::SetNotNull(is));
            } else if self.eat("default") {
                actions.push(DomainAction::SetDefault(Some(self.default_value()?)));
            } else {
                actions.push(self.domain_check(name)?);
            }
        }
        Ok(Statement::CreateType { name, definition: TypeDefinition::Domain(base, actions) })
    }

    fn domain_check(&mut self, name: Option<String>) -> Result<DomainAction> {
        self.expect("check")?;
        let condition = self.parenthesized(|parser| parser.sourced(Self::expression))?;
        Ok(DomainAction::AddCheck { name, condition, is_unproven: self.eat("not valid") })
    }

    pub(super) fn domain_action(&mut self) -> Result<Option<DomainAction>> {
        let nullity = [("set not null", true), ("drop not null", false)];
        Ok(Some(if let Some(not_null) = self.eat_one_of(&nullity) {
            DomainAction::SetNotNull(not_null)
        } else if self.eat("drop default") || self.at("set default") {
            DomainAction::SetDefault(self.after("set default", |it| it.sourced(Self::expression))?)
        } else if self.eat("add") {
            self.after("constraint", Self::name).and_then(|name| self.domain_check(name))?
        } else if self.eat("drop constraint") {
            let (if_exists, name, _) = (self.eat("if exists"), self.name()?, self.cascade());
            DomainAction::DropCheck { name, if_exists }
        } else {
            return Ok(self.after("validate constraint", Self::name)?.map(DomainAction::Validate));
        }))
    }

    pub(super) fn type_action(&mut self) -> Result<Option<TypeAction>> {
        let label = |parser: &mut Self| parser.expect_token(Kind::String);
        let action = if let Some(from) = self.after("rename value", label)? {
            TypeAction::RenameLabel { from, to: self.expect("to").and_then(|()| label(self))? }
        } else if let Some(from) = self.after("rename attribute", Self::name)? {
            TypeAction::RenameField { from, to: self.expect("to").and_then(|()| self.name())? }
        } else if let Some(name) = self.after("add attribute", Self::name)? {
            TypeAction::AddField(name, self.type_name()?)
        } else if let Some(name) = self.after("alter attribute", Self::name)? {
            self.eat("set data");
            TypeAction::RetypeField(name, self.expect("type").and_then(|()| self.type_name())?)
        } else if !self.at("drop attribute if exists") && self.eat("drop attribute") {
            TypeAction::DropField(self.name()?)
        } else {
            return Ok(None);
        };
        self.cascade();
        if self.at(",") {
            Err(self.unsupported("several actions in one ALTER TYPE"))
        } else {
            Ok(Some(action))
        }
    }

    pub(super) fn add_label(&mut self, name: String) -> Result<Statement> {
        self.expect("add value")?;
        let (if_not_exists, label) = (self.eat("if not exists"), self.expect_token(Kind::String)?);
        let is_after = self.eat_one_of(&[("before", false), ("after", true)]);
        let beside = is_after.map(|it| self.expect_token(Kind::String).map(|other| (other, it)));
        Ok(Statement::AddLabel(AddLabel {
            name,
            label,
            if_not_exists,
            beside: beside.transpose()?,
        }))
    }

    pub(super) fn create_trigger(&mut self, or_replace: bool) -> Result<Statement> {
        const EVENTS: &[(&str, &str)] = &[
            ("insert", "INSERT"),
            ("delete", "DELETE"),
            ("update", "UPDATE"),
            ("truncate", "TRUNCATE"),
        ];
        let is_constraint = self.eat("constraint");
        let name = self.expect("trigger").and_then(|()| self.name())?;
        self.refuse(&["instead of"])?;
        let is_before = !is_constraint && self.eat("before");
        if !is_before {
            self.expect("after")?;
        }
        let (mut events, mut columns) = (Vec::new(), Vec::new());
        while events.is_empty() || self.eat("or") {
            match self.expect_one_of(EVENTS)? {
                event if events.contains(&event) => {
                    return Err(self.invalid("duplicate trigger events specified"));
                }
                event => events.push(event),
            }
            if events.ends_with(&["UPDATE"]) {
                columns = self.list_after("of", Self::name)?;
            }
        }
        let table = self.expect("on").and_then(|()| self.object_name())?;
        self.refuse(&["from", "referencing"])?;
        let deferral = is_constraint.then(|| self.deferral()).transpose()?;
        let is_for_each_row = self.eat("for") && {
            self.eat("each");
            self.expect_one_of(&[("row", true), ("statement", false)])?
        };
        let condition =
            self.after("when", |it| it.parenthesized(|it| it.sourced(Self::expression)))?;
        self.expect_one_of(&[("execute function", ()), ("execute procedure", ())])?;
        let (function, arguments) = (self.object_name()?, self.optional_items(Self::option_value)?);
        Ok(Statement::CreateTrigger(Box::new(CreateTrigger {
            name,
            table,
            or_replace,
            deferral,
            is_before,
            events,
            columns,
            is_for_each_row,
            condition,
            function,
            arguments,
        })))
    }
}
