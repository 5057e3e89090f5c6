#!/usr/bin/env bash
# One round of the comparison in journal/host-links.md. ROUND seeds the traffic and rotates the
# order of the designs. Run `cargo build --release` in this directory first.
#
# usage: compare.sh ROUND SERVICES:SERVICES_PER_HOST...
set -euo pipefail
round=$1
designs=(direct terminating passthrough)
for size in "${@:2}"; do
  for offset in 0 1 2; do
    "$(dirname "$0")/target/release/host-links" "${designs[(round + offset) % 3]}" \
      --services "${size%:*}" --services-per-host "${size#*:}" --seed "$round"
  done
done
