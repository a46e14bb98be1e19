//! A statement without its values, by which its calls are counted.

use std::fmt::Write;

use crate::lexer::{Kind, Token, leading_tokens};

/// Only so much of a text is looked at, since nothing interrupts that.
const SOURCE_BYTES_MAX: usize = 32 << 10;
/// As for a text in `pg_stat_activity`.
const TEXT_BYTES_MAX: usize = 1024;

pub struct Shape {
    /// The same for texts that differ only in literals, parameters, comments, spaces and the case of words.
    pub identity: Vec<u8>,
    /// With a parameter in the place of each literal, and without comments. One that is cut ends with `…`.
    pub text: String,
}

/// Every string is a literal here, so a password or the body of a routine is never a part of a shape.
pub fn shape_of(source: &str) -> Shape {
    let head = &source[..source.floor_char_boundary(SOURCE_BYTES_MAX)];
    let mut tokens = leading_tokens(head);
    while tokens.pop_if(|it| it.kind == Kind::Punctuation && &*it.text == ";").is_some() {}
    let parameters = tokens.iter().filter(|it| it.kind == Kind::Parameter);
    let mut number =
        parameters.filter_map(|it| it.text.parse::<u16>().ok()).max().map_or(0, u32::from);
    let (mut identity, mut text, mut last) = (Vec::new(), String::new(), None::<&Token>);
    for token in &tokens {
        if last.is_some_and(|it| it.end < token.start) {
            text.push(' ');
        }
        let is_literal = is_literal(token, last);
        if is_literal {
            number += 1;
            _ = write!(text, "${number}");
        } else {
            text += &head[token.start as usize..token.end as usize];
        }
        if !is_literal && token.kind != Kind::Parameter {
            identity.extend_from_slice(token.text.as_bytes());
        }
        // No text has a zero in it.
        identity.push(0);
        last = Some(token);
    }
    if text.len() > TEXT_BYTES_MAX || head.len() < source.len() {
        text.truncate(text.floor_char_boundary(TEXT_BYTES_MAX - '…'.len_utf8()));
        text.push('…');
    }
    Shape { identity, text }
}

fn is_literal(token: &Token, last: Option<&Token>) -> bool {
    let is_one_of =
        |it: &Token, words: [&str; 2]| it.kind == Kind::Word && words.contains(&&*it.text);
    matches!(token.kind, Kind::String | Kind::Bits | Kind::Number)
        || (is_one_of(token, ["true", "false"])
            && !last.is_some_and(|it| is_one_of(it, ["is", "not"])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_and_comments_are_left_out() {
        let shape =
            shape_of("SELECT /* pin */ $2,\n 1.5, true FROM \"T\" WHERE a = E'x' IS TRUE; -- pin");
        assert_eq!(shape.text, "SELECT $2, $3, $4 FROM \"T\" WHERE a = $5 IS TRUE");
        let same = shape_of("select 'a',$1,false from \"T\" where A=7 is true");
        assert_eq!(shape.identity, same.identity);
        assert_ne!(shape.identity, shape_of("select 1,1,1 from t where a=7 is true").identity);
    }

    #[test]
    fn a_cut_shows_no_part_of_a_string() {
        for literal in
            ["'a''secret'", "$x$secret$x$", "E'\\'secret'", "'a'\n'secret'", "/*secret*/"]
        {
            for kept in 0..=literal.len() {
                let spaces = " ".repeat(SOURCE_BYTES_MAX - "select".len() - kept);
                let text = shape_of(&format!("select{spaces}{literal} ")).text;
                assert!(!text.contains("sec") && text.ends_with('…'), "{text}");
            }
        }
        assert_eq!(shape_of(&"ab ".repeat(1000)).text.len(), TEXT_BYTES_MAX);
    }
}
