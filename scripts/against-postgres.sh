#!/usr/bin/env bash
# The back office on a fresh cluster and a fresh PostgreSQL, on this machine: uploads, reports and joins through an index.
#
#   scripts/against-postgres.sh CONCLAVE PORT [uploads] [ledger] [tpch] [joins]      RUNS=3 CACHE=4GiB
set -euo pipefail

conclave=$1 port=$2 scripts=$(dirname "$0") scratch=$(mktemp -d)
shift 2
chmod 755 "$scratch"
export CONCLAVE_DIR=$scratch/cluster
stop() { "$conclave" down > /dev/null 2>&1 || true; rm -rf "$CONCLAVE_DIR"; }
trap 'stop; "$scripts/postgres.sh" stop "$scratch/postgres"; rm -rf "$scratch"' EXIT
start() {
    "$conclave" up --detach --port "$port" --instances 3 --disks 4 --disk-size 4GiB --cache "${CACHE:-4GiB}" > /dev/null 2>&1
    eval "$("$conclave" env)"
}

theirs=$("$scripts/postgres.sh" start "$scratch/postgres" $((port + 999)) 20)
for part in "${@:-uploads}"; do
    case $part in
        uploads) start; "$scripts/uploads.py" "$theirs" "port="{$port,$((port + 1)),$((port + 2))} --runs "${RUNS:-3}" ;;
        ledger | tpch)
            start
            size=$([ "$part" = ledger ] && echo 4000000 || echo 10000)
            "$scripts/reports.py" "$part" "port=$((port + 1))" "$theirs" --load-through "port=$port" --load "$size" --runs "${RUNS:-3}" ;;
        joins) "$scripts/index-join.sh" "$conclave" "$port" 1 8 ;;
    esac
    stop
done
