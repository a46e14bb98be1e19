#!/usr/bin/env bash
# A scratch PostgreSQL, tuned for the settlement workload, with durable commits.
#
#   scripts/postgres.sh start DIR PORT [CONNECTIONS_MAX]    prints its URL
#   scripts/postgres.sh stop DIR
#
# PG_BIN names the directory of its programs; PG_MEMORY is its cache (default 8GB).
set -euo pipefail

command=${1:?start or stop} dir=$(realpath -m "${2:?a directory}")
bin=${PG_BIN:-$(ls -d /usr/lib/postgresql/*/bin 2>/dev/null | sort -V | tail -1)}
[ -x "$bin/initdb" ] || { echo "PostgreSQL is not installed; set PG_BIN" >&2; exit 1; }

# PostgreSQL refuses to run as root.
as_owner() { if [ "$(id -u)" = 0 ]; then (cd / && runuser -u nobody -- "$@"); else "$@"; fi; }

if [ "$command" = stop ]; then
    [ ! -f "$dir/data/postmaster.pid" ] || as_owner "$bin/pg_ctl" -D "$dir/data" -m immediate -s stop
    exit
fi

port=${3:?a port} connections=${4:-300}
password=$(head -c 12 /dev/urandom | od -An -tx1 | tr -d ' \n')
mkdir -p "$dir"
echo "$password" > "$dir/password"
[ "$(id -u)" != 0 ] || chown -R nobody "$dir"
as_owner "$bin/initdb" -D "$dir/data" -U bench --pwfile "$dir/password" -A scram-sha-256 \
    --locale C -E UTF8 --no-sync > /dev/null
cat >> "$dir/data/postgresql.conf" <<SETTINGS
port = $port
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = $((connections + 20))
shared_buffers = ${PG_MEMORY:-8GB}
work_mem = 256MB
maintenance_work_mem = 1GB
fsync = on
synchronous_commit = on
wal_level = minimal
max_wal_senders = 0
wal_buffers = 256MB
# No checkpoint, and so no fresh round of page images, falls into a short run.
max_wal_size = ${PG_LOG:-8GB}
checkpoint_timeout = 30min
random_page_cost = 1.1
jit = off
SETTINGS
as_owner "$bin/pg_ctl" -D "$dir/data" -l "$dir/log" -s -w start
echo "postgres://bench:$password@127.0.0.1:$port/postgres"
