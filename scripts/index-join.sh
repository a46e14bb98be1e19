#!/usr/bin/env bash
# Times joins through an index on clusters of several sizes, from the last instance of each.
#
#   scripts/index-join.sh CONCLAVE PORT INSTANCES...
set -euo pipefail

conclave=$1 port=$2
shift 2
scratch=$(mktemp -d)
export CONCLAVE_DIR=$scratch/cluster
trap '"$conclave" down > /dev/null 2>&1 || true; rm -rf "$scratch"' EXIT

joins=(
    "all rows|SELECT count(*) FROM a x JOIN a y ON y.id = x.id"
    "every 50th|SELECT count(*) FROM a x JOIN a y ON y.id = x.other WHERE x.id <= 20000"
    "every 1000th|SELECT count(*) FROM a x JOIN a y ON y.id = x.other WHERE x.id % 20 = 0 AND x.id <= 20000"
)
for instances in "$@"; do
    "$conclave" up --detach --port "$port" --instances "$instances" --redo 128MiB > /dev/null 2>&1
    eval "$("$conclave" env --instance "$instances")"
    psql -Xq -c 'CREATE TABLE a (id int PRIMARY KEY, other int)' \
        -c 'INSERT INTO a SELECT g, g::bigint * 48271 % 1000000 FROM generate_series(1, 1000000) g'
    for join in "${joins[@]}"; do
        query=(-c "${join#*|}")
        times=$(psql -XqAt -c '\timing on' "${query[@]}" "${query[@]}" "${query[@]}" | awk '/^Time/ { printf " %.0f", $2 }')
        echo "$instances instances, ${join%%|*}:$times ms"
    done
    "$conclave" down > /dev/null
    rm -rf "$CONCLAVE_DIR"
done
