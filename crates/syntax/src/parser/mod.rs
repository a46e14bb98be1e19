//! A recursive-descent parser. This file has the means of moving through the tokens; the others
//! have one part of the grammar each.

mod access;
mod change;
mod cursor;
mod definition;
mod expression;
mod grouping;
mod objects;
mod operand;
mod procedural;
mod publication;
mod query;
mod routine;
mod statement;
mod types;

use std::collections::BTreeMap;
use std::ops::Range;

use conclave_value::{Result, SqlError};
pub(crate) use operand::{expansion, number_literal};

use crate::ast::Sourced;
use crate::keywords::{Reservation, is_among, names_missing_feature, reservation};
use crate::lexer::{Kind, Pace, TOKENS_MAX, Token, syntax_error, tokenize, too_complex};
use crate::{DEPTH_MAX, Referent};

/// So much of a text within a text counts as a token, for the copies that are kept of it.
const INNER_BYTES_PER_TOKEN: usize = 64;

pub(crate) struct Parser<'a> {
    source: &'a str,
    pace: Pace,
    tokens: Vec<Token>,
    next: usize,
    /// How far below the root the part now being parsed will lie.
    depth: u32,
    /// The greatest depth within that part so far.
    deepest: u32,
    /// How many tokens' worth of tree has been copied to expand shorthand.
    copied: usize,
    /// The blocks and loops of PL/pgSQL around this point. Empty in plain SQL.
    enclosing: Vec<procedural::Enclosing>,
    /// The names met so far, by where they start, if anyone wants them.
    references: Option<BTreeMap<usize, Reference>>,
    /// The bytes of each expression met so far, by its position, if anyone wants them: without the subscripts
    /// and fields that follow it and share its position, and with them.
    spans: Option<BTreeMap<u32, [Range<usize>; 2]>>,
    /// With those: the first `BETWEEN` that has ended, and what it stands for.
    between: Option<(Range<usize>, String)>,
    /// The entries of `WITH` that are in sight, which hide relations.
    common_tables: Vec<String>,
    /// The entries of `WITH` whose statements have not ended, and how often each has been named.
    mentions: Vec<(String, usize)>,
    /// The size when a collation that knows only ASCII was last named in an expression.
    ascii_collation: Option<usize>,
    /// The last `COLLATE` that was found to follow a default, by its token. It is no operator.
    declared_collation: Option<usize>,
    /// The table that `SELECT INTO` names, until the statement ends.
    selected_into: Option<String>,
}

struct Reference {
    referent: Referent,
    name: String,
    position: u32,
    end: usize,
}

impl<'a> Parser<'a> {
    /// See [`crate::rewrite`].
    pub fn rewrite(
        &mut self,
        replace: impl Fn(Referent, &str, u32) -> Option<String>,
    ) -> Result<String> {
        self.references = Some(BTreeMap::new());
        match self.at_any("select with values table") || self.at("(") {
            true if self.query().is_ok() && self.peek().kind == Kind::End => {}
            _ => {
                (self.next, self.references) = (0, Some(BTreeMap::new()));
                self.expression()?;
            }
        }
        let mut text = self.source.to_owned();
        for (start, Reference { referent, name, position, end }) in
            self.references.take().into_iter().flatten().rev()
        {
            if let Some(new) = replace(referent, &name, position) {
                text.replace_range(start..end, &new);
            }
        }
        Ok(text)
    }

    /// See [`crate::spell_out_between`].
    pub fn spell_out_between(&mut self) -> Result<Option<String>> {
        self.spans = Some(BTreeMap::new());
        self.expression()?;
        let source = self.source;
        Ok(self
            .between
            .take()
            .map(|(at, text)| [&source[..at.start], &text, &source[at.end..]].concat()))
    }

    /// See [`crate::add_casts`].
    pub fn add_casts(&mut self, types: &BTreeMap<u32, String>) -> Result<String> {
        self.spans = Some(BTreeMap::new());
        self.expression()?;
        let (spans, mut insertions) = (self.spans.take().unwrap_or_default(), Vec::new());
        for (position, name) in types {
            let [_, span] =
                spans.get(position).ok_or_else(|| self.unsupported("a cast of this part"))?;
            insertions.push((span.start, usize::MAX, "(".to_owned()));
            // A word may follow at once, and must not become a part of the type's name.
            let is_joined = self.source[span.end..].starts_with(char::is_alphanumeric);
            let gap = if is_joined { " " } else { "" };
            insertions.push((span.end, span.len(), format!(")::{name}{gap}")));
        }
        insertions.sort();
        let mut text = self.source.to_owned();
        insertions.iter().rev().for_each(|(at, _, part)| text.insert_str(*at, part));
        Ok(text)
    }

    /// See [`crate::drop_cast`].
    pub fn drop_cast(&mut self, positions: [u32; 2]) -> Result<String> {
        self.spans = Some(BTreeMap::new());
        self.expression()?;
        let (spans, text) = (self.spans.take().unwrap_or_default(), self.source);
        match positions.map(|it| spans.get(&it).cloned()) {
            [Some([cast, _]), Some([_, operand])]
                if let Some(rest) = text.get(operand.end..cast.end).map(crate::words_of)
                    && (rest.starts_with(":: ") || rest.starts_with("as ")) =>
            {
                Ok(format!("{}({}){}", &text[..cast.start], &text[operand], &text[cast.end..]))
            }
            _ => Err(self.unsupported("dropping this cast")),
        }
    }

    /// Notes that the tokens from `first` up to here are the expression at `position`.
    fn note_span(&mut self, first: usize, position: u32) {
        if let Some(spans) = &mut self.spans {
            let (start, end) = (self.tokens[first].start, self.tokens[self.next - 1].end);
            let span = start as usize..end as usize;
            spans.entry(position).or_insert_with(|| [span.clone(), span.clone()])[1] = span.clone();
        }
    }

    /// Notes that the tokens from `first` up to here name something.
    fn note(&mut self, referent: Referent, first: usize, name: &str) {
        let Token { start, position, .. } = self.tokens[first];
        self.note_from(start, referent, name, position);
    }

    /// `start` is in bytes.
    fn note_from(&mut self, start: u32, referent: Referent, name: &str, position: u32) {
        if let Some(references) = &mut self.references {
            let (name, end) = (name.to_owned(), self.tokens[self.next - 1].end as usize);
            references.insert(start as usize, Reference { referent, name, position, end });
        }
    }

    fn referring(
        &mut self,
        referent: Referent,
        parse: impl FnOnce(&mut Self) -> Result<String>,
    ) -> Result<String> {
        let first = self.next;
        parse(self).inspect(|name| self.note(referent, first, name))
    }

    pub fn whole<T>(source: &'a str, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        Self::at_pace(source, Pace::Counted, parse)
    }

    pub fn at_pace<T>(
        source: &'a str,
        pace: Pace,
        parse: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut parser = Self {
            source,
            pace,
            tokens: tokenize(source, pace)?,
            next: 0,
            depth: 0,
            deepest: 0,
            copied: 0,
            enclosing: Vec::new(),
            references: None,
            spans: None,
            between: None,
            common_tables: Vec::new(),
            mentions: Vec::new(),
            ascii_collation: None,
            declared_collation: None,
            selected_into: None,
        };
        let tree = parse(&mut parser)?;
        pace.burn(0)?;
        let is_done = parser.peek().kind == Kind::End && parser.selected_into.is_none();
        if is_done { Ok(tree) } else { Err(parser.unexpected()) }
    }

    /// Parses a text that this one holds or stands for, within what is left of this one's limits.
    fn inner<T>(&mut self, text: &str, parse: impl FnOnce(&mut Parser) -> Result<T>) -> Result<T> {
        self.allow_copies(text.len() / INNER_BYTES_PER_TOKEN, 1)?;
        Parser::at_pace(text, self.pace, |inner| {
            (inner.depth, inner.deepest, inner.copied) = (self.depth, self.depth, self.copied);
            let tree = parse(inner);
            self.copied = inner.size();
            tree
        })
    }

    fn ahead(&self, distance: usize) -> &Token {
        self.pace.note(2);
        &self.tokens[(self.next + distance).min(self.tokens.len() - 1)]
    }

    fn peek(&self) -> &Token {
        self.ahead(0)
    }

    /// The keyword or symbol that lies `distance` tokens ahead, or "" if it is something else.
    fn symbol_at(&self, distance: usize) -> &str {
        let token = self.ahead(distance);
        if matches!(token.kind, Kind::Word | Kind::Operator | Kind::Punctuation) {
            &token.text
        } else {
            ""
        }
    }

    fn symbol(&self) -> &str {
        self.symbol_at(0)
    }

    fn advance(&mut self) -> Token {
        let token = self.peek().clone();
        self.next = (self.next + 1).min(self.tokens.len() - 1);
        token
    }

    /// Whether these keywords and symbols, separated by spaces, come next.
    fn at(&self, phrase: &str) -> bool {
        phrase.starts_with(self.symbol())
            && phrase
                .split(' ')
                .enumerate()
                .all(|(distance, word)| self.symbol_at(distance) == word)
    }

    /// Whether one of these keywords and symbols, separated by spaces, comes next.
    fn at_any(&self, list: &str) -> bool {
        !self.symbol().is_empty() && is_among(self.symbol(), list)
    }

    fn eat(&mut self, phrase: &str) -> bool {
        let found = self.at(phrase);
        if found {
            self.next += phrase.split(' ').count();
        }
        found
    }

    fn eat_any(&mut self, list: &str) -> bool {
        let found = self.at_any(list);
        self.next += usize::from(found);
        found
    }

    /// Takes the first of the phrases that comes next, and gives what it stands for.
    fn eat_one_of<T: Clone>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        choices.iter().find(|(phrase, _)| self.eat(phrase)).map(|(_, meaning)| meaning.clone())
    }

    fn expect_one_of<T: Clone>(&mut self, choices: &[(&str, T)]) -> Result<T> {
        self.eat_one_of(choices).ok_or_else(|| self.unexpected())
    }

    fn expect(&mut self, phrase: &str) -> Result<()> {
        if phrase.split(' ').all(|word| self.eat(word)) { Ok(()) } else { Err(self.unexpected()) }
    }

    fn expect_token(&mut self, kind: Kind) -> Result<String> {
        if self.peek().kind == kind {
            Ok(self.advance().text.into())
        } else {
            Err(self.unexpected())
        }
    }

    fn at_statement_end(&self) -> bool {
        self.peek().kind == Kind::End || self.at(";")
    }

    fn unexpected(&self) -> SqlError {
        let token = self.peek();
        match token.kind {
            Kind::End => self.invalid("syntax error at end of input"),
            Kind::Word if names_missing_feature(&token.text) => {
                self.unsupported(token.text.to_uppercase())
            }
            Kind::Punctuation if token.text == "[" => self.unsupported("this use of an array"),
            _ => self.invalid(format!(
                "syntax error at or near \"{}\"",
                &self.source[token.start as usize..token.end as usize]
            )),
        }
    }

    fn invalid(&self, message: impl Into<String>) -> SqlError {
        syntax_error(message).at(self.peek().position)
    }

    fn unsupported(&self, feature: impl std::fmt::Display) -> SqlError {
        SqlError::unsupported(feature).at(self.peek().position)
    }

    /// Fails with 0A000 if one of these phrases comes next.
    fn refuse(&self, phrases: &[&str]) -> Result<()> {
        phrases
            .iter()
            .find(|phrase| self.at(phrase))
            .map_or(Ok(()), |phrase| Err(self.unsupported(phrase.to_uppercase())))
    }

    /// Parses something that lies one level deeper in the tree.
    fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let deepest_outside = std::mem::replace(&mut self.deepest, self.depth);
        self.deepen()?;
        self.depth += 1;
        let tree = parse(self);
        self.depth -= 1;
        self.deepest = self.deepest.max(deepest_outside);
        tree
    }

    /// Notes that all of the current level's tree is about to become the child of a new node.
    fn deepen(&mut self) -> Result<()> {
        self.pace.burn(0)?;
        self.deepest += 1;
        if self.deepest > DEPTH_MAX {
            Err(too_complex("is nested too deeply").at(self.peek().position))
        } else {
            Ok(())
        }
    }

    /// A measure of the tree made so far.
    fn size(&self) -> usize {
        self.next + self.copied
    }

    /// Whether the tree will be thrown away, so that no shorthand need be expanded. Every instance looks for the
    /// names in each stored text that it loads.
    fn wants_only_names(&self) -> bool {
        self.references.is_some()
    }

    /// To be called before a part of that size is copied, since copies of copies grow exponentially.
    fn allow_copies(&mut self, size: usize, copies: usize) -> Result<()> {
        self.pace.burn(0)?;
        self.copied = self.copied.saturating_add(size.saturating_mul(copies));
        if self.copied > TOKENS_MAX { Err(too_complex("is too complex")) } else { Ok(()) }
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn parenthesized<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let tree = inner(self)?;
        self.expect(")").map(|()| tree)
    }

    /// `(a, b)`, or `()`.
    fn optional_items<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if self.eat("( )") {
            Ok(Vec::new())
        } else {
            self.parenthesized(|parser| parser.list(item))
        }
    }

    /// Parses a clause if the phrase that introduces it comes next.
    fn after<T>(
        &mut self,
        phrase: &str,
        clause: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        if self.eat(phrase) { clause(self).map(Some) } else { Ok(None) }
    }

    fn list_after<T>(
        &mut self,
        phrase: &str,
        item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        if self.eat(phrase) { self.list(item) } else { Ok(Vec::new()) }
    }

    fn sourced<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<Sourced<T>> {
        let start = self.peek().start as usize;
        let tree = parse(self)?;
        Ok(Sourced {
            tree,
            text: self.source[start..self.tokens[self.next - 1].end as usize].into(),
        })
    }

    /// Whether what comes next may name a table or a column.
    fn at_name(&self) -> bool {
        match self.peek().kind {
            Kind::Word => {
                matches!(reservation(self.symbol()), Reservation::Free | Reservation::ColumnName)
                    && !self.ends_procedural_clause()
            }
            kind => kind == Kind::QuotedName,
        }
    }

    fn name(&mut self) -> Result<String> {
        if self.at_name() { self.label() } else { Err(self.unexpected()) }
    }

    /// A name where even a reserved word is one: after `AS`, or after a dot.
    fn label(&mut self) -> Result<String> {
        self.expect_token(if self.peek().kind == Kind::Word {
            Kind::Word
        } else {
            Kind::QuotedName
        })
    }

    fn name_list(&mut self) -> Result<Vec<String>> {
        self.parenthesized(|parser| parser.list(Self::name))
    }

    fn optional_name_list(&mut self) -> Result<Vec<String>> {
        if self.at("(") { self.name_list() } else { Ok(Vec::new()) }
    }

    fn qualified_name(&mut self) -> Result<(Option<String>, String)> {
        let first = self.name()?;
        let Some(second) = self.after(".", Self::label)? else { return Ok((None, first)) };
        if self.at(".") {
            Err(self.unsupported("a name with a database"))
        } else {
            Ok((Some(first), second))
        }
    }

    /// The name of something that lives in a schema.
    pub fn object_name(&mut self) -> Result<String> {
        match self.qualified_name()? {
            (Some(schema), name) => in_schema(&schema, name),
            (None, name) => Ok(name),
        }
    }

    /// A table's name, which may say `ONLY` or `*`. No table has descendants.
    fn without_descendants<T>(&mut self, name: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.refuse(&["only ("])?;
        let is_alone = self.eat("only");
        name(self).inspect(|_| _ = is_alone || self.eat("*"))
    }

    /// `CASCADE`, `RESTRICT` or nothing.
    fn cascade(&mut self) -> bool {
        !self.eat("restrict") && self.eat("cascade")
    }

    fn signed_integer(&mut self) -> Result<i64> {
        let sign = self.eat_one_of(&[("-", "-"), ("+", "")]).unwrap_or("");
        let digits = self.expect_token(Kind::Number)?;
        let value = conclave_value::Value::from_text(
            conclave_value::Type::Int8,
            &format!("{sign}{digits}"),
            &Default::default(),
        )?;
        value.as_int().ok_or_else(|| self.unexpected())
    }
}

fn in_schema(schema: &str, name: String) -> Result<String> {
    if is_among(schema, "pg_catalog information_schema") {
        return Err(SqlError::unsupported(format_args!("this use of the schema {schema}")));
    }
    Ok(crate::ast::qualified(schema, &name))
}
