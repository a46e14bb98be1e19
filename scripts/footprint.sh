#!/usr/bin/env bash
# Starts a scratch cluster of 8 instances and 24 disks, and reports what it costs while idle.
# CONCLAVE names the binary, and PORT the first of about 1,000 that are used.
set -euo pipefail
cd "$(dirname "$0")/.."

conclave=${CONCLAVE:-target/release/conclave} seconds=20
CONCLAVE_DIR=$(mktemp -d "${TMPDIR:-/var/tmp}/conclave-footprint.XXXXXX")
export CONCLAVE_DIR
trap '"$conclave" down > /dev/null; rm -rf "$CONCLAVE_DIR"' EXIT
"$conclave" up --detach --instances 8 --disks 24 --port "${PORT:-23000}" > /dev/null

# Prints a file of /proc for each process of one kind.
each() { for pid in $(cat "$CONCLAVE_DIR"/run/"$1"-*.pid); do cat "/proc/$pid/$2"; done; }
ticks() { each "$1" stat | awk '{ sum += $14 + $15 } END { print sum }'; }

declare -A before
for kind in disk instance; do before[$kind]=$(ticks $kind); done
sleep $seconds
for kind in disk instance; do
    each $kind status | awk -v kind=$kind -v used=$(($(ticks $kind) - before[$kind])) \
        -v per_core=$(($(getconf CLK_TCK) * seconds)) '
        /^VmHWM/ { count++; if ($2 > peak) peak = $2 }
        END { printf "%d %s processes: %.3f cores in all, at most %d MiB each\n", count, kind, used / per_core, peak / 1024 }'
done
