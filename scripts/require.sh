#!/bin/sh
# Usage: scripts/require.sh PACKAGE COMMAND...
# Installs the Debian package PACKAGE, unless COMMAND already succeeds.
set -eu
package=$1
shift
if "$@" > /dev/null 2>&1; then
    exit 0
fi
if ! command -v apt-get > /dev/null; then
    echo "Please install $1. On Debian it is in the package $package." >&2
    exit 1
fi
echo "Installing $package, for $1."
sudo=
[ "$(id -u)" = 0 ] || sudo=sudo
$sudo apt-get update -qq
$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$package"
