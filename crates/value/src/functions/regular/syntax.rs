//! Reads a regular expression in PostgreSQL's syntax.
//!
//! The result is in the terms of `regex-syntax`, with as much of its structure as decides what its groups capture.

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, Look, Repetition};

use super::former;
use crate::{Reading, Result, SqlError, SqlState};

const DEPTH_MAX: usize = 64;
const COUNT_MAX: u32 = 255;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Options {
    pub ignores_case: bool,
    /// Neither `.` nor `[^…]` matches a newline.
    stops_at_lines: bool,
    /// `^` and `$` hold at each line.
    anchors_lines: bool,
    is_literal: bool,
    /// Otherwise no group captures anything.
    pub keeps_groups: bool,
    reading: Reading,
}

impl Options {
    pub fn of(reading: Reading) -> Self {
        Self { reading, ..Self::default() }
    }

    /// Returns whether the letter is an option.
    pub fn set(&mut self, letter: char) -> Result<bool> {
        match letter {
            'c' | 'i' => self.ignores_case = letter == 'i',
            'm' | 'n' | 'p' | 's' | 'w' => {
                self.stops_at_lines = !matches!(letter, 's' | 'w');
                self.anchors_lines = !matches!(letter, 's' | 'p');
            }
            'q' => self.is_literal = true,
            't' => {}
            'b' | 'e' | 'x' => return Err(refusal(&format!("the option {letter}"))),
            _ => return Ok(false),
        }
        Ok(true)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Greed {
    Longest,
    Shortest,
}

/// What a part passes on to those around it.
#[derive(Clone, Copy, Default)]
pub(super) struct Traits {
    /// That of its first quantifier or alternative.
    pub greed: Option<Greed>,
    is_mixed: bool,
    pub has_groups: bool,
}

impl Traits {
    fn of(greed: Option<Greed>) -> Self {
        Self { greed, ..Self::default() }
    }

    fn then(self, next: Self) -> Self {
        let differ = self.greed.zip(next.greed).is_some_and(|(a, b)| a != b);
        Self {
            greed: self.greed.or(next.greed),
            is_mixed: self.is_mixed || next.is_mixed || differ,
            has_groups: self.has_groups || next.has_groups,
        }
    }
}

pub(super) struct Tree {
    pub whole: Hir,
    pub traits: Traits,
    pub shape: Shape,
}

pub(super) enum Shape {
    /// It has no groups.
    Plain,
    Group(usize, Box<Tree>),
    /// Each takes what it prefers of that which leaves the rest a match.
    Sequence(Vec<Tree>),
    Choice(Vec<Tree>),
    /// From no times up to so many.
    Loop(Box<Tree>, Option<u32>),
}

impl Tree {
    fn plain(whole: Hir, traits: Traits) -> Self {
        Self { whole, traits, shape: Shape::Plain }
    }

    fn joined(
        mut parts: Vec<Self>,
        traits: Traits,
        join: fn(Vec<Hir>) -> Hir,
        shape: fn(Vec<Self>) -> Shape,
    ) -> Self {
        if parts.len() == 1 {
            parts.remove(0)
        } else if traits.has_groups {
            let whole = join(parts.iter().map(|it| it.whole.clone()).collect());
            Self { whole, traits, shape: shape(parts) }
        } else {
            Self::plain(join(parts.into_iter().map(|it| it.whole).collect()), traits)
        }
    }

    fn sequence(parts: Vec<Self>) -> Self {
        let traits = parts.iter().fold(Traits::default(), |all, it| all.then(it.traits));
        Self::joined(parts, traits, Hir::concat, Shape::Sequence)
    }

    fn repeated(self, min: u32, max: Option<u32>, greed: Option<Greed>) -> Self {
        let traits = Traits::of(greed).then(self.traits);
        let repeat = |sub, min, max| {
            Hir::repetition(Repetition { min, max, greedy: true, sub: Box::new(sub) })
        };
        if max == Some(0) {
            return Self::plain(Hir::empty(), Traits::default());
        } else if !traits.has_groups {
            return Self::plain(repeat(self.whole, min, max), traits);
        }
        let whole = repeat(self.whole.clone(), min, max);
        // Only the last time captures.
        let shape = match min.checked_sub(1) {
            Some(min) => {
                let earlier = repeat(self.whole.clone(), min, max.map(|it| it - 1));
                Shape::Sequence(vec![Self::plain(earlier, Traits::of(traits.greed)), self])
            }
            None => Shape::Loop(Box::new(self), max),
        };
        Self { whole, traits, shape }
    }
}

/// Which characters beyond ASCII a text may have, since we do not know the classes of all.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Alphabet {
    #[default]
    Any,
    NoSpaces,
    None,
}

pub(super) struct Parsed {
    pub tree: Tree,
    pub group_count: usize,
    pub alphabet: Alphabet,
}

pub(super) fn refusal(what: &str) -> SqlError {
    SqlError::unsupported(format_args!("{what} in a regular expression"))
}

fn invalid(why: &str) -> SqlError {
    let message = format!("invalid regular expression: {why}");
    SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message)
}

fn set_of(ranges: impl IntoIterator<Item = (char, char)>) -> ClassUnicode {
    ClassUnicode::new(ranges.into_iter().map(|(low, high)| ClassUnicodeRange::new(low, high)))
}

/// What a backslash begins.
enum Escape {
    Character(char),
    Set(ClassUnicode),
    Look(Look),
}

struct Parser<'p> {
    rest: &'p str,
    options: Options,
    group_count: usize,
    alphabet: Alphabet,
}

pub(super) fn parse(pattern: &str, mut options: Options) -> Result<Parsed> {
    if options.reading == Reading::Of0_5 && !former::is_of_0_5(pattern) {
        options.reading = Reading::Of0_6;
    }
    let mut parser = Parser { rest: pattern, options, group_count: 0, alphabet: Alphabet::Any };
    parser.leading_options()?;
    let tree = if parser.options.is_literal {
        let letters = parser.rest.chars().map(|it| parser.character(it));
        Tree::plain(Hir::concat(letters.collect::<Result<_>>()?), Traits::default())
    } else {
        let tree = parser.choice(0)?;
        if !parser.rest.is_empty() {
            return Err(invalid("parentheses () not balanced"));
        }
        tree
    };
    Ok(Parsed { tree, group_count: parser.group_count, alphabet: parser.alphabet })
}

impl Parser<'_> {
    fn eat(&mut self, text: &str) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Option<char> {
        self.rest.chars().next().inspect(|it| self.rest = &self.rest[it.len_utf8()..])
    }

    fn number(&mut self, radix: u32, length_max: usize) -> (usize, Option<u32>) {
        let length = self.rest.chars().take(length_max).take_while(|it| it.is_digit(radix)).count();
        let digits;
        (digits, self.rest) = self.rest.split_at(length);
        (length, u32::from_str_radix(digits, radix).ok())
    }

    fn leading_options(&mut self) -> Result<()> {
        if self.options.is_literal && (self.options.stops_at_lines || self.options.anchors_lines) {
            return Err(invalid("invalid argument to regex function"));
        }
        if self.options.is_literal || self.eat("***=") {
            self.options.is_literal = true;
            return Ok(());
        }
        self.eat("***:");
        let begins_with_letter = |it: &&str| it.starts_with(char::is_alphabetic);
        if let Some(rest) = self.rest.strip_prefix("(?").filter(begins_with_letter) {
            let bad_option = || invalid("invalid embedded option");
            let letters;
            (letters, self.rest) = rest.split_once(')').ok_or_else(bad_option)?;
            for letter in letters.chars() {
                self.options.set(letter)?.then_some(()).ok_or_else(bad_option)?;
            }
        }
        Ok(())
    }

    fn choice(&mut self, depth: usize) -> Result<Tree> {
        if depth > DEPTH_MAX {
            return Err(refusal("so deep a nesting"));
        }
        let mut branches = vec![self.branch(depth)?];
        while self.eat("|") {
            branches.push(self.branch(depth)?);
        }
        let longest = Traits::of(Some(Greed::Longest));
        let traits = branches.iter().fold(longest, |all, it| all.then(it.traits));
        Ok(Tree::joined(branches, traits, Hir::alternation, Shape::Choice))
    }

    /// Neighbours without groups that agree in their greed take their text as one.
    fn branch(&mut self, depth: usize) -> Result<Tree> {
        let (mut parts, mut run, mut traits) = (Vec::new(), Vec::new(), Traits::default());
        let end =
            |run: &mut Vec<Tree>| (!run.is_empty()).then(|| Tree::sequence(std::mem::take(run)));
        while !self.rest.is_empty() && !self.rest.starts_with(['|', ')']) {
            let piece = self.piece(depth)?;
            traits = traits.then(piece.traits);
            if traits.has_groups || traits.is_mixed {
                parts.extend(end(&mut run).into_iter().chain([piece]));
                traits = Traits::default();
            } else {
                run.push(piece);
            }
        }
        parts.extend(end(&mut run));
        Ok(Tree::sequence(parts))
    }

    fn at_bounds(&self) -> bool {
        self.rest.strip_prefix('{').is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
    }

    fn piece(&mut self, depth: usize) -> Result<Tree> {
        let plain = |whole| Tree::plain(whole, Traits::default());
        let look = |it| Ok(plain(Hir::look(it)));
        let by_lines = self.options.anchors_lines;
        for (text, edge) in [("[[:<:]]", Look::WordStartAscii), ("[[:>:]]", Look::WordEndAscii)] {
            if self.eat(text) {
                self.alphabet = Alphabet::None;
                return look(edge);
            }
        }
        if self.at_bounds() || self.rest.starts_with(['*', '+', '?']) {
            return Err(invalid("quantifier operand invalid"));
        }
        let atom = match self.next().expect("a branch ends with the text") {
            '^' => return look(if by_lines { Look::StartLF } else { Look::Start }),
            '$' => return look(if by_lines { Look::EndLF } else { Look::End }),
            '(' => self.group(depth)?,
            '.' => plain(self.all_but(ClassUnicode::empty())),
            '[' => plain(self.brackets()?),
            '\\' => match self.escape()? {
                Escape::Look(it) => return look(it),
                Escape::Character(it) => plain(self.character(it)?),
                Escape::Set(it) => plain(Hir::class(Class::Unicode(it))),
            },
            other => plain(self.character(other)?),
        };
        self.quantified(atom)
    }

    fn group(&mut self, depth: usize) -> Result<Tree> {
        let captures = !self.eat("?:");
        if captures && ["?=", "?!", "?<=", "?<!", "?#"].iter().any(|it| self.rest.starts_with(it)) {
            return Err(refusal("a lookahead, a lookbehind or a comment"));
        }
        self.group_count += usize::from(captures);
        let (number, inner) = (self.group_count, self.choice(depth + 1)?);
        if !self.eat(")") {
            return Err(invalid("parentheses () not balanced"));
        } else if !(captures && self.options.keeps_groups) {
            return Ok(inner);
        }
        let (whole, traits) = (inner.whole.clone(), Traits { has_groups: true, ..inner.traits });
        Ok(Tree { whole, traits, shape: Shape::Group(number, Box::new(inner)) })
    }

    fn quantified(&mut self, atom: Tree) -> Result<Tree> {
        let (min, max, has_greed) = match () {
            () if self.eat("*") => (0, None, true),
            () if self.eat("+") => (1, None, true),
            () if self.eat("?") => (0, Some(1), true),
            () if self.at_bounds() => self.bounds()?,
            () => return Ok(atom),
        };
        let greed = if self.eat("?") { Greed::Shortest } else { Greed::Longest };
        Ok(atom.repeated(min, max, has_greed.then_some(greed)))
    }

    /// Returns also whether it has a comma, without which it has the greed of what it repeats.
    fn bounds(&mut self) -> Result<(u32, Option<u32>, bool)> {
        let bad_count = || invalid("invalid repetition count(s)");
        self.eat("{");
        let mut count = |is_due: bool| match self.number(10, usize::MAX) {
            (0, _) if !is_due => Ok((None, self.eat(","))),
            (_, Some(count @ ..=COUNT_MAX)) => Ok((Some(count), self.eat(","))),
            _ => Err(bad_count()),
        };
        let (min, has_comma) = count(true)?;
        let (max, has_more) = if has_comma { count(false)? } else { (min, false) };
        if has_more || !self.eat("}") || max.is_some_and(|it| Some(it) < min) {
            return Err(bad_count());
        }
        Ok((min.unwrap_or_default(), max, has_comma))
    }

    fn escape(&mut self) -> Result<Escape> {
        let bad_escape = || invalid("invalid escape \\ sequence");
        let letter = self.next().ok_or_else(bad_escape)?;
        let mut code = |radix, least, most| match self.number(radix, most) {
            (length, _) if length < least => Err(bad_escape()),
            (_, code) => code.and_then(char::from_u32).ok_or_else(|| refusal("this code")),
        };
        Ok(Escape::Character(match letter {
            'a' => '\x07',
            'b' => '\x08',
            'B' => '\\',
            'e' => '\x1b',
            'f' => '\x0c',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0b',
            'u' => code(16, 4, 4)?,
            'U' => code(16, 8, 8)?,
            'x' => code(16, 1, 255)?,
            'A' => return Ok(Escape::Look(Look::Start)),
            'Z' => return Ok(Escape::Look(Look::End)),
            'm' | 'M' | 'y' | 'Y' => {
                self.alphabet = Alphabet::None;
                return Ok(Escape::Look(match letter {
                    'm' => Look::WordStartAscii,
                    'M' => Look::WordEndAscii,
                    'y' => Look::WordAscii,
                    _ => Look::WordAsciiNegate,
                }));
            }
            'd' | 'D' | 's' | 'S' | 'w' | 'W' => {
                let mut set = self.class(match letter.to_ascii_lowercase() {
                    'd' => "digit",
                    's' => "space",
                    _ => "word",
                })?;
                if letter.is_ascii_uppercase() {
                    set.negate();
                }
                return Ok(Escape::Set(set));
            }
            '0'..='9' | 'c' | '\u{80}'.. => return Err(refusal(&format!("\\{letter}"))),
            'a'..='z' | 'A'..='Z' => return Err(bad_escape()),
            other => other,
        }))
    }

    fn class(&mut self, name: &str) -> Result<ClassUnicode> {
        let (ranges, alphabet) = match name {
            "digit" => ("09", Alphabet::Any),
            "xdigit" => ("09AFaf", Alphabet::Any),
            "ascii" => ("\0\x7f", Alphabet::Any),
            "blank" => ("\t\t  ", Alphabet::Any),
            "space" => ("\t\r  ", Alphabet::NoSpaces),
            "upper" | "lower" if self.options.ignores_case => ("AZaz", Alphabet::None),
            "upper" => ("AZ", Alphabet::None),
            "lower" => ("az", Alphabet::None),
            "alpha" => ("AZaz", Alphabet::None),
            "alnum" => ("09AZaz", Alphabet::None),
            "word" => ("09AZaz__", Alphabet::None),
            "cntrl" => ("\0\x1f\x7f\x7f", Alphabet::None),
            "graph" => ("!~", Alphabet::None),
            "print" => (" ~", Alphabet::None),
            "punct" => ("!/:@[`{~", Alphabet::None),
            _ => return Err(invalid("invalid character class")),
        };
        self.alphabet = self.alphabet.max(alphabet);
        Ok(set_of(ranges.as_bytes().chunks(2).map(|it| (it[0].into(), it[1].into()))))
    }

    fn range(&self, low: char, high: char) -> Result<ClassUnicode> {
        if self.options.ignores_case && !high.is_ascii() {
            return Err(refusal("ignoring the case of a character beyond ASCII"));
        }
        Ok(set_of([(low, high)]))
    }

    /// With the other case of each letter, if case is ignored.
    fn in_any_case(&self, mut set: ClassUnicode) -> ClassUnicode {
        if self.options.ignores_case && self.options.reading == Reading::Of0_5 {
            former::add_cases_as_0_5(&mut set);
        } else if self.options.ignores_case {
            let letters = set.iter().flat_map(|it| it.start().max('A')..=it.end().min('z'));
            let cases = letters.flat_map(|it| [it.to_ascii_lowercase(), it.to_ascii_uppercase()]);
            set.union(&set_of(Vec::from_iter(cases.map(|it| (it, it)))));
        }
        set
    }

    fn character(&self, it: char) -> Result<Hir> {
        self.range(it, it).map(|it| Hir::class(Class::Unicode(self.in_any_case(it))))
    }

    fn all_but(&self, mut set: ClassUnicode) -> Hir {
        set.union(&set_of(self.options.stops_at_lines.then_some(('\n', '\n'))));
        let mut others = set.clone();
        others.negate();
        // `negate` turns the gap of the surrogates, between two ranges, into the two characters around it.
        if self.options.reading != Reading::Of0_6 {
            others.difference(&set);
        }
        Hir::class(Class::Unicode(others))
    }

    fn brackets(&mut self) -> Result<Hir> {
        let (is_negated, mut ranges, mut is_first) = (self.eat("^"), Vec::new(), true);
        let at_dash = |rest: &str| rest.starts_with('-') && !rest.starts_with("-]");
        let bad_range = || invalid("invalid character range");
        let mut follows_range = false;
        while is_first || !self.eat("]") {
            // Release 0.5 took a dash after a range for itself.
            let is_astray = !std::mem::take(&mut is_first) && at_dash(self.rest);
            if is_astray && !(follows_range && self.options.reading != Reading::Current) {
                return Err(bad_range());
            }
            follows_range = false;
            let set = match self.member()? {
                Escape::Character(low) if at_dash(self.rest) && self.eat("-") => {
                    follows_range = true;
                    match self.member()? {
                        Escape::Character(high) if low <= high => self.range(low, high)?,
                        _ => return Err(bad_range()),
                    }
                }
                Escape::Character(only) => self.range(only, only)?,
                Escape::Set(set) => set,
                Escape::Look(_) => return Err(invalid("invalid escape \\ sequence")),
            };
            ranges.extend_from_slice(set.ranges());
        }
        let set = self.in_any_case(ClassUnicode::new(ranges));
        Ok(if is_negated { self.all_but(set) } else { Hir::class(Class::Unicode(set)) })
    }

    fn member(&mut self) -> Result<Escape> {
        let unbalanced = || invalid("brackets [] not balanced");
        if self.eat("[:") {
            let name;
            (name, self.rest) = self.rest.split_once(":]").ok_or_else(unbalanced)?;
            return self.class(name).map(Escape::Set);
        } else if self.eat("[.") || self.eat("[=") {
            return Err(refusal("a collating element"));
        }
        match self.next().ok_or_else(unbalanced)? {
            '\\' => self.escape(),
            other => Ok(Escape::Character(other)),
        }
    }
}
