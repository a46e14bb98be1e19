//! The workspace's structure stays as the architecture describes it.

use std::process::Command;

use serde_json::Value;

const WORKSPACE_MANIFEST: &str = include_str!("../../../Cargo.toml");

/// From the bottom up, as the workspace's manifest lists them.
fn layers() -> Vec<&'static str> {
    let lines = WORKSPACE_MANIFEST.lines().filter(|line| line.starts_with("conclave-"));
    lines.filter_map(|line| line.split(' ').next()).chain(["conclave"]).collect()
}

fn cargo(arguments: &str) -> String {
    let output = Command::new(env!("CARGO")).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn crates_depend_only_downwards() {
    let layers = layers();
    let height = |name: &Value| layers.iter().position(|layer| name == layer);
    let metadata = cargo("metadata --offline --no-deps --format-version 1");
    let metadata: Value = serde_json::from_str(&metadata).unwrap();
    for package in metadata["packages"].as_array().unwrap() {
        let name = &package["name"];
        let own = height(name).unwrap_or_else(|| panic!("{name} is not in the list of layers"));
        for dependency in package["dependencies"].as_array().unwrap() {
            let other = &dependency["name"];
            // A crate's tests may depend on the crate itself, to switch on one of its features.
            assert!(height(other) <= Some(own), "{name} depends upwards, on {other}");
        }
    }
}

#[test]
fn the_program_holds_no_simulator_and_no_planted_bug() {
    let tree = cargo("tree --offline --package conclave --edges normal --format {p}:{f}");
    for forbidden in ["conclave-simulator", "planted-bugs", "testing"] {
        let culprit =
            tree.lines().find(|line| line.contains("conclave-") && line.contains(forbidden));
        assert_eq!(culprit, None);
    }
}
