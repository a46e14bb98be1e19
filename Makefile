# On Debian with Rust, `make demo` and `make test` install whatever else they need.

.PHONY: build train deb try-installs check test-runner demo scorecard instructions thousandth audit soak scenario-1 scenario-2 scenario-3 auditor model test simulate sweep fuzz lint compiler test-tools

build: compiler
	cargo build --release --locked --package conclave

# Records the profile by which release builds are optimised.
train: compiler
	@scripts/require.sh postgresql-client psql --version
	scripts/train.sh

deb: build
	@scripts/require.sh dpkg-dev dpkg-shlibdeps --version
	rm -f dist/conclave_*.deb
	scripts/deb.sh target/release/conclave dist

try-installs: deb
	scripts/try-installs.sh dist/conclave_*.deb

demo: build
	scripts/demo.sh

# The main job in a fixed list of cases; see docs/bench.md. Compare with another binary as in:
#   make scorecard AGAINST=old/conclave FLAGS="--short --cases banks,hub-killed"
scorecard: build
	cargo build --release --locked --package conclave-scorecard
	target/release/conclave-scorecard $(FLAGS) $(AGAINST) target/release/conclave

# What each stage of a transfer and a read costs, against limits that may only fall. It takes about five minutes.
# After a gain, lower them with: make instructions FLAGS=--lower
instructions: build
	@scripts/require.sh valgrind valgrind --version
	@scripts/require.sh python3-psycopg /usr/bin/python3 -c 'import psycopg'
	scripts/instructions.py --cases all --check $(FLAGS) target/release/conclave

# A thousandth of 12 TB under retention, with runs, caches and accounts in proportion. It takes four hours and 40 GB of disk.
# For a tenth of that: make thousandth SECONDS_KEPT=350
SECONDS_KEPT ?= 3500
thousandth: build
	@scripts/require.sh postgresql-client psql --version
	scripts/retire.py target/release/conclave --span $(SECONDS_KEPT) --accounts 1000000 --kills 6 \
		--cluster '--instances 8 --disks 24 --cache 512MiB' --tuning 'delta = "1MiB"' $(FLAGS)

# .config/nextest.toml says which tests each profile has, and how long one may take.
check: lint test-runner
	cargo nextest run --workspace --locked --profile check \
		--lib --test bench --test documents --test layering

test: lint test-runner test-tools
	status=0; cargo test --quiet --workspace --locked --doc || status=1; \
	for profile in simulated real; do \
		cargo nextest run --workspace --locked --profile $$profile || status=1; \
	done; exit $$status

# Every fault and trade, in about an hour, and then the planted bugs. `make test` runs a short form. It fails on any wait
# beyond its bound, so it needs an idle machine, or FLAGS=--lenient.
# Pass flags as in: make audit FLAGS="--history 1500000 --at-once 3"
audit: auditor test-tools
	@scripts/require.sh libfaketime sh -c 'ls /usr/lib/*/faketime'
	target/sweep/conclave-audit faults $(FLAGS)
	cargo test --locked --package conclave --test audit -- --ignored

# 2,500 epochs under load, in which heartbeats, records and memory must stay flat. It takes about a quarter of an hour.
soak: auditor
	target/sweep/conclave-audit faults hundreds-of-epochs,thousands-of-epochs --clients 2 --thinking 20ms --lenient $(FLAGS)

# The customer's scenarios. Pass flags as in: make scenario-1 FLAGS="--duration 2m --rate 40000"
scenario-1 scenario-2 scenario-3: scenario-%: build auditor
	target/sweep/conclave-audit --program target/release/conclave scenario $* $(FLAGS)

# Not a release build: the audit must unwind to judge a run that went wrong, and it stops processes
# at exact steps, which only a test build allows.
auditor: compiler
	cargo build --profile sweep --locked --package conclave --package conclave-audit \
		--features conclave/planted-bugs

# A second or two of CPU for each seed. `make simulate SEEDS=17` replays one.
SEEDS ?= 0..20000
simulate: compiler
	CONCLAVE_SEEDS=$(SEEDS) CONCLAVE_THREADS=$${CONCLAVE_THREADS:-$$(nproc)} \
	cargo test --profile sweep --locked --package conclave-instance --test simulation -- \
		--exact every_promise_is_kept batches::batches_have_a_serial_order \
		one_bad_disk::nothing_is_lost_and_no_answer_is_wrong \
		one_bad_disk::writes_that_are_lost_while_the_mirror_is_away_give_no_wrong_answer \
		intake::jobs_and_their_rivals_have_a_serial_order \
		pipelines::pipelines_keep_their_order_through_any_fault \
		rivals::locks_exclude_and_draws_are_in_order \
		speculation::nothing_rests_on_an_uncommitted_write_whatever_fails \
		retention::twins::a_horizon_is_as_good_as_a_delete \
		calm::nothing_is_refused_without_a_cause --test-threads 1 --nocapture

# `make test` always draws the same cases. This draws others, for the property tests and the
# comparisons with PostgreSQL, in a few minutes for each. `make sweep DRAWS=17` repeats one.
DRAWS ?= $(shell shuf -i 2-1000000000 -n 20)
sweep: compiler test-tools
	for draw in $(DRAWS); do echo "draw $$draw"; export PROPTEST_RNG_SEED=$$draw CONCLAVE_SEED=$$draw; \
	cargo test --quiet --workspace --locked --lib --test parsing --test properties && \
	cargo test --quiet --workspace --locked --test compatibility -- expressions:: queries:: && \
	CONCLAVE_ROUNDS=3 cargo test --quiet --workspace --locked --test compatibility -- serial::racing || exit 1; done

# Every decoder, as docs/security.md lists them. `make test` gives each a few thousand inputs.
INPUTS ?= 10000000
fuzz: compiler
	PROPTEST_RNG_SEED=$(firstword $(DRAWS)) PROPTEST_CASES=$(INPUTS) cargo test --workspace --locked --no-fail-fast \
		--lib --test parsing --test properties -- --nocapture fuzz_

# The model checks of epochs and fences, and of flushes, at bounds that take minutes.
model: compiler
	cargo test --release --locked --package conclave-cluster --lib -- --ignored
	cargo test --release --locked --package conclave-compaction --test model -- --ignored

lint: compiler
	@cargo fmt --version > /dev/null 2>&1 || rustup component add rustfmt
	@cargo clippy --version > /dev/null 2>&1 || rustup component add clippy
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- --deny warnings

compiler:
	@scripts/require.sh build-essential cc --version

test-runner: compiler
	@cargo nextest --version > /dev/null 2>&1 || cargo install --locked cargo-nextest@0.9.143

# PostgreSQL's own clients drive the tests, and its server is the judge of their answers.
# Prometheus's own programs judge the metrics, the alerts and the dashboard.
test-tools:
	@scripts/require.sh postgresql-client psql --version
	@scripts/require.sh postgresql pgbench --version
	@scripts/require.sh sysbench sysbench --version
	@scripts/require.sh python3-psycopg /usr/bin/python3 -c 'import psycopg'
	@scripts/require.sh default-jdk-headless javac -version
	@scripts/require.sh libpostgresql-jdbc-java test -e /usr/share/java/postgresql.jar
	@scripts/require.sh libhikaricp-java test -e /usr/share/java/HikariCP.jar
	@scripts/require.sh haproxy /usr/sbin/haproxy -v
	@scripts/require.sh pgbouncer /usr/sbin/pgbouncer --version
	@scripts/require.sh iproute2 ip -V
	@scripts/require.sh npm npm --version
	@test -e target/node/node_modules/typeorm || npm install --silent --prefix target/node pg@8 knex@3 sequelize@6 typeorm@1
	@scripts/require.sh ruby-activerecord ruby -e 'require "active_record"'
	@scripts/require.sh ruby-pg ruby -e 'require "pg"'
	@scripts/require.sh python3-venv /usr/bin/python3 -c 'import ensurepip'
	@test -e target/python/bin/django-admin || { /usr/bin/python3 -m venv --system-site-packages target/python && \
		target/python/bin/pip install --quiet 'psycopg>=3.1.8' 'sqlalchemy==2.*' alembic asyncpg 'django==5.*'; }
	@scripts/debezium.sh target/python/bin/python target/tools/debezium
	@scripts/require.sh systemd systemd-analyze --version
	@scripts/unpack.sh target/tools promtool prometheus
	@scripts/unpack.sh target/tools prometheus
	@scripts/unpack.sh target/tools prometheus-postgres-exporter
	@scripts/weed.sh target/tools
