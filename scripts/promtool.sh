#!/bin/sh
# Usage: scripts/promtool.sh DIRECTORY
# Puts promtool there, from the path or else from Debian's package. The package is only unpacked,
# since installing it would start a Prometheus server.
set -eu
mkdir -p "$1"
cd "$1"
[ ! -x promtool ] || exit 0
if found=$(command -v promtool); then
    ln -sf "$found" promtool
    exit 0
fi
echo "Fetching promtool."
sudo=
[ "$(id -u)" = 0 ] || sudo=sudo
$sudo apt-get update -qq
# It has a package of its own since Debian 13.
apt-get download -qq promtool 2> /dev/null || apt-get download -qq prometheus
dpkg-deb --fsys-tarfile prom*.deb | tar --extract --strip-components 3 ./usr/bin/promtool
rm prom*.deb
