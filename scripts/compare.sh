#!/usr/bin/env bash
# Runs one case of the settlement workload on a fresh Conclave cluster and on a fresh, tuned
# PostgreSQL, one after the other on this machine, and prints the figures side by side.
#
#   scripts/compare.sh [both|conclave|postgres] [flags of conclave bench]
#   scripts/compare.sh both --case banks --search --duration 10s
#
# UP_FLAGS         for conclave up (default: 8 instances, 24 disks)
# PG_CONNECTIONS   PostgreSQL is run with each of these, as if behind a pooler (default "16 32 64")
# CONNECTIONS      for Conclave (default 3000)
# CONCLAVE         the binary (default target/release/conclave)
# RESULTS          where the JSON and the charts go (default target/compare)
# PORT             the first of about 1,000 that are used (default 21000)
set -euo pipefail
cd "$(dirname "$0")/.."

which=both
case ${1:-} in both | conclave | postgres) which=$1; shift ;; esac
conclave=${CONCLAVE:-target/release/conclave}
results=${RESULTS:-target/compare}
port=${PORT:-21000}
[ -x "$conclave" ] || { echo "there is no $conclave: run 'cargo build --release' first" >&2; exit 1; }

scratch=$(mktemp -d "${TMPDIR:-/var/tmp}/conclave-compare.XXXXXX")
chmod a+x "$scratch"
stop_conclave() {
    [ ! -d "$scratch/conclave" ] || "$conclave" down --dir "$scratch/conclave" > /dev/null || true
    rm -rf "$scratch/conclave"
}
stop_postgres() {
    [ ! -d "$scratch/postgres" ] || scripts/postgres.sh stop "$scratch/postgres" || true
    rm -rf "$scratch/postgres"
}
trap 'stop_conclave; stop_postgres; rm -rf "$scratch"' EXIT
mkdir -p "$results"

status=0 summary=
bench() {
    local name=$1
    shift
    echo "== $name"
    "$conclave" bench --json "$results/$name.json" --chart "$results/$name.svg" "$@" |
        tee "$scratch/output" || status=1
    summary+=$(sed -n -E "s/^(settled|latency|books|PROBLEM) /$(printf '%-14s' "$name")&/p" "$scratch/output")$'\n'
}

if [ "$which" != postgres ]; then
    # shellcheck disable=SC2086 # UP_FLAGS holds several words.
    "$conclave" up --dir "$scratch/conclave" --detach --port "$port" \
        ${UP_FLAGS:---instances 8 --disks 24} > /dev/null
    bench conclave --dir "$scratch/conclave" --connections "${CONNECTIONS:-3000}" "$@"
    "$conclave" check --dir "$scratch/conclave" || status=1
    stop_conclave
fi
if [ "$which" != conclave ]; then
    for connections in ${PG_CONNECTIONS:-16 32 64}; do
        url=$(scripts/postgres.sh start "$scratch/postgres" "$port" "$connections")
        bench "postgres-$connections" --url "$url" --connections "$connections" "$@"
        stop_postgres
    done
fi
printf '\n%s' "$summary"
exit $status
