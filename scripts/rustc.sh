#!/bin/sh
# Cargo starts the compiler through this. A release build gets the profile that train.sh has recorded for that compiler,
# if there is one. It tells the optimiser what is hot. The flag needs an absolute path, which Cargo's own files cannot give.
# CONCLAVE_PROFILE=none builds without it, and CONCLAVE_PROFILE=record for training.
# Cargo does not notice a change of that variable, so give each its own --target-dir.
case "${CONCLAVE_PROFILE:-use} $* " in
use*" panic=abort "*)
    compiler=$("$1" -vV | sed -n -E 's/^release: //p; s/^LLVM version: ([0-9]+).*/-llvm-\1/p' | tr -d '\n')
    profile=$(cd "$(dirname "$0")/.." && pwd)/.cargo/$compiler.profdata
    [ ! -f "$profile" ] || set -- "$@" -C "profile-use=$profile" -C llvm-args=-no-pgo-warn-mismatch
    ;;
record*" panic=abort "*) set -- "$@" -C profile-generate -C llvm-args=-vp-counters-per-site=4 -C debuginfo=0 ;;
esac
exec "$@"
