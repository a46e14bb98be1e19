#!/usr/bin/env bash
# What logs, sequences and locks cost. Each case has a fresh cluster, and prints one line.
#
#   scripts/locks.sh [CASE...]    (default: all)
#
#   steady    payments at 40,000 a second
#   settle    payments, as fast as they are answered
#   serial    the same with three serial keys
#   advisory  the same under an advisory lock on the payer
#   random    nothing but advisory locks on random keys, over 128 connections
#   idle      20,000 payments a second on banks, while a session idles on their rows
#
# UP_FLAGS, CONCLAVE and PORT are as for compare.sh. BENCH_FLAGS go to `conclave bench`.
set -euo pipefail
cd "$(dirname "$0")/.."
export CONCLAVE=${CONCLAVE:-target/release/conclave}
ulimit -n "$(ulimit -Hn)"
scratch=$(mktemp -d "${TMPDIR:-/var/tmp}/conclave-locks.XXXXXX")
export CONCLAVE_DIR=$scratch/data
trap '"$CONCLAVE" down > /dev/null 2>&1 || true; rm -rf "$scratch"' EXIT

# shellcheck disable=SC2086 # The flags are several words.
bench() { "$CONCLAVE" bench --quiet ${BENCH_FLAGS:---duration 10s} "$@" > /dev/null; }

pay() {
    local books="books verified"
    bench --json "$scratch/run.json" "$@" || books="BOOKS WRONG, OR NO RUN"
    python3 -c 'import json, sys
run = json.load(sys.stdin)["run"]
print("{:.0f} a second, p99 {p99_ms:.1f} ms, longest {max_ms:.0f} ms,".format(run["settled_per_second"], **run["latency"]), sys.argv[1])
' "$books" < "$scratch/run.json"
}

# pay_with EDIT: on the ledger as that command of sed changes it.
pay_with() {
    sed -E "$1" workload/schema.sql > "$scratch/ledger.sql"
    echo "CREATE PROCEDURE open_accounts(p_count int) LANGUAGE sql AS \$\$
        INSERT INTO accounts SELECT id, 'holder', 1e12 FROM generate_series(1, p_count) id \$\$;" >> "$scratch/ledger.sql"
    pay --accounts 1000000 --ledger "$scratch/ledger.sql"
}

measure() {
    case $1 in
    steady) pay --accounts 1000000 --rate 40000 ;;
    settle) pay_with '' ;;
    serial) pay_with 's/^    PRIMARY KEY/    serial bigserial,\n&/' ;;
    advisory) pay_with 's/^    INSERT INTO transfers/    PERFORM pg_advisory_xact_lock(p_payer);\n&/' ;;
    random) scripts/pgbench.sh "$CONCLAVE_DIR" 128 6 --protocol=prepared --file=workload/advisory.pgbench ;;
    idle)
        bench --case banks --steps load
        { sleep 6; echo 'BEGIN; SELECT FROM accounts WHERE id <= 100 FOR UPDATE;'; sleep 5; } | psql -Xq > /dev/null 2>&1 &
        pay --case banks --steps run,verify --rate 20000
        wait ;;
    *) echo "no case is called $1" >&2; exit 2 ;;
    esac
}

for case in ${*:-steady settle serial advisory random idle}; do
    # shellcheck disable=SC2086
    "$CONCLAVE" up --detach --port "${PORT:-21000}" ${UP_FLAGS:---instances 8 --disks 24} > /dev/null
    eval "$("$CONCLAVE" env)"
    echo "$case: $(measure "$case")"
    "$CONCLAVE" down > /dev/null
    rm -rf "${scratch:?}"/*
done
