//! PostgreSQL's rules for choosing among overloads, and for the type that several values share.

use crate::cast::is_implicit;
use crate::types::Category;
use crate::{Result, SqlError, SqlState, Type};

/// A choice among overloads. Cast each argument to its entry of `arguments` with
/// [`Coercion::Explicit`](crate::Coercion), which cannot fail to be found.
#[derive(Debug)]
pub struct Resolved<F> {
    pub function: F,
    pub arguments: Vec<Type>,
    pub result: Type,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoChoice {
    NoneFits,
    Ambiguous,
}

impl NoChoice {
    /// The error for a call of the "function" or "procedure" `name`.
    pub fn explain(self, noun: &str, name: &str, arguments: &[Type]) -> SqlError {
        let types = arguments.iter().map(Type::to_string).collect::<Vec<_>>().join(", ");
        match self {
            Self::NoneFits => SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("{noun} {name}({types}) does not exist")).with_hint(format!(
                "No {noun} matches the given name and argument types. You might need to add explicit type casts."
            )),
            Self::Ambiguous => SqlError::new(SqlState::AMBIGUOUS_FUNCTION, format!("{noun} {name}({types}) is not unique"))
                .with_hint(format!("Could not choose a best candidate {noun}. You might need to add explicit type casts.")),
        }
    }
}

/// Gives an index into `candidates`. A polymorphic parameter takes anything, and matches nothing.
pub fn choose_overload(candidates: &[&[Type]], arguments: &[Type]) -> Result<usize, NoChoice> {
    let accepts = |parameters: &[Type], arguments: &[Type]| {
        parameters.len() == arguments.len()
            && arguments
                .iter()
                .zip(parameters)
                .all(|(&from, &to)| to.is_polymorphic() || is_implicit(from, to))
    };
    let mut remaining: Vec<usize> =
        (0..candidates.len()).filter(|&index| accepts(candidates[index], arguments)).collect();

    let exact = |given: Type, wanted: Type| given == wanted;
    let preferred = |given: Type, wanted: Type| {
        given == wanted || (wanted.is_preferred() && wanted.category() == given.category())
    };
    for merit in [exact, preferred] {
        let score = |index: usize| {
            arguments
                .iter()
                .zip(candidates[index])
                .filter(|&(&given, &wanted)| merit(given, wanted))
                .count()
        };
        let best = remaining.iter().map(|&index| score(index)).max().ok_or(NoChoice::NoneFits)?;
        remaining.retain(|&index| score(index) == best);
    }
    if let Some(narrowed) = guess_unknowns(candidates, &remaining, arguments) {
        remaining = narrowed;
    }

    // The last resort: if all the known arguments have one type, the unknown ones may have it too.
    let mut known = arguments.iter().filter(|&&argument| argument != Type::Unknown);
    if remaining.len() > 1
        && let Some(&first) = known.next()
        && known.all(|&other| other == first)
    {
        remaining.retain(|&index| accepts(candidates[index], &vec![first; arguments.len()]));
    }
    if let [only] = remaining[..] { Ok(only) } else { Err(NoChoice::Ambiguous) }
}

/// An unknown argument is taken for a string if any candidate would have one, else for the one
/// category that they all want there; and for that category's preferred type, if any takes it.
fn guess_unknowns(
    candidates: &[&[Type]],
    remaining: &[usize],
    arguments: &[Type],
) -> Option<Vec<usize>> {
    let mut narrowed = remaining.to_vec();
    for position in (0..arguments.len()).filter(|&position| arguments[position] == Type::Unknown) {
        let wanted = || remaining.iter().map(|&index| candidates[index][position]);
        let first = wanted().next()?.category();
        let category = match () {
            () if wanted().any(Type::is_string) => Category::String,
            () if wanted().all(|other| other.category() == first) => first,
            () => return None,
        };
        let any_preferred =
            wanted().any(|other| other.category() == category && other.is_preferred());
        narrowed.retain(|&index| {
            let parameter = candidates[index][position];
            parameter.category() == category && (parameter.is_preferred() || !any_preferred)
        });
    }
    (!narrowed.is_empty()).then_some(narrowed)
}

/// The type of a `CASE`, `COALESCE`, `UNION`, `VALUES`…, which `construct` names for the error.
/// Order matters among strings, and for a `CASE` the `ELSE` comes first.
pub fn common_type(types: &[Type], construct: &str) -> Result<Type> {
    let mut known = types.iter().copied().filter(|&next| next != Type::Unknown);
    let mut common = known.next().unwrap_or(Type::Text);
    for next in known {
        if !is_implicit(next, common) && !is_implicit(common, next) {
            let state = if next.category() == common.category() {
                SqlState::CANNOT_COERCE
            } else {
                SqlState::DATATYPE_MISMATCH
            };
            return Err(SqlError::new(
                state,
                format!("{construct} types {common} and {next} cannot be matched"),
            ));
        }
        if !is_implicit(next, common) {
            common = next;
        }
    }
    Ok(common)
}
