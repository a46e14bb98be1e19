//! What operators apply to: literals, columns, calls, and SQL's many special forms.

use conclave_value::{DeclaredType, Modifier, Numeric, Result, SqlError, SqlState, Type, Value};

use super::Parser;
use super::expression::{Precedence, call};
use crate::Referent;
use crate::ast::{
    Expr, ExprKind, Frame, FrameBound, FrameUnit, FunctionCall, TypeName, Window, qualified,
};
use crate::keywords::{Reservation, reservation};
use crate::lexer::Kind;

const PARAMETERS_MAX: usize = u16::MAX as usize;

/// A number has the narrowest of `integer`, `bigint` and `numeric` that holds it.
pub(crate) fn number_literal(text: &str) -> Result<(Value, Type)> {
    Ok(match text.parse::<i64>() {
        Ok(integer) if i32::try_from(integer).is_ok() => (Value::Int(integer), Type::Int4),
        Ok(integer) => (Value::Int(integer), Type::Int8),
        Err(_) => (Value::Numeric(Numeric::parse(text)?), Type::Numeric),
    })
}

/// As how many more tokens a number counts, for the zeros that its exponent stands for.
pub(crate) fn expansion(number: &str) -> usize {
    let exponent = number.rsplit_once(['e', 'E']).and_then(|(_, digits)| digits.parse().ok());
    exponent.unwrap_or(0usize) / 32
}

fn string_literal(text: &str, position: u32) -> Expr {
    Expr { kind: ExprKind::Literal(Value::text(text), Type::Unknown), position }
}

/// `make_interval(days => 3)` is the one everyday call of a built-in that names its arguments.
fn complete_interval_arguments(call: &mut FunctionCall, position: u32) {
    for name in ["years", "months", "weeks", "days", "hours", "mins", "secs"]
        .into_iter()
        .skip(call.arguments.len())
    {
        let given = call.named_arguments.extract_if(.., |(given, _)| given == name).next();
        call.arguments.push(given.map_or(
            Expr { kind: ExprKind::Literal(Value::Int(0), Type::Int4), position },
            |(_, value)| value,
        ));
    }
}

/// Those whose literals mean what the search path says.
const NAMING_TYPES: [Type; 4] = [Type::RegClass, Type::RegType, Type::RegProc, Type::RegProcedure];

impl Parser<'_> {
    pub(super) fn operand(&mut self) -> Result<ExprKind> {
        match self.peek().kind {
            Kind::Number => {
                let text = self.advance().text;
                let (value, base) = number_literal(&text)?;
                self.allow_copies(expansion(&text), 1).map(|()| ExprKind::Literal(value, base))
            }
            Kind::String => Ok(self.string()),
            Kind::Bits => {
                let (first, text) = (self.next, self.advance().text);
                self.note(Referent::Feature, first, "bit");
                let value = Value::from_text(Type::Bit, &text, &Default::default())?;
                Ok(ExprKind::Literal(value, Type::Bit))
            }
            Kind::Parameter => self.parameter(),
            Kind::Punctuation if self.at("(") => self.parenthesized_operand(),
            Kind::Word | Kind::QuotedName => match self.keyword_operand()? {
                Some(special) => Ok(special),
                None => self.named_operand(),
            },
            _ => Err(self.unexpected()),
        }
    }

    fn string(&mut self) -> ExprKind {
        let (first, text) = (self.next, self.advance().text);
        let referent = if self.at("::") { Referent::TypedLiteral } else { Referent::Literal };
        let literal = ExprKind::Literal(Value::Text(text.clone()), Type::Unknown);
        let is_in_cast = first >= 2 && self.tokens[first - 2].text == *"cast" && self.at("as");
        match self.reference_type().filter(|_| is_in_cast || self.at("::")) {
            // It is noted with its cast, which is then parsed as usual.
            Some((Type::RegClass, length)) => {
                let skipped = if is_in_cast { 0 } else { length };
                self.next += skipped;
                self.note(Referent::Sequence, first, &text);
                self.next -= skipped;
            }
            Some((kind, _)) => self.note(Referent::Object(kind), first, &text),
            None => self.note(referent, first, &text),
        }
        literal
    }

    /// The type after the next token, if its values name objects, and how many tokens there are to its end.
    fn reference_type(&self) -> Option<(Type, usize)> {
        let name =
            if (self.symbol_at(1), self.symbol_at(2)) == ("pg_catalog", ".") { 3 } else { 1 };
        let kind =
            NAMING_TYPES.into_iter().find(|it| it.internal_name() == self.symbol_at(name))?;
        (self.symbol_at(name + 1) != "[").then_some((kind, name + 1))
    }

    fn parameter(&mut self) -> Result<ExprKind> {
        let token = self.advance();
        match token.text.parse::<usize>() {
            Ok(number @ 1..=PARAMETERS_MAX) => Ok(ExprKind::Parameter(number - 1)),
            _ => Err(SqlError::new(
                SqlState::UNDEFINED_PARAMETER,
                format!("there is no parameter ${}", token.text),
            )
            .at(token.position)),
        }
    }

    fn parenthesized_operand(&mut self) -> Result<ExprKind> {
        Ok(if self.at_parenthesized_query() {
            ExprKind::Subquery(Box::new(self.parenthesized(Self::query)?))
        } else {
            match <[Expr; 1]>::try_from(self.parenthesized(Self::expressions)?) {
                Ok([only]) => only.kind,
                Err(items) => self.refuse_spread_row(&items).map(|()| ExprKind::Row(items))?,
            }
        })
    }

    /// What follows the word `ARRAY`.
    fn array(&mut self) -> Result<ExprKind> {
        if self.at("(") {
            return Ok(ExprKind::ArrayOf(Box::new(self.parenthesized(Self::query)?)));
        }
        self.expect("[")?;
        if self.at("[") {
            return Err(self.unsupported("an array of several dimensions"));
        }
        let items = if self.at("]") { Vec::new() } else { self.expressions()? };
        self.expect("]").map(|()| ExprKind::Array(items))
    }

    fn keyword_operand(&mut self) -> Result<Option<ExprKind>> {
        let constants =
            [("null", Value::Null), ("true", Value::Bool(true)), ("false", Value::Bool(false))];
        if let Some(value) = self.eat_one_of(&constants) {
            let base = if value.is_null() { Type::Unknown } else { Type::Bool };
            return Ok(Some(ExprKind::Literal(value, base)));
        }
        let form: fn(&mut Self) -> Result<ExprKind> = match (self.symbol(), self.symbol_at(1)) {
            ("default", _) => |_| Ok(ExprKind::Default),
            ("case", _) => Self::case,
            ("array", _) => Self::array,
            ("current_timestamp", "(") => {
                |parser| parser.rounded_now("current_timestamp", Type::TimestampTz)
            }
            ("localtimestamp", "(") => {
                |parser| parser.rounded_now("localtimestamp", Type::Timestamp)
            }
            ("localtime", "(") => |parser| parser.rounded_now("localtime", Type::Time),
            ("current_schema", "(") => return Ok(None),
            (
                "current_date" | "current_timestamp" | "localtimestamp" | "localtime"
                | "current_user" | "current_role" | "session_user" | "user" | "current_catalog"
                | "current_schema",
                _,
            ) => {
                return Ok(Some(call(&self.advance().text, Vec::new())));
            }
            ("cast", _) => |parser| parser.parenthesized(Self::cast),
            ("exists", "(") => {
                |parser| Ok(ExprKind::Exists(Box::new(parser.parenthesized(Self::query)?)))
            }
            ("row", "(") => |parser| parser.row_items(),
            ("coalesce", "(") => {
                |parser| parser.parenthesized(Self::expressions).map(ExprKind::Coalesce)
            }
            ("greatest", "(") => {
                |parser| parser.parenthesized(Self::expressions).map(ExprKind::Greatest)
            }
            ("least", "(") => |parser| parser.parenthesized(Self::expressions).map(ExprKind::Least),
            ("grouping", "(") => {
                |parser| parser.parenthesized(Self::expressions).map(ExprKind::Grouping)
            }
            ("nullif", "(") => |parser| parser.parenthesized(Self::null_if),
            ("extract", "(") => |parser| parser.parenthesized(Self::extract),
            ("position", "(") => |parser| parser.parenthesized(Self::position),
            ("substring", "(") => |parser| parser.parenthesized(Self::substring),
            ("overlay", "(") => |parser| parser.parenthesized(Self::overlay),
            ("trim", "(") => |parser| parser.parenthesized(Self::trim),
            ("normalize" | "treat" | "xmlelement" | "xmlexists" | "xmlforest", "(")
            | ("xmlconcat" | "xmlparse" | "xmlpi" | "xmlroot" | "xmlserialize", "(")
            | ("collation", "for") => {
                return Err(self.unsupported(self.symbol().to_uppercase()));
            }
            _ => return self.typed_literal(),
        };
        self.advance();
        form(self).map(Some)
    }

    /// What follows the word `ROW`.
    fn row_items(&mut self) -> Result<ExprKind> {
        let start = self.next;
        let mut items = self.optional_items(Self::expression)?;
        // Triggers ask whether `ROW(NEW.*) IS DISTINCT FROM ROW(OLD.*)`, and the rows themselves do as well.
        let is_compared =
            self.at("is") || start.checked_sub(2).is_some_and(|at| self.tokens[at].text == "from");
        match &items[..] {
            [] => Err(self.unsupported("an empty row")),
            [Expr { kind: ExprKind::WholeRow(_), .. }] if is_compared => Ok(items.remove(0).kind),
            _ => self.refuse_spread_row(&items).map(|()| ExprKind::Row(items)),
        }
    }

    /// In a row or in `VALUES`, `name.*` would stand for the row's fields, and not for the row.
    pub(super) fn refuse_spread_row(&self, items: &[Expr]) -> Result<()> {
        if items.iter().any(|it| matches!(it.kind, ExprKind::WholeRow(_))) {
            Err(self.unsupported("a row's .* in a list of values"))
        } else {
            Ok(())
        }
    }

    fn rounded_now(&mut self, name: &str, base: Type) -> Result<ExprKind> {
        let position = self.peek().position;
        let digits = self.parenthesized(Self::signed_integer)?.clamp(0, 6) as u8;
        let now = Expr { kind: call(name, Vec::new()), position };
        Ok(ExprKind::Cast(
            Box::new(now),
            TypeName::BuiltIn(DeclaredType { base, modifier: Some(Modifier::Fraction(digits)) }),
        ))
    }

    fn case(&mut self) -> Result<ExprKind> {
        let operand = if self.at("when") { None } else { Some(Box::new(self.expression()?)) };
        let mut branches = Vec::new();
        while branches.is_empty() || self.at("when") {
            self.expect("when")?;
            let condition = self.expression()?;
            self.expect("then")?;
            branches.push((condition, self.expression()?));
        }
        let otherwise = self.after("else", Self::expression)?.map(Box::new);
        self.expect("end")?;
        Ok(ExprKind::Case { operand, branches, otherwise })
    }

    fn cast(&mut self) -> Result<ExprKind> {
        let operand = self.expression()?;
        self.expect("as")?;
        Ok(ExprKind::Cast(Box::new(operand), self.type_name()?))
    }

    fn null_if(&mut self) -> Result<ExprKind> {
        let first = self.expression()?;
        self.expect(",")?;
        Ok(ExprKind::NullIf(Box::new(first), Box::new(self.expression()?)))
    }

    fn extract(&mut self) -> Result<ExprKind> {
        let position = self.peek().position;
        let unit = self.expect_token(Kind::String).or_else(|_| self.name())?;
        self.expect("from")?;
        Ok(call("extract", vec![string_literal(&unit, position), self.expression()?]))
    }

    fn position(&mut self) -> Result<ExprKind> {
        let sought = self.expression_above(Precedence::Membership)?;
        self.expect("in")?;
        Ok(call("position", vec![self.expression()?, sought]))
    }

    fn substring(&mut self) -> Result<ExprKind> {
        let mut arguments = self.expressions()?;
        if arguments.len() == 1 && self.symbol_at(1) != "to" && self.eat("similar") {
            self.note(Referent::Feature, self.next - 1, "SIMILAR");
            arguments.push(self.expression()?);
            arguments.push(self.expect("escape").and_then(|()| self.expression())?);
        } else if arguments.len() == 1 {
            let first = Expr {
                kind: ExprKind::Literal(Value::Int(1), Type::Int4),
                position: self.peek().position,
            };
            let early_count = self.after("for", Self::expression)?;
            let from = self.after("from", Self::expression)?;
            let count = if early_count.is_some() {
                early_count
            } else {
                self.after("for", Self::expression)?
            };
            arguments.extend(from.or(count.is_some().then_some(first)));
            arguments.extend(count);
        }
        Ok(call("substring", arguments))
    }

    fn overlay(&mut self) -> Result<ExprKind> {
        let mut arguments = self.expressions()?;
        if arguments.len() == 1 && self.eat("placing") {
            arguments.push(self.expression()?);
            self.expect("from")?;
            arguments.push(self.expression()?);
            arguments.extend(self.after("for", Self::expression)?);
        }
        Ok(call("overlay", arguments))
    }

    fn trim(&mut self) -> Result<ExprKind> {
        let name = self
            .eat_one_of(&[("leading", "ltrim"), ("trailing", "rtrim"), ("both", "btrim")])
            .unwrap_or("btrim");
        let before = if self.at("from") { Vec::new() } else { self.expressions()? };
        let mut arguments = self.list_after("from", Self::expression)?;
        arguments.extend(before);
        Ok(call(name, arguments))
    }

    /// `date '2027-01-04'` and the like.
    fn typed_literal(&mut self) -> Result<Option<ExprKind>> {
        if !self.at_typed_literal() {
            return Ok(None);
        }
        let first = self.next;
        let is_unlimited = self.at_any("bit char character") && self.ahead(1).kind == Kind::String;
        let mut declared = self.type_name()?;
        if let (TypeName::BuiltIn(own), true) = (&mut declared, is_unlimited) {
            own.modifier = None;
        }
        let position = self.peek().position;
        let mut text = self.expect_token(Kind::String)?;
        if declared == TypeName::BuiltIn(Type::Interval.into())
            && self.at_any("year month day hour minute second")
        {
            // A field also truncates, which changes nothing only if the number is whole.
            if text.trim().parse::<i64>().is_err()
                || self.symbol_at(1) == "to"
                || self.symbol_at(1) == "("
            {
                return Err(self.unsupported("restricting the fields of an interval"));
            }
            text = format!("{text} {}", self.advance().text);
        } else if declared == TypeName::BuiltIn(Type::RegClass.into()) {
            self.note(Referent::Sequence, first, &text);
        } else if let TypeName::BuiltIn(own) = &declared
            && NAMING_TYPES.contains(&own.base)
        {
            self.note(Referent::Object(own.base), self.next - 1, &text);
        } else {
            self.note(Referent::TypedLiteral, self.next - 1, &text);
        }
        Ok(Some(ExprKind::Cast(Box::new(string_literal(&text, position)), declared)))
    }

    fn at_typed_literal(&self) -> bool {
        match (self.symbol(), self.symbol_at(1)) {
            ("double", "precision") | ("bit" | "character" | "char", "varying") => true,
            ("timestamp" | "time", "with" | "without") => self.symbol_at(2) == "time",
            (
                "timestamp" | "time" | "interval" | "numeric" | "decimal" | "dec" | "float"
                | "varchar" | "char" | "character" | "bit",
                "(",
            ) => true,
            _ => self.ahead(1).kind == Kind::String && self.at_name(),
        }
    }

    fn named_operand(&mut self) -> Result<ExprKind> {
        if self.at_function_call() {
            let position = self.peek().position;
            let mut call = Box::new(self.function_call()?);
            if call.name == "make_interval" {
                complete_interval_arguments(&mut call, position);
            }
            return Ok(ExprKind::Function(call));
        }
        let mut names = vec![self.name()?];
        while self.eat(".") {
            if self.eat("*") {
                return match &names[..] {
                    [table] => Ok(ExprKind::WholeRow(table.clone())),
                    [schema, table] => Ok(ExprKind::WholeRow(qualified(schema, table))),
                    _ => Err(self.unsupported("a column name of so many parts")),
                };
            }
            names.push(self.label()?);
        }
        self.note(Referent::Column, self.next - 1, names.last().map_or("", String::as_str));
        let (name, table) = (names.pop().unwrap_or_default(), names.pop());
        match (names.pop(), table) {
            (Some(_), _) if !names.is_empty() => {
                Err(self.unsupported("a column name of so many parts"))
            }
            (Some(outer), Some(table)) => Ok(ExprKind::ColumnIn(Box::new([outer, table, name]))),
            (_, table) => Ok(ExprKind::Column { table, name }),
        }
    }

    pub(super) fn at_function_call(&self) -> bool {
        match self.symbol_at(1) {
            "(" => {
                self.peek().kind == Kind::QuotedName
                    || (self.peek().kind == Kind::Word
                        && matches!(
                            reservation(self.symbol()),
                            Reservation::Free | Reservation::FunctionName
                        ))
            }
            "." => self.symbol_at(3) == "(",
            _ => false,
        }
    }

    /// A call in `FROM` or after `CALL`, which ends with its arguments.
    pub(super) fn bare_call(&mut self) -> Result<FunctionCall> {
        let (first, start, word) = (self.next, self.size(), self.label()?);
        let (name, is_built_in) = match self.after(".", Self::label)? {
            None => (word, false),
            Some(name) if matches!(&*word, "pg_catalog" | "information_schema") => (name, true),
            Some(name) => (super::in_schema(&word, name)?, false),
        };
        self.note(if is_built_in { Referent::BuiltIn } else { Referent::Function }, first, &name);
        let mut call = FunctionCall { name, is_built_in, ..FunctionCall::default() };
        call.star = self.eat("( * )");
        if !call.star && !self.eat("( )") {
            self.parenthesized(|parser| parser.arguments(&mut call))?;
        }
        // A user's function would hand the collation on to whatever it calls.
        if matches!(&*call.name, "lower" | "upper" | "initcap")
            || call.name.starts_with("regexp_")
            || (self.ascii_collation.is_some() && !conclave_value::is_built_in(&call.name))
        {
            self.refuse_ascii_collation(start)?;
        }
        Ok(call)
    }

    fn function_call(&mut self) -> Result<FunctionCall> {
        let mut call = self.bare_call()?;
        self.refuse(&["within group"])?;
        if self.eat("filter ( where") {
            call.filter = Some(self.expression()?);
            self.expect(")")?;
        }
        if self.eat("over") {
            call.over = Some(if self.at("(") {
                self.window()?
            } else {
                Window { base: Some(self.name()?), ..Window::default() }
            });
        }
        Ok(call)
    }

    fn arguments(&mut self, call: &mut FunctionCall) -> Result<()> {
        call.distinct = !self.eat("all") && self.eat("distinct");
        self.list(|parser| {
            if std::mem::replace(&mut call.variadic, parser.eat("variadic")) {
                return Err(parser.unexpected());
            }
            if matches!(parser.symbol_at(1), "=>" | ":=") {
                let name = parser.label()?;
                parser.advance();
                call.named_arguments.push((name, parser.expression()?));
            } else if call.named_arguments.is_empty() {
                // A dump writes `nextval('s'::regclass)`, and here a sequence is known by its name.
                let names_sequence = matches!(&*call.name, "nextval" | "currval" | "setval")
                    && parser.peek().kind == Kind::String
                    && call.arguments.is_empty()
                    && (parser.symbol_at(1) != "::" || parser.symbol_at(2) == "regclass")
                    && matches!(parser.symbol_at(1), "::" | "," | ")");
                call.arguments.push(if names_sequence {
                    parser.sequence_name()?
                } else {
                    parser.expression()?
                });
            } else {
                return Err(parser.invalid("positional argument cannot follow named argument"));
            }
            Ok(())
        })?;
        call.order_by = self.list_after("order by", Self::order_item)?;
        Ok(())
    }

    fn sequence_name(&mut self) -> Result<Expr> {
        let (first, name) = (self.next, self.advance());
        self.eat(":: regclass");
        self.note(Referent::Sequence, first, &name.text);
        Ok(string_literal(&name.text, name.position))
    }

    pub(super) fn window(&mut self) -> Result<Window> {
        self.parenthesized(|parser| {
            Ok(Window {
                base: if parser.at_name() && !parser.at_any("partition rows range groups") {
                    Some(parser.name()?)
                } else {
                    None
                },
                partition_by: parser.list_after("partition by", Self::expression)?,
                order_by: parser.list_after("order by", Self::order_item)?,
                frame: parser.frame()?,
            })
        })
    }

    fn frame(&mut self) -> Result<Option<Frame>> {
        let Some(unit) = self.eat_one_of(&[("rows", FrameUnit::Rows), ("range", FrameUnit::Range)])
        else {
            return Ok(None);
        };
        let has_end = self.eat("between");
        let start = self.frame_bound()?;
        let end = if has_end {
            self.expect("and").and_then(|()| self.frame_bound())?
        } else {
            FrameBound::CurrentRow
        };
        let is_backwards = matches!(
            (&start, &end),
            (FrameBound::UnboundedFollowing, _)
                | (_, FrameBound::UnboundedPreceding)
                | (FrameBound::CurrentRow, FrameBound::Preceding(_))
                | (FrameBound::Following(_), FrameBound::Preceding(_) | FrameBound::CurrentRow)
        );
        if is_backwards {
            return Err(SqlError::new(
                SqlState::WINDOWING_ERROR,
                "a frame cannot end before it starts",
            ));
        }
        Ok(Some(Frame { unit, start, end }))
    }

    fn frame_bound(&mut self) -> Result<FrameBound> {
        let fixed = [
            ("unbounded preceding", FrameBound::UnboundedPreceding),
            ("unbounded following", FrameBound::UnboundedFollowing),
            ("current row", FrameBound::CurrentRow),
        ];
        if let Some(bound) = self.eat_one_of(&fixed) {
            return Ok(bound);
        }
        let distance = Box::new(self.expression()?);
        let precedes = self.expect_one_of(&[("preceding", true), ("following", false)])?;
        Ok(if precedes { FrameBound::Preceding(distance) } else { FrameBound::Following(distance) })
    }
}
