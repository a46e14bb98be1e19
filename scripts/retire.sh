#!/usr/bin/env bash
# Settles payments for four spans of retention, raises the horizon ten times in each, and prints what that cost.
#
#   scripts/retire.sh [SECONDS_KEPT [RATE]]    (default: 60 and 40000)
#
# UP_FLAGS, CONCLAVE and PORT are as for compare.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
CONCLAVE=${CONCLAVE:-target/release/conclave}
span=${1:-60} rate=${2:-40000}
scratch=$(mktemp -d "${TMPDIR:-/var/tmp}/conclave-retire.XXXXXX")
export CONCLAVE_DIR=$scratch/data
trap '"$CONCLAVE" down > /dev/null 2>&1 || true; rm -rf "$scratch"' EXIT

bench() { "$CONCLAVE" bench --quiet --ledger workload/ledgers/dated.sql --accounts 100000 "$@" > /dev/null; }
sql() { psql -XAtq -v ON_ERROR_STOP=1 "$@"; }
alter() { echo "ALTER TABLE entries SET ($1); ALTER TABLE transfers SET ($1)"; }
field() { python3 -c "import json, sys; print(json.load(sys.stdin)$1)"; }

# shellcheck disable=SC2086 # The flags are several words.
"$CONCLAVE" up --detach --port "${PORT:-21000}" ${UP_FLAGS:---instances 8 --disks 24 --cache 128MiB} > /dev/null
eval "$("$CONCLAVE" env)"
bench --steps load
sql -c "$(alter 'retention_column = booked_at')"
bench --steps run --rate "$rate" --connections 1000 --duration "$((4 * span))s" --json "$scratch/run.json" &
payments=$! longest=0 SECONDS=0
while kill -0 $payments 2> /dev/null; do
    took=$(sql -c '\timing' -c "$(alter "retain_from = '$(date -Iseconds -d "$span seconds ago")'")" | awk '{ print int($2) }')
    longest=$((took > longest ? took : longest))
    echo "$SECONDS $("$CONCLAVE" status --json | field '["runs"]["bytes"] >> 20')" >> "$scratch/sizes"
    sleep "$((span * 100))e-3"
done
wait $payments

echo "the longest rise of the horizon: $longest ms"
for figure in p99_ms max_ms; do
    echo "payments' $figure: $(field "['run']['latency']['$figure']" < "$scratch/run.json")"
done
awk -v span="$span" '{ at = int($1 / span); if ($2 > most[at]) most[at] = $2 }
    END { print "the most MiB of runs in each span:", most[0], most[1], most[2], most[3] }' "$scratch/sizes"
echo "money is conserved, and each kept transfer has two entries: $(sql -c "SELECT (SELECT sum(balance) = count(*) * 1e12 FROM accounts)
    AND (SELECT count(*) FROM entries) = (SELECT 2 * count(*) FROM transfers)")"
"$CONCLAVE" check | tail -1
