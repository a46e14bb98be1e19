//! The documents name only functions that exist, and leave out no command, flag or planted bug.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

const ARCHITECTURE: &str = include_str!("../../../ARCHITECTURE.md");
const REFERENCE: &str = include_str!("../../../docs/reference.md");
const PLANTED_BUGS: &str = include_str!("../../../testing/planted-bugs.md");

/// The name of each module below `folder`, with its text.
fn modules(folder: &Path) -> Vec<(String, String)> {
    let mut found = Vec::new();
    for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(modules(&path));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let name = if path.ends_with("mod.rs") { folder } else { &path }.file_stem().unwrap();
            found.push((name.to_str().unwrap().into(), std::fs::read_to_string(&path).unwrap()));
        }
    }
    found
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && !"_-".contains(it)).filter(|it| !it.is_empty())
}

/// Whether the module has `function` in an `impl` of `owner`, or else is itself `owner`.
fn defines((name, text): &(String, String), owner: &str, function: &str) -> bool {
    let mut is_within = name == owner;
    text.lines().any(|line| {
        if line.starts_with("impl") {
            is_within = words(line).any(|word| word == owner);
        } else if line == "}" {
            is_within = name == owner;
        }
        is_within && words(line).skip_while(|&word| word != "fn").nth(1) == Some(function)
    })
}

#[test]
fn every_function_in_the_architecture_exists() {
    let modules = modules(Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/..")));
    let mut cited = Vec::from_iter(ARCHITECTURE.split('`').filter_map(|it| it.split_once("::")));
    assert!(!cited.is_empty());
    cited.retain(|(owner, function)| !modules.iter().any(|it| defines(it, owner, function)));
    assert_eq!(cited, []);
}

/// The subcommands and flags of `command` that the reference lacks, at any depth.
fn undocumented(command: &str) -> Vec<String> {
    let mut program = Command::new(env!("CARGO_BIN_EXE_conclave"));
    let help = program.args(command.split_whitespace()).arg("-h").output().unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let section = |heading| {
        let lines = help.lines().skip_while(move |&line| line != heading).skip(1);
        lines.take_while(|line| !line.is_empty()).filter_map(|line| words(line).next())
    };
    // The bench's flags are under headings of their own, and have their own page.
    let flags = section("Options:").filter(|flag| flag.starts_with("--"));
    let missing = flags.filter(|&flag| words(REFERENCE).all(|word| word != flag));
    let mut missing = Vec::from_iter(missing.map(|flag| format!("{command}{flag}")));
    for name in section("Commands:").filter(|&name| name != "help") {
        if !REFERENCE.contains(&format!("`{command}{name}")) {
            missing.push(format!("{command}{name}"));
        }
        missing.extend(undocumented(&format!("{command}{name} ")));
    }
    missing
}

#[test]
fn every_command_and_flag_is_in_the_reference() {
    assert_eq!(undocumented(""), Vec::<String>::new());
}

/// The names of the planted bugs that the code below `folders` mentions.
fn bugs_in(folders: impl Iterator<Item = std::path::PathBuf>) -> BTreeSet<String> {
    let texts = folders.flat_map(|folder| modules(&folder)).map(|(_, text)| text);
    let names = |text: String| -> Vec<String> {
        let rests = text.split(concat!("Bug", "(\"")).skip(1);
        rests.filter_map(|rest| words(rest).next()).map(str::to_owned).collect()
    };
    texts.flat_map(names).collect()
}

/// Nothing else would notice a misspelt name, since a bug that no code makes is simply never planted.
#[test]
fn the_list_of_planted_bugs_is_that_of_the_code() {
    let lines = PLANTED_BUGS.lines().filter_map(|line| line.strip_prefix("- `"));
    let listed: BTreeSet<_> = lines.filter_map(|it| words(it).next()).map(str::to_owned).collect();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let crates = root.join("crates").read_dir().unwrap();
    let made = bugs_in(crates.map(|entry| entry.unwrap().path().join("src")));
    let mentioned = bugs_in([root.join("crates"), root.join("testing")].into_iter());
    for found in [made, mentioned] {
        let odd: Vec<_> = found.symmetric_difference(&listed).collect();
        assert!(odd.is_empty(), "{odd:?} are only in the code, or only in the list");
    }
}
