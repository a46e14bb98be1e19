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
	@scripts/require.sh sysbench sysbench --version
	@scripts/require.sh python3-psycopg /usr/bin/python3 -c 'import psycopg'
	@scripts/require.sh default-jdk-headless javac -version
	@scripts/require.sh libpostgresql-jdbc-java test -e /usr/share/java/postgresql.jar
	@scripts/require.sh npm npm --version
	@test -e target/node/node_modules/pg || npm install --silent --prefix target/node pg@8
