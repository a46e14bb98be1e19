#!/usr/bin/env bash
# Usage: scripts/try-installs.sh PACKAGE.deb
# Shows that the package's program, and the one that `cargo install --git` builds from the last commit,
# each settle payments with no checkout at hand. Both are unpacked into a scratch directory.
set -euo pipefail
package=$(realpath "${1:?a Debian package}")
repository=$(git rev-parse --show-toplevel) commit=$(git rev-parse HEAD)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

dpkg-deb --extract "$package" debian
cargo install --quiet --locked --root cargo --git "file://$repository" --rev "$commit" conclave

for conclave in "$scratch"/{debian/usr,cargo}/bin/conclave; do (
    export CONCLAVE_DIR=$conclave-data
    trap '"$conclave" down' EXIT
    "$conclave" up --detach --port "${PORT:-17433}" --cache 128MiB --redo 64MiB
    "$conclave" bench --accounts 10000 --rate 1000 --connections 30 --duration 3s
) done
