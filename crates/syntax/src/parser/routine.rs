//! Definitions of routines.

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
        let (mut language, mut body, mut given) = (None, None, Vec::new());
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
                _ => self.add_attribute(&mut routine, &mut given).map(|()| false)?,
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

    /// Only settings may be repeated. `given` has the options that came before.
    fn new_attribute(&mut self, given: &mut Vec<&'static str>) -> Result<RoutineAttribute> {
        use RoutineAttribute::*;
        let repeated = self.invalid("conflicting or redundant options");
        let hint = ["cost", "rows", "parallel"].into_iter().find(|it| self.at(it));
        let attribute = self.routine_attribute()?;
        let option = match attribute {
            SearchPath(_) | CurrentPath => return Ok(attribute),
            SecurityDefiner(_) => "security",
            Volatility { .. } => "volatility",
            Strict(_) => "strict",
            Hint => hint.unwrap_or("leakproof"),
        };
        if given.contains(&option) {
            return Err(repeated);
        }
        given.push(option);
        Ok(attribute)
    }

    fn add_attribute(
        &mut self,
        routine: &mut CreateRoutine,
        given: &mut Vec<&'static str>,
    ) -> Result<()> {
        use RoutineAttribute::*;
        match self.new_attribute(given)? {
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
        let given = &mut Vec::new();
        let mut attributes = vec![self.new_attribute(given)?];
        while !self.at_statement_end() && !self.eat("restrict") {
            attributes.push(self.new_attribute(given)?);
        }
        Ok(Statement::AlterRoutine { kind, object, attributes })
    }
}
