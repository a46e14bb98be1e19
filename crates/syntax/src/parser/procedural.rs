//! PL/pgSQL.

use std::collections::BTreeSet;

use conclave_value::{Result, SqlError, SqlState};

use super::Parser;
use crate::ast::*;
use crate::lexer::{Kind, Token};

/// A block or a loop that `EXIT` or `CONTINUE` may refer to.
pub(super) struct Enclosing {
    label: Option<String>,
    is_loop: bool,
}

impl Parser<'_> {
    pub fn routine_body(&mut self) -> Result<Block> {
        if self.at("#") {
            return Err(self.unsupported("a PL/pgSQL compiler option"));
        }
        let label = self.opening_label()?;
        let block = self.block(label)?;
        self.eat(";");
        Ok(block)
    }

    /// In `FOR … IN SELECT … FROM t LOOP`, the last word is not an alias.
    pub(super) fn ends_procedural_clause(&self) -> bool {
        !self.enclosing.is_empty() && self.at("loop")
    }

    fn opening_label(&mut self) -> Result<Option<String>> {
        self.after("<<", |parser| {
            parser.label().and_then(|label| parser.expect(">>").map(|()| label))
        })
    }

    fn closing_label(&mut self, label: Option<&String>) -> Result<()> {
        if !self.at_statement_end() && Some(&self.label()?) != label {
            return Err(self.invalid("end label differs from the block's label"));
        }
        Ok(())
    }

    fn enclosed<T>(
        &mut self,
        label: &Option<String>,
        is_loop: bool,
        parse: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.enclosing.push(Enclosing { label: label.clone(), is_loop });
        let inside = parse(self)?;
        self.enclosing.pop();
        self.closing_label(label.as_ref()).map(|()| inside)
    }

    fn block(&mut self, label: Option<String>) -> Result<Block> {
        self.enclosed(&label.clone(), false, |parser| {
            let (mut declarations, mut names) = (Vec::new(), BTreeSet::new());
            while parser.eat("declare") {
                while !parser.at_any("begin declare") {
                    declarations.push(parser.declaration(&mut names)?);
                }
            }
            parser.expect("begin")?;
            let body = parser.steps()?;
            let mut handlers = Vec::new();
            if parser.eat("exception") {
                while handlers.is_empty() || parser.at("when") {
                    handlers.push(parser.handler()?);
                }
            }
            parser.expect("end")?;
            Ok(Block { label, declarations, body, handlers })
        })
    }

    fn declaration(&mut self, earlier: &mut BTreeSet<String>) -> Result<Declaration> {
        let name = self.name()?;
        if !earlier.insert(name.clone()) {
            return Err(self.invalid(format!("duplicate declaration of \"{name}\"")));
        }
        self.refuse(&["scroll"])?;
        let (constant, declared, not_null) =
            (self.eat("constant"), self.variable_type()?, self.eat("not null"));
        let initial =
            if self.eat_any(":= = default") { Some(self.step_expression()?) } else { None };
        if not_null && initial.is_none() {
            let message = format!(
                "variable \"{name}\" must have a default value, since it's declared NOT NULL"
            );
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        self.expect(";")?;
        Ok(Declaration { name, declared, constant, not_null, initial })
    }

    pub(super) fn variable_type(&mut self) -> Result<VariableType> {
        if self.eat("record") {
            return Ok(VariableType::Record);
        } else if self.eat("refcursor") {
            return Ok(VariableType::Cursor(None));
        } else if self.eat("cursor") || self.eat("no scroll cursor") {
            return self.nested(Self::bound_cursor).map(|it| VariableType::Cursor(Some(it.into())));
        } else if self.eat("alias for") {
            return match self.expression()?.kind {
                ExprKind::Parameter(position) => Ok(VariableType::OtherName(position)),
                _ => Err(self.unsupported("an alias for anything but a parameter's number")),
            };
        }
        let rest = if self.symbol_at(1) == "." { 3 } else { 1 };
        if self.symbol_at(rest) == "%" && self.symbol_at(rest + 1) == "rowtype" {
            let name = self.object_name()?;
            return self
                .expect("% rowtype")
                .map(|()| VariableType::Named(TypeName::Named { name, is_array: false }));
        } else if self.symbol_at(rest) == "." && self.symbol_at(5) == "%" {
            let table = self.name().and_then(|schema| {
                self.expect(".").and_then(|()| Ok(qualified(&schema, &self.label()?)))
            })?;
            let column = Variable {
                qualifier: Some(table),
                name: self.expect(".").and_then(|()| self.label())?,
            };
            return self.expect("% type").map(|()| VariableType::TypeOf(column));
        } else if self.symbol_at(rest) == "%" {
            let variable = self.variable()?;
            return self.expect("% type").map(|()| VariableType::TypeOf(variable));
        }
        self.type_name().map(VariableType::Named)
    }

    pub(super) fn variable(&mut self) -> Result<Variable> {
        if self.peek().kind == Kind::Parameter {
            return Err(self.unsupported("assigning to a parameter by its number"));
        }
        self.qualified_name().map(|(qualifier, name)| Variable { qualifier, name })
    }

    fn handler(&mut self) -> Result<Handler> {
        self.expect("when")?;
        let mut conditions = Vec::new();
        while conditions.is_empty() || self.eat("or") {
            conditions.push(if self.eat("others") {
                Condition::Others
            } else {
                Condition::State(self.condition()?.0)
            });
        }
        self.expect("then")?;
        Ok(Handler { conditions, body: self.steps()? })
    }

    /// `unique_violation` or `SQLSTATE '23505'`, and how it was written.
    fn condition(&mut self) -> Result<(SqlState, String)> {
        let is_code = self.eat("sqlstate");
        let text = if is_code { self.expect_token(Kind::String)? } else { self.name()? };
        match SqlState::parse(&text) {
            Some(state) if is_code == (state.as_str() == text) => Ok((state, text)),
            _ if is_code => Err(self.invalid("invalid SQLSTATE code")),
            _ => Err(SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("unrecognized exception condition \"{text}\""),
            )),
        }
    }

    fn steps(&mut self) -> Result<Vec<Step>> {
        self.nested(|parser| {
            let mut steps = Vec::new();
            while !parser.at_any("end else elsif elseif when exception") {
                if !parser.eat("null") {
                    steps.push(parser.nested(Self::step)?);
                }
                parser.expect(";")?;
            }
            Ok(steps)
        })
    }

    fn step(&mut self) -> Result<Step> {
        let label = self.opening_label()?;
        let assigns_at = |distance| matches!(self.symbol_at(distance), ":=" | "=" | "[");
        let is_assignment =
            (assigns_at(1) && !self.at("return")) || (self.symbol_at(1) == "." && assigns_at(3));
        if self.symbol_at(1) == "." && self.symbol_at(3) == "." {
            return Err(self.unsupported("assigning to a name of three parts"));
        }
        let rest: fn(&mut Self) -> Result<Step> = match self.symbol() {
            _ if is_assignment && label.is_none() => Self::assign,
            "declare" | "begin" => return Ok(Step::Block(Box::new(self.block(label)?))),
            "loop" | "while" | "for" | "foreach" => return self.looping(label),

            _ if label.is_some() => return Err(self.unexpected()),
            "if" => Self::conditional,
            "open" | "fetch" | "move" | "close" => Self::cursor_step,
            "commit" | "rollback" if self.symbol_at(1) == ";" => {
                |parser| Ok(Step::EndTransaction { commits: parser.advance().text == "commit" })
            }
            "execute" => Self::execute_step,
            "case" => Self::case_step,
            "exit" | "continue" => Self::jump,
            "return" => Self::return_step,
            "raise" => Self::raise,
            "assert" => Self::assert,
            "perform" => Self::perform,
            "get" => Self::diagnostics,
            _ => Self::sql_step,
        };
        rest(self)
    }

    /// PostgreSQL puts `SELECT` before these expressions, so that a `FROM` may follow them.
    fn step_expression(&mut self) -> Result<Expr> {
        let (start, expr) = (self.next, self.expression()?);
        if !self.at_any("from where") {
            return Ok(expr);
        }
        self.allow_copies(self.next - start, 1)?;
        self.next = start - 1;
        let select = Token { kind: Kind::Word, text: "select".into(), ..self.peek().clone() };
        self.tokens[self.next] = select;
        Ok(Expr { kind: ExprKind::Subquery(Box::new(self.nested(Self::query)?)), ..expr })
    }

    fn assign(&mut self) -> Result<Step> {
        let target = self.variable()?;
        let subscript = self.after("[", Self::subscripts)?.map(<[Expr; 1]>::try_from);
        if self.at(".") {
            return Err(self.unsupported("assigning to a field of an element"));
        }
        self.expect_one_of(&[(":=", ()), ("=", ())])?;
        let value = self.step_expression()?;
        match subscript {
            None => Ok(Step::Assign { target, value }),
            Some(Ok([subscript])) => Ok(Step::AssignElement { target, subscript, value }),
            Some(Err(_)) => Err(self.unsupported("assigning to a slice")),
        }
    }

    fn execute_step(&mut self) -> Result<Step> {
        self.expect("execute")?;
        let (text, early) = (self.expression()?, self.after("into", Self::targets)?);
        let using = self.list_after("using", Self::expression)?;
        let into = if early.is_some() { early } else { self.after("into", Self::targets)? };
        Ok(Step::Execute { command: Box::new(Dynamic { text, using }), into })
    }

    fn targets(&mut self) -> Result<IntoClause> {
        Ok(IntoClause { strict: self.eat("strict"), targets: self.list(Self::variable)? })
    }

    fn foreach_header(&mut self) -> Result<LoopKind> {
        let targets = self.list(Self::variable)?;
        self.refuse(&["slice"])?;
        self.expect("in array")?;
        Ok(LoopKind::Elements { targets, array: self.expression()? })
    }

    fn conditional(&mut self) -> Result<Step> {
        let mut branches = Vec::new();
        while self.eat_any(if branches.is_empty() { "if" } else { "elsif elseif" }) {
            let condition = self.step_expression()?;
            self.expect("then")?;
            branches.push((condition, self.steps()?));
        }
        let otherwise = self.after("else", Self::steps)?.unwrap_or_default();
        self.expect("end if").map(|()| Step::If { branches, otherwise })
    }

    fn case_step(&mut self) -> Result<Step> {
        self.expect("case")?;
        let operand = if self.at("when") { None } else { Some(self.expression()?) };
        let mut branches = Vec::new();
        while branches.is_empty() || self.at("when") {
            self.expect("when")?;
            let tests =
                if operand.is_some() { self.expressions()? } else { vec![self.expression()?] };
            self.expect("then")?;
            branches.push((tests, self.steps()?));
        }
        let otherwise = self.after("else", Self::steps)?;
        self.expect("end case").map(|()| Step::Case { operand, branches, otherwise })
    }

    fn looping(&mut self, label: Option<String>) -> Result<Step> {
        let kind = match self.after("while", Self::expression)? {
            Some(condition) => LoopKind::While(condition),
            None if self.eat("foreach") => self.foreach_header()?,
            None => self.after("for", Self::for_header)?.unwrap_or(LoopKind::Forever),
        };
        self.expect("loop")?;
        let body = self.enclosed(&label, true, |parser| {
            parser.steps().and_then(|body| parser.expect("end loop").map(|()| body))
        })?;
        Ok(Step::Loop { label, kind, body })
    }

    fn for_header(&mut self) -> Result<LoopKind> {
        let targets = self.list(Self::variable)?;
        self.expect("in")?;
        if let Some(command) = self.after("execute", Self::dynamic)? {
            return Ok(LoopKind::Cursor { targets, source: CursorSource::Dynamic(command) });
        }
        let header = (0..).map(|distance| self.ahead(distance)).take_while(|token| {
            token.kind != Kind::End && (token.kind, token.text.as_str()) != (Kind::Word, "loop")
        });
        if !{ header }.any(|token| (token.kind, token.text.as_str()) == (Kind::Punctuation, "..")) {
            return Ok(
                match self.at_any("( select with values table")
                    || !matches!(self.symbol_at(1), "loop" | "(")
                {
                    true => LoopKind::Rows { targets, statement: self.row_statement()? },
                    false => LoopKind::Cursor {
                        targets,
                        source: CursorSource::Bound(self.name()?, self.cursor_arguments()?),
                    },
                },
            );
        }
        let Ok([Variable { qualifier: None, name: variable }]) = <[Variable; 1]>::try_from(targets)
        else {
            return Err(self.invalid("integer FOR loop must have only one target variable"));
        };
        let (reverse, from) = (self.eat("reverse"), Box::new(self.expression()?));
        self.expect("..")?;
        Ok(LoopKind::Range {
            variable,
            reverse,
            from,
            to: Box::new(self.expression()?),
            by: self.after("by", Self::expression)?,
        })
    }

    fn jump(&mut self) -> Result<Step> {
        let exits = self.advance().text == "exit";
        let has_label = !self.at("when") && !self.at_statement_end();
        let label = if has_label { Some(self.label()?) } else { None };
        let target = self.enclosing.iter().rev().find(|enclosing| {
            if label.is_some() { enclosing.label == label } else { enclosing.is_loop }
        });
        if !target.is_some_and(|target| exits || target.is_loop) {
            return Err(self.invalid(format!(
                "there is no loop here for {} to refer to",
                if exits { "EXIT" } else { "CONTINUE" }
            )));
        }
        let when = self.after("when", Self::step_expression)?;
        Ok(if exits { Step::Exit { label, when } } else { Step::Continue { label, when } })
    }

    fn return_step(&mut self) -> Result<Step> {
        if let Some(command) = self.after("return query execute", Self::dynamic)? {
            return Ok(Step::ReturnExecute(command));
        } else if self.eat("return query") {
            return self.row_statement().map(Step::ReturnQuery);
        }
        let step = if self.eat("return next") {
            Step::ReturnNext
        } else {
            self.expect("return").map(|()| Step::Return)?
        };
        Ok(step(if self.at(";") { None } else { Some(self.step_expression()?) }))
    }

    fn raise(&mut self) -> Result<Step> {
        const LEVELS: &[(&str, RaiseLevel)] = &[
            ("debug", RaiseLevel::Debug),
            ("log", RaiseLevel::Log),
            ("info", RaiseLevel::Info),
            ("notice", RaiseLevel::Notice),
            ("warning", RaiseLevel::Warning),
            ("exception", RaiseLevel::Exception),
        ];
        self.expect("raise")?;
        if self.at(";") {
            return Ok(Step::Reraise);
        }
        let level = self.eat_one_of(LEVELS).unwrap_or(RaiseLevel::Exception);
        let mut raise = Box::new(Raise {
            level,
            state: None,
            format: Vec::new(),
            arguments: Vec::new(),
            message: None,
            detail: None,
            hint: None,
            error_code: None,
        });
        let mut default_message = "P0001".to_owned();
        if self.peek().kind == Kind::String {
            let format = self.advance().text;
            self.allow_copies(format.bytes().filter(|&byte| byte == b'%').count(), 1)?;
            raise.format = format_pieces(&format);
            raise.arguments = self.list_after(",", Self::expression)?;
            if raise.arguments.len() + 1 != raise.format.len() {
                let amount =
                    if raise.arguments.len() < raise.format.len() { "few" } else { "many" };
                return Err(self.invalid(format!("too {amount} parameters specified for RAISE")));
            }
        } else if !self.at("using") {
            let state;
            (state, default_message) = self.condition()?;
            raise.state = Some(state);
        }
        self.list_after("using", |parser| parser.raise_option(&mut raise))?;
        if raise.format.is_empty() && raise.message.is_none() && raise.error_code.is_none() {
            raise.format = vec![default_message];
        }
        Ok(Step::Raise(raise))
    }

    fn raise_option(&mut self, raise: &mut Raise) -> Result<()> {
        self.refuse(&["column", "constraint", "datatype", "table", "schema"])?;
        let (option, is_taken) = match self.symbol() {
            "message" => (&mut raise.message, !raise.format.is_empty()),
            "errcode" => (&mut raise.error_code, raise.state.is_some()),
            "detail" => (&mut raise.detail, false),
            "hint" => (&mut raise.hint, false),
            _ => return Err(self.unexpected()),
        };
        let name = self.advance().text;
        self.expect_one_of(&[("=", ()), (":=", ())])?;
        if option.replace(self.expression()?).is_some() || is_taken {
            return Err(
                self.invalid(format!("RAISE option already specified: {}", name.to_uppercase()))
            );
        }
        Ok(())
    }

    fn assert(&mut self) -> Result<Step> {
        self.expect("assert")?;
        Ok(Step::Assert {
            condition: self.step_expression()?,
            message: self.after(",", Self::step_expression)?,
        })
    }

    fn perform(&mut self) -> Result<Step> {
        self.tokens[self.next].text = "select".into();
        Ok(Step::Perform(Box::new(self.query()?)))
    }

    fn diagnostics(&mut self) -> Result<Step> {
        if self.eat("get stacked diagnostics") {
            return self.list(Self::error_field).map(Step::GetErrorFields);
        }
        _ = self.eat("get current") || self.eat("get");
        self.expect("diagnostics")?;
        let target = self.variable()?;
        self.expect_one_of(&[("=", ()), (":=", ())])?;
        self.refuse(&["pg_context", "row_count ,"])?;
        self.expect("row_count").map(|()| Step::GetRowCount(target))
    }

    fn error_field(&mut self) -> Result<(Variable, ErrorField)> {
        let target = self.variable()?;
        self.expect_one_of(&[("=", ()), (":=", ())])?;
        self.refuse(&["pg_exception_context", "pg_datatype_name", "schema_name"])?;
        let field = self.expect_one_of(&[
            ("returned_sqlstate", ErrorField::State),
            ("message_text", ErrorField::Message),
            ("pg_exception_detail", ErrorField::Detail),
            ("pg_exception_hint", ErrorField::Hint),
            ("table_name", ErrorField::Table),
            ("column_name", ErrorField::Column),
            ("constraint_name", ErrorField::Constraint),
        ])?;
        Ok((target, field))
    }

    /// `INTO` may stand almost anywhere in a statement, so it is moved out of the way first.
    fn sql_step(&mut self) -> Result<Step> {
        let start = self.next;
        while !self.at_statement_end() && !self.at("into") {
            _ = self.eat("insert into")
                || self.eat("merge into")
                || self.eat("as into")
                || self.advance().kind == Kind::End;
        }
        let clause_start = self.next;
        let into = self.after("into", Self::targets)?;
        let clause_length = self.next - clause_start;
        self.tokens[start..self.next].rotate_right(clause_length);
        self.next = start + clause_length;
        Ok(Step::Sql { statement: self.statement()?, into })
    }
}

/// Splits the format of `RAISE` at each `%`; `%%` stands for the sign itself.
fn format_pieces(format: &str) -> Vec<String> {
    let mut pieces = Vec::new();
    let mut piece = String::new();
    let mut characters = format.chars().peekable();
    while let Some(next) = characters.next() {
        if next == '%' && characters.next_if_eq(&'%').is_none() {
            pieces.push(std::mem::take(&mut piece));
        } else {
            piece.push(next);
        }
    }
    pieces.push(piece);
    pieces
}
