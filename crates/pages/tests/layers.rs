//! The modules of this crate depend on each other in one direction only.

use std::fs;
use std::path::Path;

/// From the bottom up. The first few are vocabulary, and the rest are in the table in `lib.rs`.
const MODULES: &str = "page error event settings statistics queue window clock age context \
    witness stored offload file stranded cache replay peers locks disk warm_spare recovery checkpoint instance";

/// The first word of each path from the crate's root, outside comments and tests.
fn uses(path: &Path) -> Vec<String> {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().flat_map(|it| uses(&it.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    let code = text.split("#[cfg(test)]\nmod tests").next().unwrap().lines();
    let code = code.filter(|line| !line.trim_start().starts_with("//"));
    let word = |rest: &str| rest.split([':', ';']).next().unwrap().to_owned();
    code.flat_map(|line| line.split("crate::").skip(1).map(word)).collect()
}

#[test]
fn each_module_uses_only_those_below_it() {
    let modules = Vec::from_iter(MODULES.split_whitespace());
    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap();
        if ["lib", "testing"].contains(&name) {
            continue;
        }
        let rank = modules.iter().position(|&it| it == name);
        let allowed =
            &modules[..=rank.unwrap_or_else(|| panic!("{name} has no place in the order"))];
        // The root's re-exports are refused too, since they would hide an arrow.
        for used in uses(&path) {
            assert!(allowed.contains(&&*used), "{name} uses crate::{used}");
        }
    }
}
