//! The cursors of PL/pgSQL.

use conclave_value::Result;

use super::Parser;
use crate::ast::*;

impl Parser<'_> {
    pub(super) fn bound_cursor(&mut self) -> Result<BoundCursor> {
        let parameter = |parser: &mut Self| {
            Ok(Declaration {
                name: parser.name()?,
                declared: parser.variable_type()?,
                constant: false,
                not_null: false,
                initial: None,
            })
        };
        let parameters = if self.at("(") {
            self.parenthesized(|parser| parser.list(parameter))?
        } else {
            Vec::new()
        };
        self.expect_one_of(&[("for", ()), ("is", ())])?;
        Ok(BoundCursor { parameters, query: self.row_statement()? })
    }

    pub(super) fn dynamic(&mut self) -> Result<Box<Dynamic>> {
        Ok(Box::new(Dynamic {
            text: self.expression()?,
            using: self.list_after("using", Self::expression)?,
        }))
    }

    pub(super) fn cursor_arguments(&mut self) -> Result<Vec<Expr>> {
        if self.at("(") && self.symbol_at(2) == ":=" {
            return Err(self.unsupported("a named argument of a cursor"));
        }
        if self.at("(") { self.parenthesized(Self::expressions) } else { Ok(Vec::new()) }
    }

    pub(super) fn cursor_step(&mut self) -> Result<Step> {
        if let Some(name) = self.after("close", Self::name)? {
            return Ok(Step::Close(name));
        } else if let Some(name) = self.after("open", Self::name)? {
            self.eat("no scroll");
            self.refuse(&["scroll"])?;
            let source = match self.after("for execute", Self::dynamic)? {
                Some(command) => CursorSource::Dynamic(command),
                None if self.eat("for") => CursorSource::Query(self.row_statement()?.into()),
                None => CursorSource::Bound(name.clone(), self.cursor_arguments()?),
            };
            return Ok(Step::Open(name, source));
        }
        let is_fetch = self.advance().text == "fetch";
        self.eat_any("next forward");
        self.eat_any("from in");
        if self.symbol_at(1) != if is_fetch { "into" } else { ";" } {
            return Err(self.unsupported("moving a routine's cursor other than to its next row"));
        }
        Ok(Step::Fetch(self.name()?, self.list_after("into", Self::variable)?))
    }
}
