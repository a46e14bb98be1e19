//! The reports of `workload/reports`, on tables just large enough to be read by workers.

use crate::Comparison;

fn compare(schema: &str, data: &str, size: u32, queries: &str) {
    let mut comparison = Comparison::start();
    assert!(!comparison.statement(schema).is_error());
    let data = data.replace(":size", &size.to_string());
    assert!(!comparison.statement(&data).is_error());
    comparison.statement("analyze");
    for query in queries.split_inclusive(';').filter(|query| query.contains("select")) {
        assert!(!comparison.statement(query).is_error(), "{query}");
    }
}

#[test]
fn reports_on_the_ledger() {
    compare(
        include_str!("../../../../workload/schema.sql"),
        include_str!("../../../../workload/reports/ledger-data.sql"),
        40_000,
        include_str!("../../../../workload/reports/ledger-queries.sql"),
    );
}

#[test]
fn the_queries_of_tpch() {
    compare(
        include_str!("../../../../workload/reports/tpch-schema.sql"),
        include_str!("../../../../workload/reports/tpch-data.sql"),
        100,
        include_str!("../../../../workload/reports/tpch-queries.sql"),
    );
}
