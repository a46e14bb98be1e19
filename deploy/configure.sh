#!/bin/sh
# Usage: configure.sh DIRECTORY
# Run as root on each host. Makes the user that the systemd units run as, and installs the cluster's
# directory as /etc/conclave. It starts nothing, and can be run again to update that.
set -eu
[ $# = 1 ] || { echo "usage: $0 DIRECTORY" >&2; exit 2; }
directory=$1

id conclave > /dev/null 2>&1 ||
    useradd --system --user-group --home-dir /var/lib/conclave --shell /usr/sbin/nologin conclave
install -d -o conclave -g conclave -m 700 /var/lib/conclave /etc/conclave/secrets
install -m 644 "$directory/cluster.toml" /etc/conclave
for secret in "$directory"/secrets/*; do
    # Only the operator signs certificates.
    [ "${secret##*/}" = authority.key ] ||
        install -o conclave -g conclave -m 600 "$secret" /etc/conclave/secrets
done
[ ! -d /run/systemd/system ] || systemctl daemon-reload
