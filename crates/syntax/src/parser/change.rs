//! `INSERT`, `UPDATE`, `DELETE` and `COPY`.

use conclave_value::copy::{CopyFormat, CopyOptions, Force};
use conclave_value::{Result, SqlError, SqlState, parse_bool};

use super::Parser;
use crate::ast::*;
use crate::lexer::{Kind, syntax_error};

impl Parser<'_> {
    /// A query or a change of rows: what may follow `WITH`, or stand inside it.
    pub(super) fn row_statement(&mut self) -> Result<Statement> {
        self.nested(|parser| {
            let with = parser.with_clause()?;
            parser.refuse(&["merge"])?;
            let mut statement = match parser.symbol() {
                "insert" => Statement::Insert(parser.insert(with)?),
                "update" => Statement::Update(parser.update(with)?),
                "delete" => Statement::Delete(parser.delete(with)?),
                _ => Statement::Query(Box::new(parser.query_after(with)?)),
            };
            match &mut statement {
                Statement::Insert(insert) => parser.count_mentions(&mut insert.with),
                Statement::Update(update) => parser.count_mentions(&mut update.with),
                Statement::Delete(delete) => parser.count_mentions(&mut delete.with),
                _ => {}
            }
            Ok(statement)
        })
    }

    fn target(&mut self, is_read: bool) -> Result<Target> {
        let position = self.peek().position;
        let name =
            if is_read { self.without_descendants(Self::object_name) } else { self.object_name() }?;
        let has_alias = self.eat("as") || (is_read && self.at_name() && !self.at("set"));
        Ok(Target { name, alias: if has_alias { Some(self.name()?) } else { None }, position })
    }

    fn insert(&mut self, with: Option<With>) -> Result<Box<Insert>> {
        self.expect("insert into")?;
        let table = self.target(false)?;
        let mut listed = (1..).map(|at| self.symbol_at(at)).take(4096).take_while(|it| *it != ")");
        if self.at("(") && !self.at_parenthesized_query() && listed.any(|it| it == ".") {
            return Err(self.unsupported("inserting into a field of a column"));
        }
        let columns =
            if self.at_parenthesized_query() { Vec::new() } else { self.optional_name_list()? };
        self.refuse(&["overriding user value"])?;
        Ok(Box::new(Insert {
            with,
            table,
            overriding_system_value: self.eat("overriding system value"),
            source: if columns.is_empty() && self.eat("default values") {
                None
            } else {
                Some(self.query()?)
            },
            columns,
            on_conflict: self.after("on conflict", Self::on_conflict)?,
            returning: self.list_after("returning", Self::select_item)?,
        }))
    }

    fn on_conflict(&mut self) -> Result<OnConflict> {
        let target = match self.after("on constraint", Self::name)? {
            Some(name) => ConflictTarget::Constraint(name),
            None if self.at("(") => {
                let column = |parser: &mut Self| parser.index_column().map(|it| it.value.tree);
                let columns = self.parenthesized(|parser| parser.list(column))?;
                ConflictTarget::Index(columns, self.after("where", Self::expression)?)
            }
            None => ConflictTarget::Any,
        };
        if self.eat("do nothing") {
            return Ok(OnConflict { target, action: ConflictAction::Nothing });
        }
        self.expect("do update")?;
        if target == ConflictTarget::Any {
            return Err(self.invalid(
                "ON CONFLICT DO UPDATE requires inference specification or constraint name",
            ));
        }
        let action = ConflictAction::Update {
            assignments: self.assignments()?,
            filter: self.after("where", Self::expression)?,
        };
        Ok(OnConflict { target, action })
    }

    fn assignments(&mut self) -> Result<Vec<Assignment>> {
        self.expect("set")?;
        Ok(self.list(Self::assignment)?.into_iter().flatten().collect())
    }

    fn assignment(&mut self) -> Result<Vec<Assignment>> {
        if !self.at("(") {
            let column = self.name()?;
            let field = self.after(".", Self::label)?;
            if self.at(".") {
                return Err(self.unsupported("setting a field of a field"));
            }
            self.expect("=")?;
            return Ok(vec![Assignment { column, field, value: self.expression()? }]);
        }
        let columns = self.name_list()?;
        self.expect("=")?;
        match self.expression()?.kind {
            ExprKind::Row(values) if values.len() == columns.len() => Ok(columns
                .into_iter()
                .zip(values)
                .map(|(column, value)| Assignment { column, field: None, value })
                .collect()),
            ExprKind::Row(_) => {
                Err(self.invalid("number of columns does not match number of values"))
            }
            _ => Err(self.unsupported("setting several columns from anything but a list")),
        }
    }

    fn change_filter(&mut self) -> Result<Option<Expr>> {
        self.refuse(&["where current of"])?;
        self.after("where", Self::expression)
    }

    fn update(&mut self, with: Option<With>) -> Result<Box<Update>> {
        self.expect("update")?;
        Ok(Box::new(Update {
            with,
            table: self.target(true)?,
            assignments: self.assignments()?,
            from: self.list_after("from", Self::joined_tables)?,
            filter: self.change_filter()?,
            returning: self.list_after("returning", Self::select_item)?,
        }))
    }

    fn delete(&mut self, with: Option<With>) -> Result<Box<Delete>> {
        self.expect("delete from")?;
        Ok(Box::new(Delete {
            with,
            table: self.target(true)?,
            using: self.list_after("using", Self::joined_tables)?,
            filter: self.change_filter()?,
            returning: self.list_after("returning", Self::select_item)?,
        }))
    }

    /// What follows the word `COPY`.
    pub(super) fn copy(&mut self) -> Result<Statement> {
        self.refuse(&["binary", "( insert", "( update", "( delete"])?;
        let start = self.next;
        let query = if self.at("(") {
            self.parenthesized(Self::query)?
        } else {
            self.table_query(Self::optional_name_list)?
        };
        let is_whole = self.tokens[self.next - 1].text != ")";
        let direction = if is_whole && self.at("to") {
            self.next = start;
            let table = self.object_name()?;
            self.expect("to").map(|()| CopyDirection::OutOfTable(Box::new(query), table))?
        } else if self.eat("to") {
            CopyDirection::Out(Box::new(query))
        } else {
            self.next = start;
            let direction = CopyDirection::In {
                table: self.object_name()?,
                columns: self.optional_name_list()?,
            };
            self.expect("from").map(|()| direction)?
        };
        if self.peek().kind == Kind::String || self.at("program") {
            return Err(self
                .unsupported("COPY with a file or a program of the server")
                .with_hint("Use psql's \\copy."));
        }
        self.expect_one_of(&[("stdin", ()), ("stdout", ())])?;
        self.eat("with");
        let written = if self.at("(") { self.option_list()? } else { self.old_copy_options()? };
        self.refuse(&["where"])?;
        let (options, is_in) =
            (copy_options(&written)?, matches!(direction, CopyDirection::In { .. }));
        if (options.matches_header && !is_in)
            || options.forced.iter().any(|it| (it.0 == Force::Quote) == is_in)
        {
            return Err(SqlError::unsupported("this option of COPY in this direction"));
        }
        Ok(Statement::Copy(Box::new(CopyStatement { direction, options })))
    }

    fn old_copy_options(&mut self) -> Result<Vec<(String, Option<String>)>> {
        let mut options = Vec::new();
        loop {
            let forces = [
                ("force quote", "force_quote"),
                ("force null", "force_null"),
                ("force not null", "force_not_null"),
            ];
            if let Some(name) = self.eat_one_of(&forces) {
                let columns = if self.eat("*") { Vec::new() } else { self.list(Self::name)? };
                options.push((name.into(), Some(columns.join("\0"))));
            } else if self.at_any("csv binary") {
                options.push(("format".into(), Some(self.label()?)));
            } else if self.at_any("header freeze") {
                options.push((self.label()?, None));
            } else if self.at_any("delimiter null quote escape encoding") {
                let name = self.label()?;
                self.eat("as");
                options.push((name, Some(self.expect_token(Kind::String)?)));
            } else {
                return Ok(options);
            }
        }
    }
}

fn copy_options(written: &[(String, Option<String>)]) -> Result<CopyOptions> {
    let invalid = |message: &str| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let format =
        written.iter().find(|(name, _)| name == "format").and_then(|(_, value)| value.as_deref());
    let format = match format.unwrap_or("text") {
        "text" => CopyFormat::Text,
        "csv" => CopyFormat::Csv,
        "binary" => CopyFormat::Binary,
        other => return Err(invalid(&format!("COPY format \"{other}\" not recognized"))),
    };
    let mut options = CopyOptions::default_for(format);
    let mut escape = None;
    for (index, (name, value)) in written.iter().enumerate() {
        if written[..index].iter().any(|(earlier, _)| earlier == name) {
            return Err(syntax_error("conflicting or redundant options"));
        }
        match (name.as_str(), value.as_deref().map(str::as_bytes), format) {
            ("format", Some(_), _) | ("freeze", ..) => {}
            ("delimiter" | "null", _, CopyFormat::Binary)
            | ("delimiter" | "null" | "format", None, _) => {
                return Err(syntax_error(format!("invalid use of the COPY option {name}")));
            }
            ("delimiter", Some(&[byte]), _) => options.delimiter = byte,
            ("null", ..) => options.null = value.clone().unwrap_or_default(),
            ("quote", Some(&[byte]), CopyFormat::Csv) => options.quote = byte,
            ("escape", Some(&[byte]), CopyFormat::Csv) => escape = Some(byte),
            ("force_quote" | "force_null" | "force_not_null", Some(_), CopyFormat::Csv) => {
                let force = match &**name {
                    "force_quote" => Force::Quote,
                    "force_null" => Force::Null,
                    _ => Force::NotNull,
                };
                let columns = value.iter().flat_map(|it| it.split('\0'));
                options
                    .forced
                    .extend(columns.map(|it| (force, (!it.is_empty()).then(|| it.to_owned()))));
            }
            ("header", Some(b"match"), CopyFormat::Text | CopyFormat::Csv) => {
                (options.header, options.matches_header) = (true, true)
            }
            ("header", _, CopyFormat::Text | CopyFormat::Csv) => {
                options.header = value
                    .as_deref()
                    .map_or(Some(true), parse_bool)
                    .ok_or_else(|| syntax_error("header requires a Boolean value"))?;
            }
            ("encoding", Some(_), _) => {
                options.encoding =
                    value.as_deref().map(conclave_value::Encoding::named).transpose()?
            }
            (
                "delimiter" | "quote" | "escape" | "header" | "encoding" | "force_quote"
                | "force_null" | "force_not_null",
                ..,
            ) => {
                return Err(SqlError::unsupported(format_args!(
                    "this use of the COPY option {name}"
                )));
            }
            _ => return Err(syntax_error(format!("option \"{name}\" not recognized"))),
        }
    }
    options.escape = escape.unwrap_or(options.quote);
    check_separators(&options)?;
    Ok(options)
}

fn check_separators(options: &CopyOptions) -> Result<()> {
    let format = options.format;
    let clashes = match options.delimiter {
        b'\n' | b'\r' => true,
        b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9' if format == CopyFormat::Text => true,
        delimiter => format == CopyFormat::Csv && delimiter == options.quote,
    };
    if clashes || options.null.contains(['\n', '\r']) {
        return Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            "the COPY delimiter or null string cannot be told from the data",
        ));
    }
    if options.null.as_bytes().contains(&options.delimiter)
        || (format == CopyFormat::Csv && options.null.as_bytes().contains(&options.quote))
    {
        return Err(SqlError::unsupported(
            "a COPY null string with the delimiter or the quote in it",
        ));
    }
    Ok(())
}
