#!/usr/bin/env bash
# Runs the real pgbench against every instance of a cluster, or against a PostgreSQL, and adds up
# what they report.
#
#   scripts/pgbench.sh DIR|URL CONNECTIONS SECONDS [flags of pgbench]
#   scripts/pgbench.sh cluster 3000 10 -M prepared -f workload/settle.pgbench -D accounts=1000 -D skewed=1
#
# The rate counts only the seconds in which every pgbench was running, without the first.
# CONCLAVE names the binary (default target/release/conclave).
set -euo pipefail

target=${1:?a directory or a URL} connections=${2:?connections} seconds=${3:?seconds}
shift 3
ulimit -n "$(ulimit -Hn)"
if [ -d "$target" ]; then
    eval "$("${CONCLAVE:-target/release/conclave}" env --dir "$target")"
    mapfile -t servers < <(sed -n -E 's/^sql = "(.*)"$/postgres:\/\/\1/p' "$target/cluster.toml")
else
    # As many processes as for eight instances.
    mapfile -t servers < <(for _ in 1 2 3 4 5 6 7 8; do echo "$target"; done)
fi
output=$(mktemp -d)
trap 'rm -rf "$output"' EXIT

end=$(($(date +%s) + seconds))
for index in "${!servers[@]}"; do
    share=$(((connections + index) / ${#servers[@]}))
    [ "$share" = 0 ] || timeout $((seconds + 8)) pgbench --no-vacuum --random-seed=rand \
        --client="$share" --jobs=2 --time="$seconds" --progress=1 --progress-timestamp \
        "$@" "${servers[index]}" > "$output/$index" 2>&1 &
done
wait

awk '
    FNR == 1 { files++; lines = 0 }
    /^progress:/ {
        lines++
        if (lines == 1 && $2 > start) start = $2
        at[files, lines] = $2; rate[files, lines] = $4; failed += $(NF - 1); count[files] = lines
    }
    /error|aborted/ && !complaint { complaint = $0 }
    END {
        for (file = 1; file <= files; file++)
            for (line = 2; line <= count[file]; line++) {
                # A report covers the time since the last, which is longer if nothing was answered.
                from = at[file, line - 1] > start ? at[file, line - 1] : start
                to = at[file, line] < end ? at[file, line] : end
                if (to > from) done += rate[file, line] * (to - from)
            }
        printf "%.0f a second over %.0f s, %d failed %s\n", (end > start ? done / (end - start) : 0), end - start, failed, complaint
    }' end="$end" "$output"/*
