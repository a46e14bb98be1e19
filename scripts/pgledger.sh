#!/usr/bin/env bash
# Installs pgledger (github.com/pgr0ss/pgledger) from its own files into an empty `public`, makes transfers between
# random accounts as its own performance check does, and verifies the books.
#
#   scripts/pgledger.sh CHECKOUT URL [ACCOUNTS] [CLIENTS] [SECONDS]
set -euo pipefail
checkout=${1:?a checkout of pgledger} url=${2:?a URL} accounts=${3:-10} clients=${4:-20} seconds=${5:-60}
sql() { psql -XqAt --set=ON_ERROR_STOP=1 "$url" "$@"; }

sql --single-transaction -f "$checkout"/vendor/*/ulid-to-uuid.sql -f "$checkout"/vendor/*/uuid-to-ulid.sql \
    -f "$checkout/pgledger.sql"
# pgbench can only draw numbers, so the accounts get numbers for identifiers.
sql -c "INSERT INTO pgledger_accounts (id, name, currency, allow_negative_balance, allow_positive_balance, created_at, updated_at)
    SELECT n, n, 'USD', true, true, now(), now() FROM generate_series(0, $accounts - 1) n" -c ANALYZE
pgbench --no-vacuum --protocol=prepared --client="$clients" --jobs=4 --time="$seconds" --max-tries=100 --file=- "$url" <<SCRIPT |
\\set payer random(0, $accounts - 1)
\\set payee (:payer + random(1, $accounts - 1)) % $accounts
SELECT id FROM pgledger_create_transfer(:payer, :payee, 12.34);
SCRIPT
    grep -E '^(tps|latency|number of (failed|transactions actually))'
sql -c "SELECT 'transfers: ' || count(*) FROM pgledger_transfers" -c "
    SELECT 'the books balance: ' || (sum(balance) = 0 AND sum(version) = 2 * (SELECT count(*) FROM pgledger_transfers)
        AND bool_and(balance = (SELECT coalesce(sum(amount), 0) FROM pgledger_entries WHERE account_id = a.id)))
    FROM pgledger_accounts a"
