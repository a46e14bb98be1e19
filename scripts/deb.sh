#!/bin/sh
# Usage: scripts/deb.sh PROGRAM DIRECTORY
# Packs the program and its systemd units as a Debian package in DIRECTORY. Installing it starts nothing.
set -eu
[ $# = 2 ] || { echo "usage: $0 PROGRAM DIRECTORY" >&2; exit 2; }
source=$(dirname "$0")/..
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/debian/conclave
umask 022

install -D --strip "$1" "$root/usr/bin/conclave"
install -D -m 644 -t "$root/lib/systemd/system" "$source"/deploy/conclave-*@.service "$source"/deploy/conclave-disks.target
sed -i 's|/usr/local/bin/|/usr/bin/|' "$root"/lib/systemd/system/*
install -D -m 644 -t "$root/usr/share/conclave" \
    "$source/workload/schema.sql" "$source/deploy/alerts.yml" "$source/deploy/prometheus.yml" "$source/deploy/grafana.json"
install -D -m 644 -t "$root/usr/share/conclave/clients" "$source"/deploy/clients/*
install -t "$root/usr/share/conclave" "$source/deploy/configure.sh"
install -D -m 644 -t "$root/usr/share/doc/conclave" "$source/README.md" "$source/CHANGELOG.md"
install -D -m 644 -t "$root/usr/share/doc/conclave/docs" "$source"/docs/*.md
install -m 644 "$source/LICENSE" "$root/usr/share/doc/conclave/copyright"
install -d "$root/DEBIAN" "$root/usr/share/bash-completion/completions"
"$1" completions bash > "$root/usr/share/bash-completion/completions/conclave"

touch "$work/debian/control"
libraries=$(cd "$work" && dpkg-shlibdeps -O "$root/usr/bin/conclave")
cat > "$root/DEBIAN/control" <<CONTROL
Package: conclave
Version: $("$1" --version | cut -d' ' -f2)
Architecture: $(dpkg --print-architecture)
Maintainer: The Conclave maintainers
Section: database
Priority: optional
Depends: ${libraries#shlibs:Depends=}, passwd
Recommends: postgresql-client
Installed-Size: $(du -sk "$root" | cut -f1)
Description: shared-disk database cluster for ledgers
 Every instance reads and writes all the data, and clients speak
 PostgreSQL's protocol to any of them.
CONTROL
mkdir -p "$2"
dpkg-deb --root-owner-group --build "$root" "$2"
