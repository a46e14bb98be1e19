#!/usr/bin/env bash
# Records what is hot in a mix of work, for the optimiser of release builds (see rustc.sh).
# Run it after a change of the compiler, the version, a dependency or a hot path. A stale profile only costs speed.
# It needs the llvm-profdata of the compiler's LLVM (`rustc -vV`), such as Debian's llvm-22, and psql.
#
# uuid.sql, legs.sql, wallets.sql and the ledgers in held-back/ stay out of the mix, to show whether the gain carries over.
set -euo pipefail
cd "$(dirname "$0")/.."
llvm=$(rustc -vV | sed -n -E 's/^LLVM version: ([0-9]+).*/\1/p')
merge=llvm-profdata-$llvm
"$merge" --version > /dev/null
CONCLAVE_PROFILE=record cargo build --release --locked --package conclave --target-dir target/record
conclave=$PWD/target/record/release/conclave scratch=$(mktemp -d)
export LLVM_PROFILE_FILE=$scratch/%m.profraw CONCLAVE_DIR=$scratch/data
trap '"$conclave" down > /dev/null 2>&1 || true; rm -rf "$scratch"' EXIT

begin() {
    "$conclave" up --detach --port "${PORT:-22000}" --instances 3 --disks 6 --cache 768MiB --redo 256MiB > /dev/null
}

end() {
    "$conclave" down
    rm -rf "$CONCLAVE_DIR"
}

# Loads a ledger, makes each run on it, and verifies the books.
bench() {
    local ledger=$1 run
    shift
    for run in '--steps load' "${@/#/--steps run }" '--steps verify'; do
        # shellcheck disable=SC2086 # Each holds several words.
        "$conclave" bench --quiet --warmup 0s --threads 2 $ledger $run | sed -n '/^books.*verified/p'
    done
}

calls='--connections 600' pipelines='--connections 12 --pipeline 100' short='--duration 3s'
begin
bench '--accounts 500000 --history 2000000' "$calls --duration 25s" "$pipelines --duration 25s" \
    "$calls --full-mix --duration 8s" "$calls $short --form "{pipeline,message,interactive}
"$conclave" backup "$scratch/backup"
"$conclave" check
end

begin
bench '--case banks' "$calls $short" "--connections 12 --batch 100 $short"
end

begin
bench '--case tenants --accounts 100000 --crossing 3' "$calls --duration 8s"
end

for ledger in dated functions keys serial text triggers wide with; do
    begin
    bench "--accounts 50000 --ledger workload/ledgers/$ledger.sql" "$calls --duration 4s"
    end
done

for ledger in workload/ledgers/tuning/*.sql; do
    begin
    bench "--case banks --rising-keys --ledger $ledger" "$calls $short" "$pipelines --duration 2s"
    end
done

begin
bench '--case even --accounts 100000' '--connections 48 --form interactive --duration 8s'
end

begin
eval "$("$conclave" env)"
psql -Xq -v ON_ERROR_STOP=1 -v size=500 -f workload/reports/tpch-schema.sql -f workload/reports/tpch-data.sql \
    -c 'CREATE INDEX ON lineitem (l_partkey, l_suppkey)' -f workload/reports/tpch-queries.sql > /dev/null
end

# A record is a name, a hash, the number of counters and the counters, each under a comment. Rare functions are left out:
# they would treble the file, and be optimised for size, although other work may need them.
"$merge" merge --text --output - "$scratch"/*.profraw | awk -v RS= -v ORS='\n\n' -F '\n' '
    { most = 0; for (at = 7; at < 7 + $5 && at <= NF; at++) if ($at + 0 > most) most = $at + 0 }
    NR == 1 || most >= 10000' > "$scratch/hot"
"$merge" merge --output ".cargo/$(rustc --version | cut -d' ' -f2)-llvm-$llvm.profdata" "$scratch/hot"
