//! Tells statements apart, and parses the small ones: transaction control, settings and upkeep.

use conclave_value::{Interval, Result, SqlError, SqlState, Type, Value, parse_bool};

use super::Parser;
use crate::ast::*;
use crate::keywords::is_among;
use crate::lexer::{Kind, too_complex};

const MISSING_STATEMENTS: &str = "checkpoint cluster import load merge refresh security";

const OBJECT_KINDS: &str = "access aggregate cast collation constraint conversion data database default \
    domain event extension foreign function global group index language large local materialized operator \
    owned policy procedural procedure publication recursive routine rule schema sequence server statistics \
    subscription system tablespace temp temporary text transform trigger trusted type unlogged view";

/// In one text. Each takes far more memory than its tokens tell.
const STATEMENTS_MAX: usize = 1 << 17;

/// Of a prepared statement into which the types of its parameters have been written.
const CAST_TEXT_MAX: usize = 1 << 20;

impl Parser<'_> {
    pub fn statements(&mut self) -> Result<Vec<Sourced<Statement>>> {
        let mut statements = Vec::new();
        while self.peek().kind != Kind::End {
            if !self.eat(";") {
                if statements.len() == STATEMENTS_MAX {
                    return Err(too_complex("is too long"));
                }
                self.pace.burn(0)?;
                statements.push(self.sourced(Self::outermost_statement)?);
                if !self.at_statement_end() {
                    return Err(self.unexpected());
                }
            }
        }
        Ok(statements)
    }

    fn outermost_statement(&mut self) -> Result<Statement> {
        match (self.statement()?, self.selected_into.take()) {
            (statement, None) => Ok(statement),
            (Statement::Query(query), Some(name)) => {
                let table = Box::new(CreateTable { name, ..CreateTable::default() });
                Ok(Statement::CreateTableAs { table, columns: Vec::new(), query, has_data: true })
            }
            (
                Statement::Prepare { .. }
                | Statement::Explain { .. }
                | Statement::Copy(_)
                | Statement::CreateView { .. },
                _,
            ) => Err(self.unsupported("SELECT ... INTO here")),
            _ => Err(self.invalid("SELECT ... INTO is not allowed here")),
        }
    }

    pub(super) fn statement(&mut self) -> Result<Statement> {
        self.refuse(&["prepare transaction", "commit prepared", "rollback prepared"])?;
        let rest: fn(&mut Self) -> Result<Statement> = match self.symbol() {
            "begin" | "start" | "commit" | "end" | "rollback" | "abort" | "savepoint"
            | "release" => {
                return self.transaction_control().map(Statement::Transaction);
            }
            "call" => Self::call,
            "do" => Self::anonymous_block,
            "copy" => Self::copy,
            "explain" => Self::explain,
            "set" => Self::set,
            "reset" if self.symbol_at(2) == "authorization" => |parser| {
                parser
                    .expect("session authorization")
                    .map(|()| Statement::Reset(Some("role".into())))
            },
            "reset" => |parser| parser.setting_or_all().map(Statement::Reset),
            "show" => |parser| parser.setting_or_all().map(Statement::Show),
            "discard" => Self::discard,
            "listen" => |parser| parser.name().map(Statement::Listen),
            "unlisten" => |parser| {
                Ok(Statement::Unlisten(if parser.eat("*") { None } else { Some(parser.name()?) }))
            },
            "notify" => |parser| {
                let (channel, payload) =
                    (parser.name()?, parser.after(",", |it| it.expect_token(Kind::String))?);
                Ok(Statement::Notify { channel, payload: payload.unwrap_or_default() })
            },
            "reindex" => Self::reindex,
            "declare" => Self::declare,
            "fetch" => |parser| parser.fetch(true),
            "move" => |parser| parser.fetch(false),
            "close" => |parser| {
                Ok(Statement::Close(if parser.eat("all") { None } else { Some(parser.name()?) }))
            },
            "comment" => Self::comment,
            "lock" => Self::lock,
            "prepare" => Self::prepare,
            "execute" => Self::execute,
            "deallocate" => Self::deallocate,
            "vacuum" => |parser| parser.upkeep_targets().map(Statement::Vacuum),
            "analyze" | "analyse" => |parser| parser.upkeep_targets().map(Statement::Analyze),
            "create" => Self::create,
            "alter" => Self::alter,
            "drop" => Self::drop,
            "truncate" => Self::truncate,
            "grant" => |parser| parser.grant(true),
            "revoke" => |parser| parser.grant(false),
            "reassign" => Self::reassign_owned,
            word if self.at_any(MISSING_STATEMENTS) => {
                return Err(self.unsupported(word.to_uppercase()));
            }
            _ => return self.row_statement(),
        };
        self.advance();
        self.nested(rest)
    }

    /// The error for `CREATE`, `ALTER` or `DROP` of something that we cannot do that to.
    pub(super) fn unknown_object(&self, verb: &str) -> SqlError {
        if self.at_any(OBJECT_KINDS) {
            self.unsupported(format_args!("{verb} {}", self.symbol().to_uppercase()))
        } else {
            self.unexpected()
        }
    }

    fn discard(&mut self) -> Result<Statement> {
        self.refuse(&["sequences"])?;
        self.expect_one_of(&[
            ("all", Statement::DiscardAll),
            ("plans", Statement::DiscardPlans),
            ("temp", Statement::DiscardTemporary),
            ("temporary", Statement::DiscardTemporary),
        ])
    }

    fn reindex(&mut self) -> Result<Statement> {
        let moves = |(name, value): &(String, Option<String>)| {
            name == "tablespace" && value.as_deref() != Some("pg_default")
        };
        if self.at("(") && self.option_list()?.iter().any(moves) {
            return Err(self.unsupported("a tablespace"));
        }
        let is_one = self.expect_one_of(&[
            ("index", true),
            ("table", true),
            ("schema", false),
            ("database", false),
            ("system", false),
        ])?;
        self.eat("concurrently");
        Ok(Statement::Reindex(Some(self.object_name()?).filter(|_| is_one)))
    }

    fn declare(&mut self) -> Result<Statement> {
        let name = self.name()?;
        self.refuse(&["binary"])?;
        // A cursor that is declared to scroll is refused only when it is asked to.
        while self.eat("no scroll") || self.eat_any("scroll insensitive asensitive") {}
        self.expect("cursor")?;
        let is_held = !self.eat("without hold") && self.eat("with hold");
        self.expect("for")?;
        Ok(Statement::Declare { name, is_held, query: Box::new(self.query()?) })
    }

    fn fetch(&mut self, gives_rows: bool) -> Result<Statement> {
        self.refuse(&["prior", "first", "last", "absolute", "relative", "backward", "-"])?;
        let is_next = self.eat("next");
        _ = is_next || self.eat("forward");
        let count = match self.peek().kind {
            _ if is_next => Some(1),
            Kind::Number => match u32::try_from(self.signed_integer()?) {
                Ok(count @ 1..) => Some(count),
                _ => return Err(self.unsupported("fetching this number of rows")),
            },
            _ => (!self.eat("all")).then_some(1),
        };
        self.eat_any("from in");
        Ok(Statement::Fetch { name: self.name()?, count, gives_rows })
    }

    fn lock(&mut self) -> Result<Statement> {
        self.eat("table");
        let tables = self.list(|parser| parser.without_descendants(Self::object_name))?;
        let modes = [
            ("in access share mode", LockMode::AccessShare),
            ("in row share mode", LockMode::RowShare),
            ("in row exclusive mode", LockMode::RowExclusive),
            ("in share update exclusive mode", LockMode::ShareUpdateExclusive),
            ("in share mode", LockMode::Share),
            ("in share row exclusive mode", LockMode::ShareRowExclusive),
            ("in exclusive mode", LockMode::Exclusive),
            ("in access exclusive mode", LockMode::AccessExclusive),
        ];
        let mode = self.eat_one_of(&modes).unwrap_or(LockMode::AccessExclusive);
        Ok(Statement::Lock { tables, mode, waits: !self.eat("nowait") })
    }

    fn call(&mut self) -> Result<Statement> {
        Ok(Statement::Call(Box::new(self.bare_call()?)))
    }

    fn anonymous_block(&mut self) -> Result<Statement> {
        let early = self.after("language", Self::language)?;
        let body = self.expect_token(Kind::String)?;
        if early.or(self.after("language", Self::language)?) == Some(Language::Sql) {
            return Err(self.unsupported("DO in the language sql"));
        }
        let block = self.inner(&body, |inner| inner.routine_body());
        Ok(Statement::Do(Box::new(block.map_err(|mut error| {
            error.position = None;
            error
        })?)))
    }

    fn transaction_control(&mut self) -> Result<TransactionControl> {
        let verb = self.advance().text;
        match verb.as_str() {
            "savepoint" => return self.name().map(TransactionControl::Savepoint),
            "release" => return self.savepoint_name().map(TransactionControl::Release),
            "start" => self.expect("transaction")?,
            _ => _ = self.eat_any("work transaction"),
        }
        self.refuse(&["and chain"])?;
        Ok(match verb.as_str() {
            "begin" => TransactionControl::Begin(self.transaction_modes()?),
            "start" => TransactionControl::Start(self.transaction_modes()?),
            "rollback" if self.eat("to") => TransactionControl::RollbackTo(self.savepoint_name()?),
            _ => {
                self.eat("and no chain");
                if verb == "commit" || verb == "end" {
                    TransactionControl::Commit
                } else {
                    TransactionControl::Rollback
                }
            }
        })
    }

    fn savepoint_name(&mut self) -> Result<String> {
        if matches!(self.ahead(1).kind, Kind::Word | Kind::QuotedName) {
            self.expect("savepoint")?;
        }
        self.name()
    }

    fn transaction_modes(&mut self) -> Result<TransactionModes> {
        let levels = ["serializable", "repeatable read", "read committed", "read uncommitted"]
            .map(|level| (level, level));
        let mut modes = TransactionModes::default();
        while !self.at_statement_end() {
            if self.eat("isolation level") {
                modes.isolation = Some(self.expect_one_of(&levels)?);
            } else if !self.eat("deferrable") && !self.eat("not deferrable") {
                modes.read_only =
                    Some(self.expect_one_of(&[("read only", true), ("read write", false)])?);
            }
            self.eat(",");
        }
        Ok(modes)
    }

    fn set(&mut self) -> Result<Statement> {
        if self.eat("session authorization default") {
            return Ok(Statement::Set { name: "role".into(), value: None, local: false });
        } else if self.eat("constraints") {
            let names = if self.eat("all") { Vec::new() } else { self.list(Self::object_name)? };
            let is_deferred = self.expect_one_of(&[("deferred", true), ("immediate", false)])?;
            return Ok(Statement::SetConstraints { names, is_deferred });
        }
        self.refuse(&["session authorization", "local session authorization", "xml option"])?;
        if self.eat("session characteristics as transaction") {
            return Ok(Statement::Transaction(TransactionControl::SetDefaultModes(
                self.transaction_modes()?,
            )));
        }
        let local = !self.eat("session") && self.eat("local");
        if self.eat("transaction snapshot") {
            return Ok(Statement::Transaction(TransactionControl::SetSnapshot(
                self.expect_token(Kind::String)?,
            )));
        } else if self.eat("transaction") {
            return Ok(Statement::Transaction(TransactionControl::SetModes(
                self.transaction_modes()?,
            )));
        }
        let has_own_syntax = self.at("time zone") || self.at_any("role names schema");
        let name = self.setting_name()?;
        if !self.eat_any("to =") && !has_own_syntax {
            return Err(self.unexpected());
        }
        if name == "timezone" && self.eat("interval") {
            return Ok(Statement::Set { name, value: Some(self.zone_offset()?), local });
        }
        let is_default = self.eat("default") || (name == "timezone" && self.eat("local"));
        let value = match &*name {
            _ if is_default => None,
            "search_path" => Some(self.search_path()?),
            _ => Some(self.list(Self::option_value)?.join(", ")),
        };
        Ok(Statement::Set { name, value, local })
    }

    pub(super) fn alter_role(&mut self) -> Result<Statement> {
        if !matches!(self.symbol_at(1), "set" | "reset") && self.symbol_at(2) != "database" {
            return Ok(Statement::AlterRole {
                name: self.name()?,
                options: self.role_options(None)?,
            });
        }
        let special = [
            ("all", WhichRole::All),
            ("current_user", WhichRole::Current),
            ("current_role", WhichRole::Current),
            ("session_user", WhichRole::Session),
        ];
        let role =
            self.eat_one_of(&special).map_or_else(|| self.name().map(WhichRole::Named), Ok)?;
        let database = self.after("in database", Self::name)?;
        self.set_default(role, database)
    }

    pub(super) fn alter_database(&mut self) -> Result<Statement> {
        let name = self.name()?;
        if let Some(to) = self.after("rename to", Self::name)? {
            return Ok(Statement::RenameDatabase { from: name, to });
        } else if self.eat("owner to") {
            return self.database_owner(name);
        } else if !self.at_any("set reset") || self.at("set tablespace") {
            return Err(self.unsupported("this form of ALTER DATABASE"));
        }
        self.set_default(WhichRole::All, Some(name))
    }

    fn set_default(&mut self, role: WhichRole, database: Option<String>) -> Result<Statement> {
        let (name, value) = if self.eat("reset") {
            (self.setting_or_all()?, None)
        } else if self.symbol_at(2) == "from" {
            return Err(self.unsupported("SET FROM CURRENT"));
        } else if let Statement::Set { name, value, local: false } =
            self.expect("set").and_then(|()| self.set())?
        {
            (Some(name), value)
        } else {
            return Err(self.invalid("this form of SET cannot be stored"));
        };
        Ok(Statement::SetDefault(Box::new(SetDefault { role, database, name, value })))
    }

    /// `'+05:30' HOUR TO MINUTE`, as a number of hours.
    fn zone_offset(&mut self) -> Result<String> {
        let text = self.expect_token(Kind::String)?;
        self.eat("hour to minute");
        self.refuse(&["hour"])?;
        match Value::from_text(Type::Interval, &text, &Default::default())? {
            Value::Interval(Interval { months: 0, days: 0, microseconds })
                if microseconds % 900_000_000 == 0 =>
            {
                Ok((microseconds as f64 / 3.6e9).to_string())
            }
            _ => Err(self.unsupported("this offset of a time zone")),
        }
    }

    pub(super) fn search_path(&mut self) -> Result<String> {
        let schemas = self.list(Self::option_value)?;
        Ok(schemas.iter().map(|it| crate::quote_identifier(it)).collect::<Vec<_>>().join(", "))
    }

    fn setting_name(&mut self) -> Result<String> {
        let special = [
            ("time zone", "timezone"),
            ("transaction isolation level", "transaction_isolation"),
            ("session authorization", "session_authorization"),
            ("names", "client_encoding"),
            ("schema", "search_path"),
        ];
        if let Some(name) = self.eat_one_of(&special) {
            return Ok(name.into());
        }
        let mut name = self.name()?;
        while self.eat(".") {
            name = format!("{name}.{}", self.label()?);
        }
        Ok(name.to_ascii_lowercase())
    }

    fn setting_or_all(&mut self) -> Result<Option<String>> {
        if self.eat("all") { Ok(None) } else { self.setting_name().map(Some) }
    }

    pub(super) fn option_value(&mut self) -> Result<String> {
        match self.eat_one_of(&[("-", "-"), ("+", "")]) {
            Some(sign) => Ok(format!("{sign}{}", self.expect_token(Kind::Number)?)),
            None if matches!(self.peek().kind, Kind::String | Kind::Number) => {
                Ok(self.advance().text.into())
            }
            None => self.label(),
        }
    }

    /// `(name, name value, name = value)`, as `COPY`, `EXPLAIN`, `VACUUM` and `WITH` have them.
    pub(super) fn option_list(&mut self) -> Result<Vec<(String, Option<String>)>> {
        let option = |parser: &mut Self| {
            let name = parser.label()?;
            parser.eat("=");
            if name.starts_with("force_") && parser.at_any("( *") {
                // No name has a zero in it, or is empty.
                let columns =
                    if parser.eat("*") { String::new() } else { parser.name_list()?.join("\0") };
                return Ok((name, Some(columns)));
            } else if parser.at_any("( * .") {
                return Err(parser.unsupported(format_args!("the option {name}")));
            }
            Ok((name, if parser.at_any(", )") { None } else { Some(parser.option_value()?) }))
        };
        self.parenthesized(|parser| parser.list(option))
    }

    fn explain(&mut self) -> Result<Statement> {
        let mut analyze = self.eat_any("analyze analyse");
        let mut verbose = self.eat("verbose");
        if !verbose && !analyze && self.at("(") && !self.at_parenthesized_query() {
            for (name, value) in self.option_list()? {
                match (name.as_str(), value.as_deref()) {
                    ("analyze" | "analyse", value) => {
                        analyze = value
                            .map_or(Some(true), parse_bool)
                            .ok_or_else(|| self.invalid("analyze requires a Boolean value"))?;
                    }
                    ("verbose", value) => {
                        verbose = value
                            .map_or(Some(true), parse_bool)
                            .ok_or_else(|| self.invalid("verbose requires a Boolean value"))?;
                    }
                    ("format", Some("text")) => {}
                    ("format", _) => {
                        return Err(self.unsupported("EXPLAIN in a format other than text"));
                    }
                    (name, _) if is_among(name, "costs settings buffers wal timing summary") => {}
                    _ => {
                        return Err(self.invalid(format!("unrecognized EXPLAIN option \"{name}\"")));
                    }
                }
            }
        }
        self.refuse(&["execute", "create", "declare"])?;
        Ok(Statement::Explain { analyze, verbose, statement: Box::new(self.row_statement()?) })
    }

    fn prepare(&mut self) -> Result<Statement> {
        let name = self.name()?;
        let parameters = if self.at("(") {
            self.parenthesized(|parser| parser.list(|it| it.sourced(Self::type_name)))?
        } else {
            Vec::new()
        };
        self.expect("as")?;
        let first = self.next;
        let mut statement = self.sourced(Self::row_statement)?;
        let mut types = Vec::from_iter(parameters.iter().map(|it| match it.tree {
            TypeName::BuiltIn(declared) => declared,
            // Unless it is used, any type will do.
            TypeName::Named { .. } => Type::Text.into(),
        }));
        // A session prepares without a catalog, so a user's type becomes a cast at each use.
        let (mut text, mut copied) = (String::new(), self.tokens[first].start as usize);
        for token in self.tokens[first..self.next].iter().filter(|it| it.kind == Kind::Parameter) {
            let position = token.text.parse::<usize>().unwrap_or(0).wrapping_sub(1);
            if let Some(Sourced { tree: TypeName::Named { .. }, text: name }) =
                parameters.get(position)
            {
                text += &self.source[copied..token.start as usize];
                text += &format!("(${}::{name})", token.text);
                (copied, types[position]) = (token.end as usize, Type::Unknown.into());
                if text.len() > CAST_TEXT_MAX {
                    return Err(self.unsupported("so many parameters of a user's type"));
                }
            }
        }
        if !text.is_empty() {
            text += &self.source[copied..self.tokens[self.next - 1].end as usize];
            statement = self.inner(&text, |inner| inner.sourced(Parser::row_statement))?;
        }
        Ok(Statement::Prepare { name, parameters: types, statement: Box::new(statement) })
    }

    fn execute(&mut self) -> Result<Statement> {
        let name = self.name()?;
        Ok(Statement::Execute {
            name,
            arguments: if self.at("(") {
                self.parenthesized(Self::expressions)?
            } else {
                Vec::new()
            },
        })
    }

    fn deallocate(&mut self) -> Result<Statement> {
        self.eat("prepare");
        Ok(Statement::Deallocate(if self.eat("all") { None } else { Some(self.name()?) }))
    }

    /// `VACUUM` and `ANALYZE` have nothing to do, so their options do not matter.
    fn upkeep_targets(&mut self) -> Result<Vec<String>> {
        if self.at("(") {
            self.option_list()?;
        }
        while self.eat_any("full freeze verbose analyze analyse") {}
        if self.at_statement_end() {
            return Ok(Vec::new());
        }
        self.list(|parser| {
            parser.object_name().and_then(|table| parser.optional_name_list().map(|_| table))
        })
    }

    pub(super) fn language(&mut self) -> Result<Language> {
        match self.option_value()?.as_str() {
            "plpgsql" => Ok(Language::PlPgSql),
            "sql" => Ok(Language::Sql),
            name @ ("c" | "internal") => Err(self.unsupported(format_args!("the language {name}"))),
            name => Err(SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("language \"{name}\" does not exist"),
            )),
        }
    }
}
