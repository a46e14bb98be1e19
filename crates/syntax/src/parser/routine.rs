//! Definitions of routines and roles, and who may use what.

use conclave_value::{Result, SqlError, SqlState, Type};

use super::Parser;
use crate::ast::*;
use crate::lexer::Kind;

fn invalid_definition(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
}

impl Parser<'_> {
    pub(super) fn create_routine(&mut self, or_replace: bool) -> Result<Statement> {
        let is_aggregate = self.at("aggregate");
        let (is_procedure, name) = (self.advance().text == "procedure", self.object_name()?);
        if is_aggregate {
            self.refuse_rare_aggregate()?;
        }
        let mut routine = CreateRoutine {
            is_procedure,
            name,
            or_replace,
            parameters: self.optional_items(Self::routine_parameter)?,
            returns: None,
            returns_set: false,
            language: Language::Sql,
            body: String::new(),
            strict: false,
            volatile: true,
            immutable: false,
            security_definer: false,
            search_path: None,
            keeps_current_path: false,
            aggregate: None,
        };
        if is_aggregate {
            routine.aggregate = Some(self.aggregate_options()?);
            return Ok(Statement::CreateRoutine(Box::new(routine)));
        } else if !routine.is_procedure {
            self.routine_result(&mut routine)?;
        }
        let (mut language, mut body) = (None, None);
        while !self.at_statement_end() {
            let is_repeated = match self.symbol() {
                "language" => {
                    std::mem::replace(&mut language, self.after("language", Self::language)?)
                        .is_some()
                }
                "as" => std::mem::replace(
                    &mut body,
                    self.after("as", |parser| parser.expect_token(Kind::String))?,
                )
                .is_some(),
                _ => self.add_attribute(&mut routine).map(|()| false)?,
            };
            if is_repeated {
                return Err(self.invalid("conflicting or redundant options"));
            }
        }
        routine.language = language.ok_or_else(|| invalid_definition("no language specified"))?;
        routine.body = body.ok_or_else(|| invalid_definition("no function body specified"))?;
        Ok(Statement::CreateRoutine(Box::new(routine)))
    }

    /// One without arguments, of an ordered set, or with its options in place of its parameters.
    fn refuse_rare_aggregate(&self) -> Result<()> {
        let mut listed = (1..64).map(|at| self.symbol_at(at)).take_while(|it| *it != ")");
        match listed.any(|it| matches!(it, "*" | "order" | "=")) {
            true => Err(self.unsupported("this form of CREATE AGGREGATE")),
            false => Ok(()),
        }
    }

    fn aggregate_options(&mut self) -> Result<AggregateOptions> {
        let (mut step, mut finish, mut state, mut initial) = (None, None, None, None);
        let mut option = |parser: &mut Self| {
            let name = parser.label()?;
            parser.eat("=");
            parser.eat("pg_catalog .");
            match &*name {
                "sfunc" => step = Some(parser.object_name()?),
                "finalfunc" => finish = Some(parser.object_name()?),
                "stype" => state = Some(parser.signature_type()?),
                "initcond" => initial = Some(parser.option_value()?),
                "parallel" | "sspace" => drop(parser.option_value()?),
                _ => {
                    return Err(
                        parser.unsupported(format_args!("the option {name} of an aggregate"))
                    );
                }
            }
            match parser.at("(") {
                true => Err(parser.unsupported("giving the types of an aggregate's function")),
                false => Ok(()),
            }
        };
        self.parenthesized(|parser| parser.list(&mut option))?;
        let (step, state) = step
            .zip(state)
            .ok_or_else(|| invalid_definition("aggregate sfunc and stype must be specified"))?;
        Ok(AggregateOptions { step, finish, state, initial })
    }

    fn signature_type(&mut self) -> Result<TypeName> {
        let polymorphic =
            self.eat_one_of(&[("anyelement", Type::AnyElement), ("anyarray", Type::AnyArray)]);
        polymorphic.map_or_else(|| self.type_name(), |it| Ok(TypeName::BuiltIn(it.into())))
    }

    pub(super) fn routine_parameter(&mut self) -> Result<RoutineParameter> {
        const MODES: &[(&str, ParameterMode)] = &[
            ("in out", ParameterMode::InOut),
            ("inout", ParameterMode::InOut),
            ("in", ParameterMode::In),
            ("out", ParameterMode::Out),
            ("variadic", ParameterMode::Variadic),
        ];
        let early_mode = self.eat_one_of(MODES);
        let begins_type = self.at("double precision")
            || matches!(
                self.symbol_at(1),
                "," | ")" | "(" | "[" | "." | "=" | "default" | "varying" | "with" | "without"
            );
        let name = if begins_type { None } else { Some(self.name()?) };
        let mode = early_mode.or_else(|| self.eat_one_of(MODES)).unwrap_or(ParameterMode::In);
        if mode == ParameterMode::Variadic && self.at("anyarray") {
            return Err(self.unsupported("VARIADIC anyarray"));
        }
        let declared = self.signature_type()?;
        let default =
            if self.eat_any("default =") { Some(self.sourced(Self::expression)?) } else { None };
        Ok(RoutineParameter { name, mode, declared, default })
    }

    fn routine_result(&mut self, routine: &mut CreateRoutine) -> Result<()> {
        if self.eat("returns table") {
            let column = |parser: &mut Self| {
                Ok(RoutineParameter {
                    name: Some(parser.name()?),
                    mode: ParameterMode::Table,
                    declared: parser.type_name()?,
                    default: None,
                })
            };
            routine.parameters.extend(self.parenthesized(|parser| parser.list(column))?);
            routine.returns_set = true;
            return Ok(());
        }
        let has_outputs = routine
            .parameters
            .iter()
            .any(|parameter| matches!(parameter.mode, ParameterMode::Out | ParameterMode::InOut));
        if self.at("returns null") || !self.eat("returns") {
            return if has_outputs {
                Ok(())
            } else {
                Err(invalid_definition("function result type must be specified"))
            };
        }
        routine.returns_set = self.eat("setof");
        if !(has_outputs && self.eat("record")) {
            routine.returns = Some(self.signature_type()?);
        }
        Ok(())
    }

    fn routine_attribute(&mut self) -> Result<RoutineAttribute> {
        use RoutineAttribute::*;
        const STRICTNESS: &[(&str, bool)] = &[
            ("strict", true),
            ("returns null on null input", true),
            ("called on null input", false),
        ];
        self.eat("external");
        Ok(
            if let Some(is) =
                self.eat_one_of(&[("security definer", true), ("security invoker", false)])
            {
                SecurityDefiner(is)
            } else if self.eat("set search_path from current") {
                CurrentPath
            } else if self.eat("set search_path to") || self.eat("set search_path =") {
                SearchPath(if self.eat("default") { None } else { Some(self.search_path()?) })
            } else if self.eat("reset search_path") || self.eat("reset all") {
                SearchPath(None)
            } else if self.at_any("volatile stable immutable") {
                let word = self.label()?;
                Volatility { volatile: word == "volatile", immutable: word == "immutable" }
            } else if let Some(is) = self.eat_one_of(STRICTNESS) {
                Strict(is)
            } else if self.eat_any("cost rows parallel") {
                self.option_value().map(|_| Hint)?
            } else {
                self.refuse(&[
                    "set",
                    "reset",
                    "begin atomic",
                    "return",
                    "window",
                    "depends",
                    "no depends",
                ])?;
                self.expect_one_of(&[("leakproof", ()), ("not leakproof", ())]).map(|()| Hint)?
            },
        )
    }

    fn add_attribute(&mut self, routine: &mut CreateRoutine) -> Result<()> {
        use RoutineAttribute::*;
        match self.routine_attribute()? {
            it if routine.is_procedure && it.is_for_functions() => {
                return Err(invalid_definition("invalid attribute in procedure definition"));
            }
            SecurityDefiner(is) => routine.security_definer = is,
            CurrentPath => routine.keeps_current_path = true,
            SearchPath(path) => (routine.search_path, routine.keeps_current_path) = (path, false),
            Volatility { volatile, immutable } => {
                (routine.volatile, routine.immutable) = (volatile, immutable)
            }
            Strict(is) => routine.strict = is,
            Hint => {}
        }
        Ok(())
    }

    /// What follows the name in `ALTER FUNCTION` and its relatives.
    pub(super) fn alter_routine(
        &mut self,
        kind: ObjectKind,
        object: ObjectName,
    ) -> Result<Statement> {
        if let Some(to) = self.after("rename to", Self::name)? {
            return Ok(Statement::RenameRoutine { kind, object, to });
        }
        let mut attributes = vec![self.routine_attribute()?];
        while !self.at_statement_end() && !self.eat("restrict") {
            attributes.push(self.routine_attribute()?);
        }
        Ok(Statement::AlterRoutine { kind, object, attributes })
    }

    pub(super) fn create_role(&mut self) -> Result<Statement> {
        self.refuse(&["user mapping for", "user mapping if"])?;
        let is_user = self.advance().text == "user";
        let (name, mut options) = (self.name()?, self.role_options()?);
        options.login = options.login.or(Some(is_user));
        Ok(Statement::CreateRole { name, options })
    }

    pub(super) fn role_options(&mut self) -> Result<RoleOptions> {
        let mut options = RoleOptions::default();
        self.eat("with");
        while !self.at_statement_end() {
            if let Some(login) = self.eat_one_of(&[("login", true), ("nologin", false)]) {
                options.login = Some(login);
            } else if let Some(superuser) = self.eat_one_of(&[("superuser", true), ("nosuperuser", false)]) {
                options.superuser = Some(superuser);
            } else if let Some(may) = self.eat_one_of(&[("replication", true), ("noreplication", false)]) {
                options.replication = Some(may);
            } else if self.eat("password") || self.eat("encrypted password") {
                options.password = Some(if self.eat("null") { None } else { Some(self.expect_token(Kind::String)?) });
            } else if self.eat("connection limit") {
                options.connection_limit = Some(self.connection_limit()?);
            } else if self.at_any("admin bypassrls createdb createrole in noinherit rename reset role set sysid user valid") {
                return Err(self.unsupported(format_args!("the role option {}", self.symbol().to_uppercase())));
            } else if !self.eat_any("inherit nocreatedb nocreaterole nobypassrls") {
                return Err(self.unexpected());
            }
        }
        Ok(options)
    }

    fn connection_limit(&mut self) -> Result<Option<u32>> {
        let is_negative = self.eat("-");
        match (self.expect_token(Kind::Number)?.parse::<i32>(), is_negative) {
            (Ok(limit), false) => Ok(Some(limit.cast_unsigned())),
            (Ok(1), true) => Ok(None),
            (Ok(_), true) => {
                Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "invalid connection limit"))
            }
            (Err(_), _) => Err(self.invalid("a connection limit must be an integer")),
        }
    }

    /// What follows `GRANT` or `REVOKE`, which differ in the `preposition` before the roles.
    pub(super) fn grant(&mut self, preposition: &str) -> Result<Box<Grant>> {
        const EVERY: &[(&str, ObjectKind)] = &[
            ("all tables", ObjectKind::Table),
            ("all sequences", ObjectKind::Sequence),
            ("all functions", ObjectKind::Function),
            ("all procedures", ObjectKind::Procedure),
            ("all routines", ObjectKind::Routine),
        ];
        const KINDS: &[(&str, ObjectKind)] = &[
            ("table", ObjectKind::Table),
            ("sequence", ObjectKind::Sequence),
            ("function", ObjectKind::Function),
            ("procedure", ObjectKind::Procedure),
            ("routine", ObjectKind::Routine),
            ("schema", ObjectKind::Schema),
        ];
        // Every role has this already, so there are no objects whose grants would change.
        if preposition == "to" && self.eat("connect on database") {
            self.name().and_then(|_| self.expect("to"))?;
            let (kind, objects, roles) =
                (ObjectKind::Table, Some(Vec::new()), self.list(Self::name)?);
            return Ok(Box::new(Grant { privileges: None, kind, objects, schema: None, roles }));
        }
        let privileges = if self.eat("all privileges") || self.eat("all") {
            None
        } else {
            Some(self.list(Self::privilege)?)
        };
        let has_columns = !self.optional_name_list()?.is_empty();
        if has_columns && self.at(",") {
            return Err(self.unsupported("a privilege on columns"));
        }
        self.expect("on")?;
        self.refuse(&[
            "database",
            "domain",
            "foreign",
            "language",
            "large object",
            "parameter",
            "tablespace",
            "type",
        ])?;
        let (kind, objects, schema) = match self.eat_one_of(EVERY) {
            Some(kind) => (kind, None, Some(self.expect("in schema").and_then(|()| self.name())?)),
            None => {
                let kind = self.eat_one_of(KINDS).unwrap_or(ObjectKind::Table);
                (kind, Some(self.list(|parser| parser.object_of_kind(kind))?), None)
            }
        };
        self.expect(preposition)?;
        self.refuse(&["group", "current_user", "session_user", "current_role"])?;
        let mut roles = self.list(Self::name)?;
        // Nobody can be a member of it, so what it may do does not matter.
        roles.retain(|it| it != MONITOR);
        if has_columns && !roles.is_empty() {
            return Err(self.unsupported("a privilege on columns"));
        }
        self.refuse(&["with grant option"])?;
        // No privilege can be passed on, so there is nothing for REVOKE to cascade to.
        _ = preposition == "from" && self.cascade();
        Ok(Box::new(Grant { privileges, kind, objects, schema, roles }))
    }

    fn privilege(&mut self) -> Result<Privilege> {
        const PRIVILEGES: &[(&str, Privilege)] = &[
            ("select", Privilege::Select),
            ("insert", Privilege::Insert),
            ("update", Privilege::Update),
            ("delete", Privilege::Delete),
            ("truncate", Privilege::Truncate),
            ("references", Privilege::References),
            ("usage", Privilege::Usage),
            ("execute", Privilege::Execute),
            ("trigger", Privilege::Trigger),
            ("create", Privilege::Create),
        ];
        self.eat_one_of(PRIVILEGES).ok_or_else(|| match self.peek().kind {
            Kind::Word | Kind::QuotedName => {
                self.unsupported(format_args!("granting or revoking \"{}\"", self.peek().text))
            }
            _ => self.unexpected(),
        })
    }
}
