//! Names of types.

use conclave_value::{DeclaredType, Modifier, Result, SqlError, SqlState, Type};

use super::Parser;
use crate::Referent;
use crate::ast::TypeName;
use crate::keywords::is_among;
use crate::lexer::Kind;

const LENGTH_MAX: i64 = 10 << 20;
const PRECISION_MAX: i64 = 1000;

/// Where one begins another, the longer comes first.
const STANDARD_NAMES: &[(&str, Type)] = &[
    ("bigint", Type::Int8),
    ("integer", Type::Int4),
    ("int", Type::Int4),
    ("smallint", Type::Int2),
    ("boolean", Type::Bool),
    ("decimal", Type::Numeric),
    ("dec", Type::Numeric),
    ("double precision", Type::Float8),
    ("float", Type::Float8),
    ("real", Type::Float4),
    ("character varying", Type::Varchar),
    ("char varying", Type::Varchar),
    ("character", Type::Char),
    ("char", Type::Char),
    ("bit varying", Type::VarBit),
];

const MISSING_TYPES: &str = "aclitem any anyarray anycompatible anycompatiblearray anycompatiblemultirange \
    anycompatiblenonarray anycompatiblerange anyelement anyenum anymultirange anynonarray anyrange box cid cidr \
    circle cstring datemultirange daterange event_trigger fdw_handler gtsvector index_am_handler int4multirange \
    int4range int8multirange int8range internal jsonpath language_handler line lseg macaddr macaddr8 money national \
    nchar nummultirange numrange path point polygon refcursor regcollation regconfig regdictionary regoper \
    regoperator table_am_handler tid timetz tsm_handler tsmultirange tsquery tsrange tstzmultirange tstzrange \
    tsvector txid_snapshot unknown xid xml";

impl Parser<'_> {
    pub fn type_name(&mut self) -> Result<TypeName> {
        let start = self.next;
        match self.declared_type() {
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT => {
                self.next = start;
                let name = self.referring(Referent::Type, Self::object_name)?;
                if self.at_any("( %") {
                    return Err(self.unsupported(format_args!("this use of the type {name}")));
                }
                Ok(TypeName::Named { name, is_array: self.brackets()? })
            }
            declared => declared.map(TypeName::BuiltIn),
        }
    }

    /// A built-in type.
    pub(super) fn declared_type(&mut self) -> Result<DeclaredType> {
        let declared = self.element_type()?;
        if !self.brackets()? {
            return Ok(declared);
        }
        let base =
            declared.base.array().ok_or_else(|| self.unsupported("an array of this type"))?;
        Ok(DeclaredType { base, ..declared })
    }

    /// Whether what follows a type makes it an array. As in PostgreSQL, sizes mean nothing.
    fn brackets(&mut self) -> Result<bool> {
        let mut is_array = self.eat("array");
        while self.eat("[") {
            _ = self.expect_token(Kind::Number);
            self.expect("]")?;
            is_array = true;
        }
        Ok(is_array)
    }

    /// A type, up to any brackets.
    fn element_type(&mut self) -> Result<DeclaredType> {
        let position = self.peek().position;
        let has_default_length =
            self.at_any("bit char character") && self.symbol_at(1) != "varying";
        let first = self.next;
        let mut base = self
            .eat_one_of(STANDARD_NAMES)
            .map_or_else(|| self.type_by_name(), Ok)
            .map_err(|error| error.at(position))?;
        let modifier = match self.after("(", |parser| parser.list(Self::signed_integer))? {
            Some(numbers) => self
                .expect(")")
                .and_then(|()| modifier(base, &numbers))
                .map_err(|error| error.at(position))?,
            None => (has_default_length).then_some(Modifier::Length(1)),
        };
        if base == Type::Timestamp && !self.eat("without time zone") && self.eat("with time zone") {
            base = Type::TimestampTz;
        }
        if base == Type::Time && !self.eat("without time zone") && self.at("with time zone") {
            return Err(self.unsupported("the type time with time zone"));
        }
        if base == Type::Interval && self.at_any("year month day hour minute second") {
            return Err(self.unsupported("restricting the fields of an interval"));
        }
        if base.has_bits() {
            self.note(Referent::Feature, first, "bit");
        }
        Ok(DeclaredType { base, modifier })
    }

    fn type_by_name(&mut self) -> Result<Type> {
        if self.peek().text == "pg_catalog" && self.symbol_at(1) == "." {
            self.next += 2;
        }
        let name = self.name()?;
        let element = name.strip_prefix('_').and_then(Type::from_internal_name);
        if let Some(array) = element.and_then(Type::array) {
            return Ok(array);
        }
        match Type::from_internal_name(&name) {
            Some(Type::Lsn) => Ok(Type::Lsn),
            _ if is_among(&name, MISSING_TYPES) || (name.starts_with("pg_") && !self.at(".")) => {
                Err(SqlError::unsupported(format_args!("the type {name}")))
            }
            Some(base) => Ok(base),
            None => Err(SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type \"{name}\" does not exist"),
            )),
        }
    }
}

fn modifier(base: Type, numbers: &[i64]) -> Result<Option<Modifier>> {
    let numeric = |precision: i64, scale: i64| Modifier::Numeric {
        precision: precision as u16,
        scale: scale as i16,
    };
    Ok(Some(match (base, numbers) {
        (Type::Varchar | Type::Char | Type::Bit | Type::VarBit, &[length @ 1..=LENGTH_MAX]) => {
            Modifier::Length(length as u32)
        }
        (Type::Numeric, &[precision @ 1..=PRECISION_MAX]) => numeric(precision, 0),
        (Type::Numeric, &[precision @ 1..=PRECISION_MAX, scale])
            if scale.unsigned_abs() <= PRECISION_MAX as u64 =>
        {
            numeric(precision, scale)
        }
        (Type::Timestamp | Type::TimestampTz | Type::Time, &[digits @ 0..=i64::MAX]) => {
            Modifier::Fraction(digits.min(6) as u8)
        }
        (Type::Float8, [25..=53]) => return Ok(None),
        (Type::Float8, [1..=24]) | (Type::Interval, _) => {
            return Err(SqlError::unsupported(format_args!("this precision for {base}")));
        }
        (
            Type::Varchar
            | Type::Char
            | Type::Bit
            | Type::VarBit
            | Type::Numeric
            | Type::Timestamp
            | Type::TimestampTz
            | Type::Float8,
            _,
        ) => {
            return Err(SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("invalid length, precision or scale for type {base}"),
            ));
        }
        _ => {
            return Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                format!("type modifier is not allowed for type \"{base}\""),
            ));
        }
    }))
}
