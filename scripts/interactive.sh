#!/usr/bin/env bash
# Interactive transactions and pgbench's built-in script, with the real pgbench, on a fresh cluster
# or a fresh, tuned PostgreSQL. Prints one line for each run, and verifies the books.
#
#   scripts/interactive.sh conclave|postgres [CASE...]    banks, customers, even, tpcb (default: all)
#
# CONNECTIONS   each of these is tried (default: 3000 for Conclave; "16 64 128 3000" for PostgreSQL)
# MODES         pgbench's query modes (default prepared)
# SCRIPTS       of workload/, for the three cases (default settle-interactive)
# UP_FLAGS, CONCLAVE and PORT are as for compare.sh.
set -euo pipefail
cd "$(dirname "$0")/.."

system=${1:?conclave or postgres}
shift
export CONCLAVE=${CONCLAVE:-target/release/conclave}
ulimit -n "$(ulimit -Hn)"
scratch=$(mktemp -d "${TMPDIR:-/var/tmp}/conclave-interactive.XXXXXX")
chmod a+x "$scratch"

start() {
    if [ "$system" = conclave ]; then
        # shellcheck disable=SC2086 # UP_FLAGS holds several words.
        "$CONCLAVE" up --dir "$scratch/data" --detach --port "${PORT:-21000}" \
            ${UP_FLAGS:---instances 8 --disks 24 --cache 8GiB} > /dev/null 2>&1
        eval "$("$CONCLAVE" env --dir "$scratch/data")"
        target=$scratch/data url=postgres:// where=(--dir "$target") counts=${CONNECTIONS:-3000}
    else
        url=$(scripts/postgres.sh start "$scratch/data" "${PORT:-21000}" 3000)
        target=$url where=(--url "$url") counts=${CONNECTIONS:-16 64 128 3000}
    fi
}
stop() {
    if [ -f "$scratch/data/cluster.toml" ]; then
        "$CONCLAVE" down --dir "$scratch/data" > /dev/null || true
    elif [ -d "$scratch/data" ]; then
        scripts/postgres.sh stop "$scratch/data" || true
    fi
    rm -rf "$scratch/data"
}
trap 'stop; rm -rf "$scratch"' EXIT

measure() {
    local name=$1 count mode
    shift
    for count in $counts; do
        for mode in ${MODES:-prepared}; do
            echo "$name $mode $count: $(scripts/pgbench.sh "$target" "$count" \
                $((count > 500 ? 20 : 6)) --protocol="$mode" "$@")"
        done
    done
}

for case in ${*:-banks customers even tpcb}; do
    start
    if [ "$case" = tpcb ]; then
        pgbench --initialize --quiet --scale=100 "$url" > /dev/null 2>&1
        measure tpcb --builtin=tpcb-like
        psql -XAt "$url" -c "SELECT CASE count(DISTINCT total) WHEN 1 THEN 'books verified' ELSE 'BOOKS WRONG' END
            FROM (SELECT sum(abalance) total FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
            UNION ALL SELECT sum(bbalance) FROM pgbench_branches UNION ALL SELECT sum(delta) FROM pgbench_history) t"
    else
        "$CONCLAVE" bench "${where[@]}" --case "$case" --steps load > /dev/null 2>&1
        for script in ${SCRIPTS:-settle-interactive}; do
            measure "$case ${script#settle-}" --file="workload/$script.pgbench" \
                --define=accounts=$([ "$case" = banks ] && echo 1000 || echo 10000000) \
                --define=skewed=$([ "$case" = even ] && echo 0 || echo 1)
        done
        "$CONCLAVE" bench "${where[@]}" --case "$case" --steps verify 2> /dev/null |
            grep -oE '^books +[a-zA-Z]+|^PROBLEM.*' | tr -s ' '
    fi
    stop
done
