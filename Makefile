# On Debian with Rust, `make demo` and `make test` install whatever else they need.

.PHONY: build demo test lint compiler test-tools

build: compiler
	cargo build --release --locked --package conclave

demo: build
	scripts/demo.sh

test: lint test-tools
	cargo test --workspace --locked --no-fail-fast

lint: compiler
	@cargo fmt --version > /dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version > /dev/null 2>&1 || rustup component add clippy
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- --deny warnings

compiler:
	@scripts/require.sh build-essential cc --version

# PostgreSQL's own clients drive the tests, and its server is the judge of their answers.
test-tools:
	@scripts/require.sh postgresql-client psql --version
	@scripts/require.sh postgresql pgbench --version
