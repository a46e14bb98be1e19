#!/bin/sh
# Usage: deploy/install.sh PROGRAM DIRECTORY
# Run as root on each host. Installs the program, the cluster's directory as /etc/conclave, the
# systemd units and bash's completions. It starts nothing, and can be run again to update them.
set -eu
[ $# = 2 ] || { echo "usage: $0 PROGRAM DIRECTORY" >&2; exit 2; }
program=$1
directory=$2

id conclave > /dev/null 2>&1 ||
    useradd --system --user-group --home-dir /var/lib/conclave --shell /usr/sbin/nologin conclave
install -m 755 "$program" /usr/local/bin/conclave
install -d -o conclave -g conclave -m 700 /var/lib/conclave /etc/conclave/secrets
install -m 644 "$directory/cluster.toml" /etc/conclave
for secret in "$directory"/secrets/*; do
    # Only the operator signs certificates.
    [ "${secret##*/}" = authority.key ] ||
        install -o conclave -g conclave -m 600 "$secret" /etc/conclave/secrets
done
install -D -m 644 -t /etc/systemd/system "$(dirname "$0")"/conclave-*@.service
install -d /usr/local/share/bash-completion/completions
/usr/local/bin/conclave completions bash > /usr/local/share/bash-completion/completions/conclave
[ ! -d /run/systemd/system ] || systemctl daemon-reload
