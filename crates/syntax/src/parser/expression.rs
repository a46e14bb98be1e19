//! Operators, by precedence climbing.

use conclave_value::{Collation, Result, Type, Value};

use super::Parser;
use crate::Referent;
use crate::ast::{Expr, ExprKind, FunctionCall, Sourced, TypeName};
use crate::lexer::{Kind, syntax_error};

/// From the loosest binding to the tightest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Precedence {
    Lowest,
    Or,
    And,
    Not,
    Is,
    Comparison,
    /// `BETWEEN`, `IN` and `LIKE`.
    Membership,
    OtherOperator,
    Sum,
    Product,
    Power,
    TimeZone,
    Collation,
    Sign,
    Cast,
}

pub(super) fn call(name: &str, arguments: Vec<Expr>) -> ExprKind {
    ExprKind::Function(Box::new(FunctionCall {
        name: name.into(),
        is_built_in: true,
        arguments,
        ..FunctionCall::default()
    }))
}

fn operator(symbol: &str, left: Expr, right: Expr, position: u32) -> Expr {
    Expr {
        kind: ExprKind::Operator {
            symbol: symbol.into(),
            left: Some(Box::new(left)),
            right: Box::new(right),
        },
        position,
    }
}

fn negated_if(negated: bool, kind: ExprKind, position: u32) -> ExprKind {
    if negated { ExprKind::Not(Box::new(Expr { kind, position })) } else { kind }
}

/// What an operator applies to: the expression before it, and how large that is.
struct Left {
    expr: Expr,
    /// The parser's size before it.
    start: usize,
    size: usize,
    /// Of the operator.
    position: u32,
}

pub(super) const OUR_LOCALE: &str =
    "The only database has the locale C.UTF-8, in which text sorts by bytes.";

impl Parser<'_> {
    pub fn expression(&mut self) -> Result<Expr> {
        self.expression_above(Precedence::Lowest)
    }

    pub(super) fn expressions(&mut self) -> Result<Vec<Expr>> {
        self.list(Self::expression)
    }

    /// Takes only the operators that bind more tightly than `floor`.
    pub(super) fn expression_above(&mut self, floor: Precedence) -> Result<Expr> {
        self.nested(|parser| {
            let (first, size_before) = (parser.next, parser.size());
            let mut expr = parser.prefixed()?;
            parser.note_span(first, expr.position);
            while let Some(precedence) =
                parser.next_precedence().filter(|&precedence| precedence > floor)
            {
                let position = parser.peek().position;
                let left =
                    Left { expr, start: size_before, size: parser.size() - size_before, position };
                expr = Expr { kind: parser.continuation(left, precedence)?, position };
                parser.note_span(first, position);
            }
            Ok(expr)
        })
    }

    fn next_precedence(&self) -> Option<Precedence> {
        Some(match (self.symbol(), self.symbol_at(1)) {
            ("," | ")" | "", _) => return None,
            ("or", _) => Precedence::Or,
            ("and", _) => Precedence::And,
            ("is" | "isnull" | "notnull", _) => Precedence::Is,
            ("=" | "<>" | "<" | "<=" | ">" | ">=", _) => Precedence::Comparison,
            ("between" | "in" | "like" | "ilike", _)
            | ("not", "between" | "in" | "like" | "ilike" | "similar")
            | ("similar", "to") => Precedence::Membership,
            ("+" | "-", _) => Precedence::Sum,
            ("*" | "/" | "%", _) => Precedence::Product,
            ("^", _) => Precedence::Power,
            ("at", "time") => Precedence::TimeZone,
            ("collate", _) if self.declared_collation == Some(self.next) => return None,
            ("collate", _) => Precedence::Collation,
            ("::", _) => Precedence::Cast,
            ("operator", "(") => Precedence::OtherOperator,
            _ if self.peek().kind == Kind::Operator => Precedence::OtherOperator,
            _ => return None,
        })
    }

    fn prefixed(&mut self) -> Result<Expr> {
        let position = self.peek().position;
        let precedence = match self.next_precedence() {
            _ if self.at("not") => Precedence::Not,
            Some(Precedence::Sum) => Precedence::Sign,
            Some(Precedence::OtherOperator) if self.peek().kind == Kind::Operator => {
                Precedence::OtherOperator
            }
            _ => {
                let (first, kind) = (self.next, self.operand()?);
                self.note_span(first, position);
                return self.indirection(Expr { kind, position });
            }
        };
        let symbol = self.advance().text;
        let right = self.expression_above(precedence)?;
        let kind = match (symbol.as_str(), &right.kind) {
            ("not", _) => ExprKind::Not(Box::new(right)),
            ("-", ExprKind::Literal(number, Type::Int4 | Type::Int8 | Type::Numeric)) => {
                negative_literal(number)?
            }
            _ => ExprKind::Operator { symbol: symbol.into(), left: None, right: Box::new(right) },
        };
        Ok(Expr { kind, position })
    }

    /// Any subscripts and fields that follow an operand.
    fn indirection(&mut self, mut expr: Expr) -> Result<Expr> {
        while self.at_any("[ .") {
            self.deepen()?;
            let (position, is_indexed) =
                (expr.position, matches!(expr.kind, ExprKind::Subscript(..)));
            let kind = match self.advance().text.as_str() {
                "." if self.at("*") => {
                    return Err(self.unsupported("selecting all fields of a value"));
                }
                "." => ExprKind::Field(Box::new(expr), self.label()?),
                _ if is_indexed => return Err(self.unsupported("a second subscript")),
                _ => ExprKind::Subscript(Box::new(expr), self.subscripts()?),
            };
            expr = Expr { kind, position };
        }
        Ok(expr)
    }

    /// What follows `[`. A slice without a bound gets the most distant one.
    pub(super) fn subscripts(&mut self) -> Result<Vec<Expr>> {
        let bound = |parser: &mut Self, end, extreme: i32| match parser.at(end) {
            true => {
                let kind = ExprKind::Literal(Value::Int(extreme.into()), Type::Int4);
                Ok(Expr { kind, position: parser.peek().position })
            }
            false => parser.expression(),
        };
        let mut subscripts = vec![bound(self, ":", i32::MIN)?];
        subscripts.extend(self.after(":", |parser| bound(parser, "]", i32::MAX))?);
        self.expect("]").map(|()| subscripts)
    }

    /// What follows the word `COLLATE`. All text is ordered by its bytes, as these collations have it.
    /// Returns whether it is one in which only the letters of ASCII have a case, unlike in ours.
    pub(super) fn collation(&mut self) -> Result<bool> {
        self.eat("pg_catalog .");
        match self.label()?.as_str() {
            "default" | "C.utf8" => Ok(false),
            "C" | "POSIX" | "ucs_basic" => Ok(true),
            name => {
                Err(self.unsupported(format_args!("the collation {name}")).with_detail(OUR_LOCALE))
            }
        }
    }

    /// That of a new column. "C" is what a dump says of one that was made from a `name`.
    pub(super) fn column_collation(&mut self) -> Result<Collation> {
        match self.collation()? {
            true if self.tokens[self.next - 1].text == "C" => Ok(Collation::Ascii),
            true => Err(self.unsupported("this collation for a column")),
            false => Ok(Collation::Default),
        }
    }

    /// That of a domain, or of a column's new type. Nothing keeps it, so the type must have it anyway.
    pub(super) fn own_collation(&mut self, of: &TypeName) -> Result<()> {
        let is_text = matches!(of, TypeName::BuiltIn(it) if it.base.element().unwrap_or(it.base) != Type::Name);
        match self.collation()? {
            false if is_text => Ok(()),
            _ => Err(self.unsupported("this collation for a domain or a new type")),
        }
    }

    /// What follows `DEFAULT` in a column or a domain. A `COLLATE` outside any brackets is theirs, and ends it.
    pub(super) fn default_value(&mut self) -> Result<Sourced<Expr>> {
        self.declared_collation = self.find_outside_brackets(&["collate"]);
        self.sourced(|parser| parser.expression_above(Precedence::Not))
    }

    /// See [`crate::fits_after_default`].
    pub fn fits_after_default(&mut self) -> Result<bool> {
        const OPERATORS: &[&str] = &[
            "and", "at", "between", "collate", "ilike", "in", "is", "isnull", "like", "not",
            "notnull", "or", "similar",
        ];
        let fits = self.find_outside_brackets(OPERATORS).is_none();
        self.expression().map(|_| fits)
    }

    /// The first token of the default that begins here which is one of these words.
    fn find_outside_brackets(&self, words: &[&str]) -> Option<usize> {
        let mut depth = 0u32;
        for ahead in 0..self.tokens.len() - self.next {
            match (self.symbol_at(ahead), depth) {
                (word, 0) if words.contains(&word) => return Some(self.next + ahead),
                ("," | ";" | "default" | ")" | "]" | "end", 0) => break,
                ("(" | "[" | "case", _) => depth += 1,
                (")" | "]" | "end", _) => depth -= 1,
                _ => {}
            }
        }
        None
    }

    /// For a subquery or an operation on letters, which began at this size.
    pub(super) fn refuse_ascii_collation(&self, start: usize) -> Result<()> {
        match self.ascii_collation.is_some_and(|size| size > start) {
            true => Err(self.unsupported("this collation in a subquery, or where letters matter,")),
            false => Ok(()),
        }
    }

    fn continuation(&mut self, left: Left, precedence: Precedence) -> Result<ExprKind> {
        self.deepen()?;
        match precedence {
            Precedence::Or => self.chain("or", left.expr, precedence).map(ExprKind::Or),
            Precedence::And => self.chain("and", left.expr, precedence).map(ExprKind::And),
            Precedence::Is => self.test(left),
            Precedence::Membership => self.membership(left),
            Precedence::Cast => self
                .expect("::")
                .and_then(|()| Ok(ExprKind::Cast(Box::new(left.expr), self.type_name()?))),
            Precedence::TimeZone => {
                self.expect("at time zone")?;
                Ok(call("timezone", vec![self.expression_above(precedence)?, left.expr]))
            }
            Precedence::Collation => {
                self.expect("collate")?;
                let is_ascii = self.collation()?;
                if is_ascii {
                    self.ascii_collation = Some(self.size());
                }
                let collation = if is_ascii { Collation::Ascii } else { Collation::Chosen };
                Ok(ExprKind::Collate(Box::new(left.expr), collation))
            }
            _ if self.eat("operator (") => {
                self.eat("pg_catalog .");
                let symbol = self.expect_token(Kind::Operator)?;
                self.expect(")")?;
                self.right_operand(left, &symbol, precedence)
            }
            _ if self.peek().kind != Kind::Operator => Err(self.unexpected()),
            _ => {
                let symbol = self.advance().text;
                self.right_operand(left, &symbol, precedence)
            }
        }
    }

    /// A run of `AND` or of `OR` makes one node, however long it is.
    fn chain(&mut self, word: &str, first: Expr, precedence: Precedence) -> Result<Vec<Expr>> {
        let mut operands = vec![first];
        while self.eat(word) {
            operands.push(self.expression_above(precedence)?);
        }
        Ok(operands)
    }

    fn right_operand(
        &mut self,
        left: Left,
        symbol: &str,
        precedence: Precedence,
    ) -> Result<ExprKind> {
        if let Some(all) = self.eat_one_of(&[("any", false), ("some", false), ("all", true)]) {
            return self.quantified(left, symbol, all);
        }
        let size_before = self.size();
        let mut right = self.expression_above(precedence)?;
        if precedence == Precedence::Membership && self.eat("escape") {
            let position = right.position;
            right = Expr {
                kind: call("like_escape", vec![right, self.expression_above(precedence)?]),
                position,
            };
        }
        self.forbid_chaining(precedence)?;
        if matches!(symbol.trim_start_matches('!'), "~" | "~*" | "~~*") {
            self.refuse_ascii_collation(left.start)?;
        }
        self.apply(symbol, left.expr, right, left.size + self.size() - size_before, left.position)
            .map(|expr| expr.kind)
    }

    /// `a < b < c` is an error, not `(a < b) < c`.
    fn forbid_chaining(&self, precedence: Precedence) -> Result<()> {
        let associates =
            !matches!(precedence, Precedence::Is | Precedence::Comparison | Precedence::Membership);
        if associates || self.next_precedence() != Some(precedence) {
            Ok(())
        } else {
            Err(self.unexpected())
        }
    }

    /// Applies an operator to two operands of `size` together, expanding a comparison of rows.
    fn apply(
        &mut self,
        symbol: &str,
        left: Expr,
        right: Expr,
        size: usize,
        position: u32,
    ) -> Result<Expr> {
        let is_comparison = ["=", "<>", "<", "<=", ">", ">="].contains(&symbol);
        if matches!((&left.kind, &right.kind), (ExprKind::Row(_), ExprKind::Subquery(_))) {
            return Err(self.unsupported("comparing a row with a subquery"));
        }
        let (ExprKind::Row(lefts), ExprKind::Row(rights), true) =
            (&left.kind, &right.kind, is_comparison)
        else {
            return Ok(operator(symbol, left, right, position));
        };
        if lefts.len() != rights.len() {
            return Err(syntax_error("unequal number of entries in row expressions").at(position));
        }
        self.allow_copies(size, if symbol == "=" || symbol == "<>" { 1 } else { lefts.len() })?;
        self.deepen()?;
        let compare = |symbol, index: usize| {
            operator(symbol, lefts[index].clone(), rights[index].clone(), position)
        };
        let columns = 0..lefts.len();
        let kind = match symbol {
            "=" => ExprKind::And(columns.map(|index| compare(symbol, index)).collect()),
            "<>" => ExprKind::Or(columns.map(|index| compare(symbol, index)).collect()),
            // An order needs copies of each field, which the binder makes.
            _ => return Ok(operator(symbol, left, right, position)),
        };
        Ok(Expr { kind, position })
    }

    fn quantified(&mut self, left: Left, symbol: &str, all: bool) -> Result<ExprKind> {
        if self.at_parenthesized_query() {
            let query = self.parenthesized(Self::query)?;
            return Ok(ExprKind::Quantified {
                left: Box::new(left.expr),
                symbol: symbol.into(),
                all,
                query: Box::new(query),
            });
        }
        let (left, array) = (Box::new(left.expr), Box::new(self.parenthesized(Self::expression)?));
        Ok(ExprKind::QuantifiedArray { left, symbol: symbol.into(), all, array })
    }

    fn test(&mut self, left: Left) -> Result<ExprKind> {
        let operand = Box::new(left.expr);
        if self.eat("isnull") || self.eat("is null") {
            return Ok(ExprKind::IsNull(operand));
        } else if self.eat("notnull") || self.eat("is not null") {
            return Ok(ExprKind::IsNotNull(operand));
        }
        self.expect("is")?;
        let negated = self.eat("not");
        let kind = if self.eat("distinct from") {
            let right = self.expression_above(Precedence::Is)?;
            self.forbid_chaining(Precedence::Is)?;
            ExprKind::IsDistinctFrom(operand, Box::new(right))
        } else {
            ExprKind::IsTruth(
                operand,
                self.expect_one_of(&[
                    ("true", Some(true)),
                    ("false", Some(false)),
                    ("unknown", None),
                ])?,
            )
        };
        Ok(negated_if(negated, kind, left.position))
    }

    fn similar(&mut self, left: Left, negated: bool) -> Result<ExprKind> {
        let operand = |parser: &mut Self| parser.expression_above(Precedence::Membership);
        let (pattern, escape) = (operand(self)?, self.after("escape", operand)?);
        let position = pattern.position;
        let kind = call("similar_to_escape", [pattern].into_iter().chain(escape).collect());
        Ok(ExprKind::Operator {
            symbol: if negated { "!~" } else { "~" }.into(),
            left: Some(Box::new(left.expr)),
            right: Box::new(Expr { kind, position }),
        })
    }

    fn membership(&mut self, left: Left) -> Result<ExprKind> {
        let negated = self.eat("not");
        let position = left.position;
        if self.eat("between") {
            return self.between(left, negated);
        }
        if self.eat("in") {
            return Ok(negated_if(negated, self.in_set(left)?, position));
        }
        if self.eat("similar to") {
            self.note(Referent::Feature, self.next - 2, "SIMILAR");
            return self.similar(left, negated);
        }
        let symbol = self.expect_one_of(&[("like", "!~~"), ("ilike", "!~~*")])?;
        self.right_operand(left, &symbol[usize::from(!negated)..], Precedence::Membership)
    }

    fn between(&mut self, left: Left, negated: bool) -> Result<ExprKind> {
        let symmetric = !self.eat("asymmetric") && self.eat("symmetric");
        let size_before = self.size();
        let low = self.expression_above(Precedence::Not)?;
        self.expect("and")?;
        let high = self.expression_above(Precedence::Membership)?;
        self.forbid_chaining(Precedence::Membership)?;
        let (size, position) = (left.size + self.size() - size_before, left.position);
        self.allow_copies(size, if symmetric { 3 } else { 1 })?;
        if self.wants_only_names() {
            return Ok(ExprKind::And(vec![left.expr, low, high]));
        }
        if let (Some(spans), None) = (&self.spans, &self.between) {
            let spans = [&left.expr, &low, &high].map(|it| spans[&it.position].clone());
            let spans = spans.map(|[_, whole]| whole);
            let [value, low, high] = spans.clone().map(|it| &self.source[it]);
            let within = |low, high| format!("({value}) >= ({low}) AND ({value}) <= ({high})");
            let other =
                if symmetric { format!(" OR {}", within(high, low)) } else { String::new() };
            let text = format!("({}{other})", within(low, high));
            let text = if negated { format!("(NOT {text})") } else { text };
            self.between = Some((spans[0].start..spans[2].end, text));
        }
        self.deepen()?;
        let mut within = |low: &Expr, high: &Expr| -> Result<Expr> {
            let bounds = [(">=", low), ("<=", high)].map(|(symbol, bound)| {
                self.apply(symbol, left.expr.clone(), bound.clone(), size, position)
            });
            Ok(Expr { kind: ExprKind::And(bounds.into_iter().collect::<Result<_>>()?), position })
        };
        let kind = if symmetric {
            ExprKind::Or(vec![within(&low, &high)?, within(&high, &low)?])
        } else {
            within(&low, &high)?.kind
        };
        Ok(negated_if(negated, kind, position))
    }

    fn in_set(&mut self, left: Left) -> Result<ExprKind> {
        if self.at_parenthesized_query() {
            return self.quantified(left, "=", false);
        }
        let items = self.parenthesized(Self::expressions)?;
        if !matches!(left.expr.kind, ExprKind::Row(_)) || self.wants_only_names() {
            return Ok(ExprKind::InList(Box::new(left.expr), items));
        }
        self.allow_copies(left.size, items.len())?;
        let equalities = items.into_iter().map(|item| {
            if matches!(item.kind, ExprKind::Cast(..)) && item.is_spelt_row() {
                let kind = ExprKind::InList(Box::new(left.expr.clone()), vec![item]);
                return Ok(Expr { kind, position: left.position });
            }
            self.nested(|parser| parser.apply("=", left.expr.clone(), item, 0, left.position))
        });
        equalities.collect::<Result<_>>().map(ExprKind::Or)
    }
}

/// The sign is part of a number, so `-2147483648` is an `integer` although its digits are not.
fn negative_literal(number: &Value) -> Result<ExprKind> {
    let digits = number.to_text(&Default::default());
    let negated = digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), String::from);
    let is_decimal = matches!(number, Value::Numeric(decimal) if decimal.to_i64().is_some());
    let (value, base) = super::number_literal(&if is_decimal { negated + "e0" } else { negated })?;
    Ok(ExprKind::Literal(value, base))
}
