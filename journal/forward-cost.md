# The CPU time of a forwarded message, against nginx

## Problem

The gateway plus the sidecar should cost no more than nginx alone in front of the same server. Nobody had compared them, so `splice bench peers` got `--forward`.
**The target is missed, and the relay is unchanged:** no variant saved CPU time without costing latency. [On an idle machine](#on-an-idle-machine), echoes and games cost 1.9 times nginx.

## Floor

For each message nginx reads one socket, runs TLS and writes the other. Splice does the same, with the server's socket in the sidecar, and adds the link:
two TLS operations, a write, a read and a second process's wake-up. Only that part can be shared between messages. A message that travels alone
costs two sends and two wake-ups instead of one, so about twice nginx. Parity needs batches, and messages must wait for those.

A profile of five sidecars with 20,000 echo messages a second, on a 32-vCPU VM at a load average of 100:

| part | share |
|---|---|
| Sends, with the loopback receiver's input and its wake-up. About a fifth of the calls write the link. | 40% |
| `epoll_wait`, nearly all of it context switches | 25% |
| Splice's own code, with TLS | 21% |
| Reads. 44% of the calls find nothing. | 8% |
| The survey for causes of a refusal | 3% |
| The namespace's nftables rules, as part of the sends | 2% |

The server's sockets alone are so about 36% of the sidecar's 19 µs. With the gateway's 15 µs, that is a floor of about 0.8 times nginx's 28 µs at that load.

## Attempts

`experiments/forward_cost.py` ran each variant of `experiments/forward-variants.patch` in turn, three times, with 2,000 TLS clients and 20,000 messages a second.
The load average was 60 to 120. The figures are µs per message for the gateway plus the sidecars, and the echo's p50 in ms.

| variant | echo | game | broadcast | echo p50 |
|---|---|---|---|---|
| nginx | 30, 27, 25 | 27, 29, 29 | 18, 24, 21 | 2.3, 3.1, 1.3 |
| Unchanged | 30, 31, 32 | 29, 32, 46 | 23, 23, 26 | 7.3, 4.6, 3.2 |
| No read after a short one | 31, 31, 31 | 32, 32, 33 | 24, 26, 21 | 8.9, 5.7, 3.6 |
| The SDK's pacer, up to 1 ms | 36, 33, 31 | 32, 33, 45 | 22, 25, 25 | 9.0, 5.3, 5.1 |
| That, and always at least 0.25 ms | 34, 33, 30 | 33, 34, 35 | 25, 25, 27 | 9.5, 6.1, 4.8 |
| That, and always 1 ms | 38, 40, 29 | 42, 39, 34 | 24, 21, 26 | 6.9, 3.6, 4.5 |
| `SCHED_BATCH` for the event loop | 25, 27, 24 | 26, 26, 30 | 23, 23, 23 | 13.1, 8.3, 5.4 |

The game's 46 and 45 are from a moment with free cores, in which its p50 was below 1 ms. So the load itself batches, and flatters Splice.

- **No read after a short one** saves a quarter of the system calls, but no measurable time. An exact version also needs each event's flags, for a FIN or an urgent mark behind the data.
- **Pacing. Wrong guess:** that it would gain as it does for an SDK service. It cost the sidecar up to 4 µs more. A contended gateway already sends batches,
  so the timer probably only adds wake-ups.
- One client that waits for each reply made 5,800 to 11,200 round trips a second without pacing, and 600 to 5,500 with it. The patch therefore suspends it while any stream has
  over 500 events a second, which gave 6,400 to 12,500.
- **`SCHED_BATCH`** beats nginx for echoes, presumably because the server's replies no longer wake the sidecar one by one. It does so by making the sidecar wait for a CPU,
  which raised the p50 by 70 to 80%, and would also apply in a move's pause. It was not made the default.
- **io_uring** was not tried. It saves the entry into the kernel, which [did not pay](io-uring.md) in the gateway, and neither the TCP work nor the wake-ups.

## On an idle machine

Three runs of the unchanged relay, in a release build of `a2bdc464` on a 32-core EPYC. Splice and nginx alternated:

```sh
splice bench peers --forward --proxies splice,nginx_plaintext_backend \
    --cases hot_echo,game_ticks,room_broadcast --connections 2000 --rate 20000 --step-ms 2000
```

| figure | echo | game | broadcast |
|---|---|---|---|
| Gateway, µs per message | 23.8, 25.5, 23.6 | 20.8, 23.6, 24.0 | 13.2, 14.9, 13.6 |
| Sidecars, µs | 35.8, 36.1, 34.5 | 26.7, 28.9, 28.7 | 8.7, 9.7, 8.2 |
| nginx, µs | 31.5, 31.8, 27.1 | 28.9, 28.1, 28.4 | 21.1, 23.1, 17.1 |
| Gateway plus sidecars, over nginx | 1.89, 1.94, 2.14 | 1.64, 1.87, 1.86 | 1.04, 1.06, 1.27 |
| Splice's link packets per message | 1.04, 1.04, 1.04 | 0.78, 0.77, 0.77 | 0.12, 0.12, 0.12 |
| Splice's p50, ms | 0.26, 0.28, 0.26 | 0.47, 0.54, 0.54 | 1.29, 1.48, 1.28 |
| nginx's p50, ms | 0.19, 0.19, 0.16 | 0.33, 0.31, 0.33 | 0.84, 0.99, 0.68 |

The busy machine's ratio of 1.1 held only for broadcasts, which share link packets. The other two cases cost about twice nginx, as the [floor](#floor) predicts for a message that travels alone.
The variants ran only on the busy machine, so pacing may yet gain on an idle one.
