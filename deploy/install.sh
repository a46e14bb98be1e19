#!/bin/sh
# Usage: deploy/install.sh PROGRAM DIRECTORY
# Run as root on each host. Installs the program, the cluster's directory as /etc/conclave, the
# systemd units and bash's completions. It starts nothing, and can be run again to update them.
set -eu
[ $# = 2 ] || { echo "usage: $0 PROGRAM DIRECTORY" >&2; exit 2; }
deploy=$(dirname "$0")

install -m 755 "$1" /usr/local/bin/conclave
install -D -m 644 -t /etc/systemd/system "$deploy"/conclave-*@.service "$deploy"/conclave-disks.target
install -d /usr/local/share/bash-completion/completions
/usr/local/bin/conclave completions bash > /usr/local/share/bash-completion/completions/conclave
exec "$deploy/configure.sh" "$2"
