//! The files of `deploy/clients`, with the real programs. `make test-tools` installs them.

use std::path::Path;
use std::process::Command;

/// It runs in a network namespace of its own, where it can make a machine fall silent without any privilege.
fn check(scenario: &str) {
    let status = Command::new("/usr/bin/python3")
        .args([
            "crates/conclave/tests/connecting/check.py",
            env!("CARGO_BIN_EXE_conclave"),
            scenario,
        ])
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))
        .status();
    assert!(status.expect("Python is missing").success(), "(Did `make test-tools` run?)");
}

#[test]
fn no_payment_waits_three_seconds_for_a_machine_without_power_and_connections_even_out() {
    check("power");
}

#[test]
fn a_balancer_has_its_name_in_the_certificate_and_passes_on_addresses_and_cancels() {
    check("address");
}
