#!/usr/bin/env bash
# Starts a scratch cluster, settles payments through every instance, kills one under load, and
# verifies the books. CONCLAVE names the binary, and PORT the first of about 1,000 that are used.
set -euo pipefail
cd "$(dirname "$0")/.."

conclave=${CONCLAVE:-target/release/conclave}
cores=$(nproc)
instances=$((cores >= 16 ? 8 : 3)) disks=$((cores >= 16 ? 24 : 6))
rate=$((cores >= 16 ? 20000 : cores * 500)) connections=$((instances * 100))
victim=2 chart=target/demo.svg

CONCLAVE_DIR=$(mktemp -d "${TMPDIR:-/var/tmp}/conclave-demo.XXXXXX")/cluster
export CONCLAVE_DIR
bench=
clean_up() {
    [ -z "$bench" ] || kill "$bench" 2> /dev/null || true
    "$conclave" down > /dev/null 2>&1 || true
    rm -rf "$(dirname "$CONCLAVE_DIR")"
}
trap clean_up EXIT
step() { printf '\n==> %s\n' "$*"; }

step "Starting $instances instances on $disks shared, mirrored disks, each a process of its own"
"$conclave" up --detach --instances $instances --disks $disks --cache 256MiB --redo 64MiB \
    --port "${PORT:-22000}" > /dev/null
"$conclave" status | sed "/^DISK/,\$d"

step "Opening 100,000 accounts"
"$conclave" bench --accounts 100000 --steps load --quiet > /dev/null

step "Settling $rate payments a second over $connections connections, through every instance"
mkdir -p "$(dirname $chart)"
"$conclave" bench --steps run,verify --rate $rate --connections $connections \
    --warmup 4s --duration 15s --chart $chart &
bench=$!

sleep 8.5
pid=$("$conclave" status --json | tr -d ' \n' | sed 's/"disks":.*//' | grep -o '"pid":[0-9]*' |
    sed -n "${victim}s/.*://p")
echo "==> kill -9 of instance $victim. The others fence it off the disks and recover its pages."
kill -9 "$pid"

sleep 6
echo "==> Starting instance $victim again. It rejoins, and its clients come back to it."
"$conclave" up --detach > /dev/null
wait $bench
bench=

step "Checking the disks, the mirrors and the trees"
"$conclave" check

cat <<TEXT

Every acknowledged payment is in the books, once. The line after the kill shows how long it
held payments up, and $chart shows rate and latency over time.

To start a cluster of your own and connect to it:

    $conclave up --detach
    eval "\$($conclave env)"
    psql
    $conclave down
TEXT
