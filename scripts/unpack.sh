#!/bin/sh
# Usage: scripts/unpack.sh DIRECTORY PROGRAM [PACKAGE]
# Puts PROGRAM there, from the path or else from Debian's package of that name, or failing that from PACKAGE.
# The package is only unpacked, since installing it would start a server.
set -eu
mkdir -p "$1"
cd "$1"
[ ! -x "$2" ] || exit 0
if found=$(command -v "$2"); then
    ln -sf "$found" "$2"
    exit 0
fi
echo "Fetching $2."
sudo=
[ "$(id -u)" = 0 ] || sudo=sudo
$sudo apt-get update -qq
apt-get download -qq "$2" 2> /dev/null || apt-get download -qq "${3:-$2}"
dpkg-deb --fsys-tarfile ./*.deb | tar --extract --strip-components 3 "./usr/bin/$2"
rm ./*.deb
