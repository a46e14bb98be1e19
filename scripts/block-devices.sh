#!/bin/bash
# Checks a disk server on a loop device: it reports the size of a sector, and excludes a second
# server that comes through another device node. It needs root, which is why it is no cargo test.
set -euo pipefail
conclave=$(realpath "${CONCLAVE:-target/release/conclave}")
scratch=$(mktemp -d)
cd "$scratch"
truncate -s 64M image
device=$(losetup --find --show --sector-size 4096 image)
trap 'jobs -p | xargs -r kill; wait; losetup --detach "$device"; rm -r "$scratch"' EXIT
mknod twin b "$(stat -c %Hr "$device")" "$(stat -c %Lr "$device")"

"$conclave" init >/dev/null
"$conclave" disk 1 --data "$device" 2>first.log &
timeout 20 sh -c 'until grep -qs sector_bytes=4096 first.log; do sleep 0.1; done'
timeout 20 "$conclave" disk 2 --data twin 2>second.log || true
grep "another process is using it" second.log
