//! Keeps the passwords of roles out of a text that is to be logged.

use crate::lexer::{Kind, Pace, Token, tokenize};

const HIDDEN: &str = "'********'";
/// A value may come before the word that shows it to be a password. That is looked for so far beyond what is kept.
const LOOKAHEAD_BYTES: usize = 16 << 10;

pub struct Censored {
    pub text: String,
    /// How much of its end is missing.
    pub cut_bytes: usize,
    /// The text builds a statement that may set a password, so its parameters may hold one too.
    pub hides_values: bool,
}

fn mentions(text: &str, word: &str) -> bool {
    text.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
}

/// Whether these values spell a change of a role's password between them, or one is a connection string with a password.
pub fn may_hold_a_password<'t>(values: impl Iterator<Item = &'t str> + Clone) -> bool {
    let has_any =
        |words: &[&str]| values.clone().any(|it| words.iter().any(|word| mentions(it, word)));
    has_any(&["password"])
        && has_any(&["role", "user", "group"])
        && has_any(&["alter", "create", "password=", "password =", "password:", "password\":"])
}

/// At most `bytes_max` of `text`, with the string after each `PASSWORD` hidden. If a string may itself set a password, as
/// the body of a `DO` or an argument of `format` can, all strings are hidden.
pub fn without_passwords(text: &str, bytes_max: usize) -> Censored {
    let head = &text[..text.floor_char_boundary(bytes_max)];
    let cut_to = |kept: &str, hides_values| Censored {
        text: kept.to_owned(),
        cut_bytes: text.len() - kept.len(),
        hides_values,
    };
    let searched = text.floor_char_boundary(bytes_max.saturating_add(LOOKAHEAD_BYTES));
    if !mentions(&text[..searched], "password") {
        return cut_to(head, false);
    }
    let Some(tokens) =
        (head.len() == text.len()).then(|| tokenize(text, Pace::Free).ok()).flatten()
    else {
        return cut_to(&head[..head.find(['\'', '$']).unwrap_or(head.len())], true);
    };
    let is_string = |token: &Token| token.kind == Kind::String;
    let hides_values =
        may_hold_a_password(tokens.iter().filter(|it| is_string(it)).map(|it| &*it.text));
    let (mut shown, mut copied, mut follows_keyword) = (String::new(), 0, false);
    for token in &tokens {
        if is_string(token) && (hides_values || follows_keyword) {
            shown.extend([&text[copied..token.start as usize], HIDDEN]);
            copied = token.end as usize;
        }
        follows_keyword = token.kind == Kind::Word && &*token.text == "password";
    }
    Censored { text: shown + &text[copied..], cut_bytes: 0, hides_values }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_way_of_writing_a_password_shows_it() {
        for text in [
            "create user a password 'secret'",
            "ALTER ROLE a ENCRYPTED PASSWORD /* new */ E'\\'secret'",
            "alter role a password $x$secret$x$; select 1",
            "alter role a password 'a'\n'secret'",
            "do $$begin create role a password 'secret'; end$$",
            "select run(format('alter user %I password %L', 'a', 'secret'))",
            "select run('alter role a ' || 'password ' || quote_literal('secret'))",
            "alter role a password 'secret",
            "insert into peers values ('host=a user=b password=secret')",
        ] {
            for bytes_max in 0..=text.len() {
                let shown = without_passwords(text, bytes_max).text;
                assert!(!shown.contains("secr"), "{shown}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "its amount is hidden")]
    fn known_issue_a_string_that_would_set_a_password_hides_no_other_value() {
        let shown = without_passwords("call pay('100', 'alter role a password')", usize::MAX);
        assert!(shown.text.contains("100"), "its amount is hidden");
    }

    #[test]
    fn other_values_are_shown() {
        let plain = "call pay('100', 'the user has a new password')";
        assert_eq!(without_passwords(plain, usize::MAX).text, plain);
        let shown = without_passwords("alter role a password 'b'; select 'c' -- user", 100);
        assert_eq!(shown.text, "alter role a password '********'; select 'c' -- user");
        let cut = without_passwords("select 'é'", 9);
        assert_eq!((&*cut.text, cut.cut_bytes, cut.hides_values), ("select '", 3, false));
    }
}
