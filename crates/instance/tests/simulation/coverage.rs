//! Which rare paths no seed reached.

use std::collections::BTreeSet;
use std::path::Path;

use conclave_simulator::Coverage;

/// A probe that never ran is known only from the source, so without that this reports nothing.
pub fn report_unreached(coverage: &Coverage) {
    let Ok(crates) = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").read_dir() else { return };
    let mut names = BTreeSet::new();
    crates.flatten().for_each(|entry| collect_probes(&entry.path().join("src"), &mut names));
    for name in names {
        if coverage.probes.get(name.as_str()).is_none_or(|&runs| runs == 0) {
            println!("   never reached {name}");
        }
    }
}

fn collect_probes(path: &Path, names: &mut BTreeSet<String>) {
    if let Ok(entries) = path.read_dir() {
        entries.flatten().for_each(|entry| collect_probes(&entry.path(), names));
    } else if let Ok(source) = std::fs::read_to_string(path) {
        for call in [".probe(\"", ".buggify(\""] {
            let found = source.split(call).skip(1).filter_map(|rest| rest.split('"').next());
            names.extend(found.map(str::to_owned));
        }
    }
}
