#!/usr/bin/env bash
# Measures echo latency on one worker while 500 services are readdressed without a pause.
# See journal/gateway-event-loop.md. For the variant without a time slice, build with
# MIN_HANDSHAKE_SLICE and MAX_HANDSHAKE_SLICE of worker.rs at 10 s.
#
# usage: readdress-storm.sh SPLICE_BINARY
set -euo pipefail
binary=$1
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

TMPDIR=$directory "$binary" bench peers --proxies splice --cases sparse_echo \
  --sparse-services 500 --connections 2000 --rate 10000 --step-ms 5000 >/dev/null &
benchmark_pid=$!

round_count=0
while kill -0 "$benchmark_pid" 2>/dev/null; do
  config=$(find "$directory" -name operator.toml 2>/dev/null || true)
  service_count=$("$binary" service list --config "$config" 2>/dev/null | grep -c service- || true)
  if ((service_count == 500)) &&
    "$binary" reshuffle --mode readdress --config "$config" --timeout 5 &>/dev/null; then
    round_count=$((round_count + 1))
  else
    sleep 0.2
  fi
done
wait "$benchmark_pid"
echo "$round_count rounds of 500 readdresses"
