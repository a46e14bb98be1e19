//! A quoted literal takes its type, and a time its zone, from where it is read. PostgreSQL reads it
//! once. Here it is kept as text, so what it meant is written into that text before it could change.
//! So are the casts that PostgreSQL adds to a check or an index.

use std::cell::RefCell;
use std::collections::BTreeMap;

use conclave_plan::bind::{Literal, Operand, operands_of, trace_default, trace_formula};
use conclave_plan::catalog::{
    Catalog, Column, ColumnDefault, Formula, Table, quote_literal, spell_fully,
};
use conclave_plan::stop::unsupported;
use conclave_syntax::Referent;
use conclave_value::{Context, Result, Type, Value};

/// Has the defaults, checks and indexes of `new` read their literals and cast their operands as those of `old` did.
pub(super) fn keep_types(catalog: &Catalog, old: &Table, new: &mut Table) -> Result<()> {
    let columns = new.columns.clone();
    let parts =
        new.indexes.iter_mut().flat_map(|it| it.expressions.iter_mut().chain(&mut it.predicate));
    for formula in new.checks.iter_mut().map(|it| &mut it.condition).chain(parts) {
        let before = trace_formula(&old.columns, formula)?.literals;
        let is_padded = |&(_, at): &(_, usize)| {
            columns[at].declared.base == Type::Char && old.columns[at].declared.base != Type::Char
        };
        // PostgreSQL goes on comparing it as a text, which no cast of the literal could say.
        if formula.columns.iter().any(is_padded) && before.iter().any(|it| it.text.ends_with(' ')) {
            unsupported!("a change to char of a column that is compared with trailing spaces");
        }
        let is_retyped = |&(_, at): &(_, usize)| columns[at].declared != old.columns[at].declared;
        // PostgreSQL has not stored those that did nothing.
        while formula.columns.iter().any(is_retyped)
            && let Some(cast) = trace_formula(&old.columns, formula)?.idle_casts.pop()
        {
            formula.text = conclave_syntax::drop_cast(&formula.text, cast)?;
        }
        // Each cast that is written may change the types around it.
        loop {
            let literals = |columns| trace_formula(columns, formula).map(|it| it.literals);
            let (before, after) = (literals(&old.columns)?, literals(&columns).unwrap_or_default());
            formula.text =
                pin(&formula.text, &before, |it| !after.contains(it), &Context::default())?;
            formula.text = match lost_casts(&old.columns, &columns, formula) {
                Ok(casts) if casts.is_empty() => break,
                Ok(casts) => conclave_syntax::add_casts(&formula.text, &casts)?,
                Err(error) => conclave_syntax::spell_out_between(&formula.text)?.ok_or(error)?,
            };
        }
        if let Err(error) = trace_formula(&columns, formula)
            && error.state == conclave_value::SqlState::FEATURE_NOT_SUPPORTED
        {
            return Err(error);
        }
    }
    for (was, column) in old.columns.iter().zip(&mut new.columns) {
        if let Some(ColumnDefault::Text(text)) = &mut column.default
            && was.declared.base != column.declared.base
        {
            let before = trace_default(catalog, text, was.declared.base)?.literals;
            let after = trace_default(catalog, text, column.declared.base);
            let after = after.map(|it| it.literals).unwrap_or_default();
            *text = pin(text, &before, |it| !after.contains(it), &Context::default())?;
        }
    }
    Ok(())
}

/// The implicit casts that the formula has over the `old` columns and not over the `new`, by their positions.
fn lost_casts(old: &[Column], new: &[Column], formula: &Formula) -> Result<BTreeMap<u32, String>> {
    let by_position = |operands: Vec<Operand>| {
        let mut uses = BTreeMap::<_, Vec<_>>::new();
        operands.into_iter().for_each(|it| uses.entry(it.position).or_default().push(it));
        uses
    };
    let types = |uses: &Vec<Operand>| Vec::from_iter(uses.iter().map(|it| it.used_as));
    let after = by_position(operands_of(new, formula).unwrap_or_default());
    let mut lost = BTreeMap::new();
    for (position, before) in by_position(operands_of(old, formula)?) {
        let now = after.get(&position).map(types).unwrap_or_default();
        let mut uses = before.iter().enumerate();
        if uses.all(|(at, it)| !it.is_cast || now.get(at) == Some(&it.used_as)) {
            continue;
        } else if before.iter().any(|it| it.used_as != before[0].used_as) {
            unsupported!(
                "keeping the meaning of {}, which uses a part as two types,",
                formula.text
            );
        }
        lost.insert(position, type_name(before[0].used_as));
    }
    Ok(lost)
}

/// The text, with the type of each literal that `is_loose` and the value that it has in `context`.
/// `literals` are all that it has.
pub(super) fn pin(
    text: &str,
    literals: &[Literal],
    is_loose: impl Fn(&Literal) -> bool,
    context: &Context,
) -> Result<String> {
    let (strings, mut pinned) = (strings_of(text)?, BTreeMap::new());
    for literal in literals.iter().filter(|it| is_loose(it)) {
        // Shorthand such as `BETWEEN` reads one string twice.
        if literals.iter().any(|it| it.position == literal.position && it.base != literal.base) {
            unsupported!("keeping the meaning of '{}', which has two types here,", literal.text);
        }
        let Some((position, referent)) = string_of(&strings, literal) else { continue };
        let value = Value::from_text(literal.base, &literal.text, context)?;
        let mut spelt = quote_literal(&value.to_text(&Context::default()));
        if referent == Referent::Literal {
            spelt = format!("{spelt}::{}", type_name(literal.base));
        }
        pinned.insert(position, spelt);
    }
    conclave_syntax::rewrite_at(text, |_, _, position| pinned.get(&position).cloned())
}

/// The text, with a cast after each literal that names an object, so that it is followed like any other
/// name. `literals` are all that it has. Fails unless the objects exist, or may yet be made.
pub(super) fn mark_references(
    catalog: &Catalog,
    text: &str,
    literals: &[Literal],
    may_be_made: bool,
) -> Result<String> {
    let (strings, mut marked) = (strings_of(text)?, BTreeMap::new());
    for literal @ Literal { base, .. } in literals {
        if *base == Type::RegRole || base.element().is_some_and(Type::is_reference) {
            unsupported!("storing a literal of type {base}");
        } else if !base.is_reference() {
            continue;
        } else if !(may_be_made && *base == Type::RegClass) {
            conclave_plan::system::identify(catalog, *base, &literal.text)?;
        }
        if let Some((position, _)) =
            string_of(&strings, literal).filter(|_| *base != Type::RegNamespace)
        {
            marked.insert(position, format!("{}::{base}", quote_literal(&literal.text)));
        }
    }
    conclave_syntax::rewrite_at(text, |_, _, position| marked.get(&position).cloned())
}

/// The text, with another string for each of these literals.
pub(super) fn relabel(text: &str, literals: &[Literal], label: &str) -> Result<String> {
    let strings = strings_of(text)?;
    let positions =
        Vec::from_iter(literals.iter().filter_map(|it| Some(string_of(&strings, it)?.0)));
    conclave_syntax::rewrite_at(text, |referent, _, position| {
        let is_string = matches!(referent, Referent::Literal | Referent::TypedLiteral);
        (is_string && positions.contains(&position)).then(|| quote_literal(label))
    })
}

type Strings = BTreeMap<u32, (Referent, String)>;

fn strings_of(text: &str) -> Result<Strings> {
    use Referent::*;
    let strings = RefCell::new(Strings::new());
    conclave_syntax::rewrite_at(text, |referent, string, position| {
        if matches!(referent, Literal | TypedLiteral | Sequence | Object(_)) {
            strings.borrow_mut().insert(position, (referent, string.to_owned()));
        }
        None
    })?;
    Ok(strings.into_inner())
}

/// Where the literal's string is, unless that is known to name an object.
fn string_of(strings: &Strings, literal: &Literal) -> Option<(u32, Referent)> {
    let (&position, (referent, text)) = strings.range(literal.position..).next()?;
    let is_plain = matches!(referent, Referent::Literal | Referent::TypedLiteral);
    (is_plain && *text == literal.text).then_some((position, *referent))
}

fn type_name(base: Type) -> String {
    match base {
        // `character` has a length of one.
        Type::Char => "bpchar".to_owned(),
        Type::Bit => "\"bit\"".to_owned(),
        Type::Array(element) => format!("{}[]", type_name(*element)),
        Type::User(user) => spell_fully(&user.name),
        _ => base.to_string(),
    }
}
