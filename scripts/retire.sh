#!/usr/bin/env bash
# Settles payments for four spans of retention, raises the horizon ten times in each, and prints what that cost.
#
#   scripts/retire.sh [SECONDS_KEPT [RATE]]    (default: 60 and 40000)
#
# UP_FLAGS, CONCLAVE and PORT are as for compare.sh. ACCOUNTS is their number, and TUNING is lines for cluster.toml.
# It fails if space, reads of runs or processor time are a tenth greater in the last span than in the one before.
set -euo pipefail
cd "$(dirname "$0")/.."
CONCLAVE=${CONCLAVE:-target/release/conclave}
span=${1:-60} rate=${2:-40000}
scratch=$(mktemp -d "${TMPDIR:-/var/tmp}/conclave-retire.XXXXXX")
export CONCLAVE_DIR=$scratch/data
trap '"$CONCLAVE" down > /dev/null 2>&1 || true; rm -rf "$scratch"' EXIT

bench() { "$CONCLAVE" bench --quiet --ledger workload/ledgers/dated.sql --accounts "${ACCOUNTS:-100000}" "$@" > /dev/null; }
sql() { psql -XAtq -v ON_ERROR_STOP=1 "$@"; }
alter() { echo "ALTER TABLE entries SET ($1); ALTER TABLE transfers SET ($1)"; }
field() { python3 -c "import json, sys; print(json.load(sys.stdin)$1)"; }
# MiB of runs, their depth, and so far: commits, reads and written bytes of runs, and the instances' hundredths of a second.
usage='import json, sys
status = json.load(sys.stdin)
runs, all = status["runs"] or {}, [it["activity"] for it in status["instances"]]
stats = [open("/proc/%d/stat" % it["pid"]).read().split() for it in status["instances"]]
print(runs.get("bytes", 0) >> 20, runs.get("depth", 0), sum(it["transactions"]["commits"] for it in all),
    *(sum(it["runs"]["store"][name] for it in all) for name in ("reads", "written_bytes")), sum(int(it[13]) + int(it[14]) for it in stats))'

# shellcheck disable=SC2086 # The flags are several words.
"$CONCLAVE" init --port "${PORT:-21000}" ${UP_FLAGS:---instances 8 --disks 24 --cache 128MiB} > /dev/null
printf '\n[tuning]\n%s\n' "${TUNING:-}" >> "$CONCLAVE_DIR/cluster.toml"
"$CONCLAVE" up --detach > /dev/null
eval "$("$CONCLAVE" env)"
bench --steps load
sql -c "$(alter 'retention_column = booked_at')"
bench --steps run --rate "$rate" --connections 1000 --duration "$((4 * span))s" --json "$scratch/run.json" &
payments=$! longest=0 SECONDS=0
while kill -0 $payments 2> /dev/null; do
    took=$(sql -c '\timing' -c "$(alter "retain_from = '$(date -Iseconds -d "$span seconds ago")'")" | awk '{ print int($2) }')
    longest=$((took > longest ? took : longest))
    echo "$SECONDS $("$CONCLAVE" status --json | python3 -c "$usage")" >> "$scratch/sizes"
    sleep "$((span * 100))e-3"
done
wait $payments

echo "the longest rise of the horizon: $longest ms"
for figure in p99_ms max_ms; do
    echo "payments' $figure: $(field "['run']['latency']['$figure']" < "$scratch/run.json")"
done
echo "money is conserved, and each kept transfer has two entries: $(sql -c "SELECT (SELECT sum(balance) = count(*) * 1e12 FROM accounts)
    AND (SELECT count(*) FROM entries) = (SELECT 2 * count(*) FROM transfers)")"
"$CONCLAVE" check | tail -1
awk -v span="$span" '{
        at = int($1 / span); if ($2 > size[at]) size[at] = $2; if ($3 > depth[at]) depth[at] = $3
        for (i = 4; i <= 7; i++) { if (NR > 1) used[at, i] += $i - last[i]; last[i] = $i }
    }
    END {
        for (at = 0; at < 4; at++) {
            reads[at] = used[at, 5] / used[at, 4]; cost[at] = used[at, 7] * 1e4 / used[at, 4]
            printf "span %d: at most %d MiB in %d layers; for each payment %.3f reads, %d bytes of runs written, %.0f us\n",
                at + 1, size[at], depth[at], reads[at], used[at, 6] / used[at, 4], cost[at]
        }
        exit size[3] > 1.1 * size[2] || reads[3] > 1.1 * reads[2] || cost[3] > 1.1 * cost[2]
    }' "$scratch/sizes"
