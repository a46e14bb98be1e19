//! What is hashed of a password: SASLprep (RFC 4013), with PostgreSQL's departures from it.

use stringprep::tables;
use unicode_normalization::UnicodeNormalization;

/// Characters that rule a password out. Others of the RFC's have been mapped away by then, or are no `char`.
const FORBIDDEN: [fn(char) -> bool; 9] = [
    tables::ascii_control_character,
    tables::non_ascii_control_character,
    tables::private_use,
    tables::non_character_code_point,
    tables::inappropriate_for_plain_text,
    tables::inappropriate_for_canonical_representation,
    tables::change_display_properties_or_deprecated,
    tables::tagging_character,
    tables::unassigned_code_point,
];

/// As libpq has it. That judges a password *before* it normalizes it, and uses one that fails, or of which nothing is left, as it is.
pub fn prepare_password(password: &str) -> String {
    let spaced = password.replace(tables::non_ascii_space_character, " ");
    let mapped = spaced.replace(tables::commonly_mapped_to_nothing, "");
    let is_forbidden = FORBIDDEN.into_iter().any(|test| mapped.contains(test));
    match mapped.is_empty() || is_forbidden || mixes_directions(&mapped) {
        true => password.to_owned(),
        false => mapped.nfkc().collect(),
    }
}

fn mixes_directions(text: &str) -> bool {
    let leftward = tables::bidi_r_or_al;
    text.contains(leftward)
        && (text.contains(runs_rightward)
            || !text.starts_with(leftward)
            || !text.ends_with(leftward))
}

/// In Unicode 3.2, which the RFC goes by. The library has today's directions.
fn runs_rightward(character: char) -> bool {
    match u32::from(character) {
        0xcbf | 0xcc6 | 0x1734 | 0x2132 | 0x2800..=0x28ff | 0x302e | 0x302f => false,
        0x17b4 | 0x17b5 | 0x1885 | 0x1886 | 0x1d6c0..=0x1d7c9 => true,
        _ => tables::bidi_l(character),
    }
}
