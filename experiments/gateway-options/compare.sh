#!/usr/bin/env bash
# One round of the comparisons in journal/gateway-cost.md and journal/gateway-event-loop.md.
# Run it from the repository root, on 32 idle cores. Two variants run at a time, and swap their
# halves of the machine in even rounds.
#
# usage: compare.sh build | peers | extras | messages ROUND | bulk | handshakes ROUND | scaling
set -uo pipefail
output=${TMPDIR:-/tmp}/gateway-options
first=16-31 second=0-15
if ((${2:-1} % 2 == 0)); then first=0-15 second=16-31; fi

build_binaries() {
  mkdir -p "$output/source"
  cc -shared -fPIC -o "$output/preload.so" experiments/gateway-options/preload.c
  tar -c --exclude=./target --exclude=./.git . | tar -x -m -C "$output/source"
  cd "$output/source" || exit
  cargo build -q --release -p splice-cli && cp target/release/splice "$output/sliced"
  sed -i -E 's/(_HANDSHAKE_SLICE: Duration = ).*/\1Duration::from_secs(10);/' \
    crates/splice-gateway/src/worker.rs
  cargo build -q --release -p splice-cli && cp target/release/splice "$output/unsliced"
}

# usage: measure_variant LABEL CORES CASES [OPTION...]
measure_variant() {
  LD_PRELOAD=$output/preload.so timeout 150 taskset -c "$2" "$output/sliced" bench peers \
    --step-ms 400 --proxies "${PROXIES:-splice}" --cases "${@:3}" 2>&1 >/dev/null |
    sed "/^Cores/d; s/^/$1 /"
}

measure_handshakes() {
  timeout 60 taskset -c "$2" experiments/gateway-options/readdress-storm.sh "$output/$1" 2>&1 |
    sed "/^Cores/d; s/^/$1 /"
}

case $1 in
build) build_binaries ;;
peers)
  measure_variant - $first room_broadcast,game_ticks,new_connections,bulk_throughput \
    --proxies haproxy,nginx &
  measure_variant - $second hot_echo,sparse_echo --proxies haproxy,nginx
  ;;
extras)
  plaintext=haproxy_plaintext_backend,nginx_plaintext_backend
  PROXIES=$plaintext measure_variant - $first room_broadcast,game_ticks,bulk_throughput &
  PROXIES=$plaintext measure_variant - $second hot_echo,sparse_echo,new_connections,idle_memory
  ;;
messages)
  measure_variant default $first sparse_echo,hot_echo &
  measure_variant delay $second sparse_echo,hot_echo --set gateway.link_write_delay_us=2000
  wait
  measure_variant unpaced $second sparse_echo,hot_echo --set gateway.max_batching_delay_us=0 &
  LINK_DEFAULT_TIMERS=1 measure_variant kernel-timers $first sparse_echo
  measure_variant 100-links $first sparse_echo --sparse-services 100
  ;;
bulk)
  LINK_NO_UNSENT_LIMIT=1 measure_variant no-unsent-limit 0-31 bulk_throughput
  LINK_CONGESTION=cubic measure_variant cubic 0-31 bulk_throughput
  measure_variant default 0-31 bulk_throughput --proxies haproxy,nginx
  ;;
handshakes)
  measure_handshakes sliced $first &
  measure_handshakes unsliced $second
  ;;
scaling)
  for count in 1 8; do
    measure_variant "$count-workers" 0-31 hot_echo --connections 8000 --proxy-cores $count
  done
  ;;
esac
wait
