#!/bin/sh
# Usage: scripts/weed.sh DIRECTORY
# Puts SeaweedFS's `weed` there, from the path or else from conda-forge. The tests run it as their server of S3.
set -eu
mkdir -p "$1"
cd "$1"
[ ! -x weed ] || exit 0
if found=$(command -v weed); then
    ln -sf "$found" weed
elif command -v micromamba > /dev/null; then
    echo "Fetching SeaweedFS."
    micromamba create --yes --quiet --prefix "$PWD/seaweedfs" --channel conda-forge seaweedfs
    ln -sf seaweedfs/bin/weed weed
else
    echo "The test of s3:// will fail. Please install SeaweedFS, or micromamba, with which this script fetches it." >&2
fi
