# One link for a service's TCP and QUIC clients

## Problem

An upgrade gives TCP clients and their tunnel to the successor, while QUIC clients stay in the predecessor. So each kind had
its own tunnel and its own socket, and production traffic took 0.6 link packets a message against a target of 0.5.
[A prototype](latency-budget.md) with one tunnel saved a quarter of them, and broke upgrades.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
|---|---|
| One tunnel, which the instance forks in an upgrade | A stream's identity includes its tunnel, in the SDK, checkpoints and replicas. An instance of 0.2.0 cannot fork a tunnel. |
| One tunnel, and the predecessor relays its QUIC streams through the successor | A second flow control between processes, a longer chain with each upgrade, and no rollback to 0.2.0. |
| One tunnel, which stays in the predecessor with its TCP clients | Those clients would keep the old binary, which is what an upgrade is for. |
| Steer each protocol to half of a service's gateways | DNS does not know the protocol, each kind would have two gateways instead of four, and spread gains nothing. |
| Two tunnels on one socket | Chosen. The packets belong to the socket, so it saves as many. |

Logs, checkpoints, the wire version and the transfer format are unchanged. `Upstream` and `Holder` still see one link for each
tunnel, and a tunnel could always resume on another link. So each hard case is solved by dialling again.

## Decisions

- **The markers are `Skip(0)` with a payload,** which both ends of 0.2.0 ignore. A new variant could be in flight to a
  successor of 0.2.0, and a higher wire version would need a new checkpoint version.
- **A channel closes by itself, with a reply.** If one link owned the socket, its repeated `Prepare` would close the other's standby
  link and veto the move. The reply also tells the gateway when no more bytes of that channel can arrive, which an export needs.
- **In a move, the second tunnel waits for the first one's dial,** if its last instance could share. That halves the handshakes for one more round trip
  before the freeze. Otherwise both dial, and a sweep merges them within a second.
- **Before its offer, the predecessor separates the links,** 8 in each 5 ms, for at most 500 ms. A TCP tunnel whose link is still shared at the
  freeze is exported without it. So a stopped instance delays an upgrade, but cannot prevent it.

## Result

`splice bench run workloads/production.toml --quick --steering affinity`, with `--node-binary` and `--service-binary` for both builds
and one generator, alternately on an idle 32-vCPU AMD EPYC VM. The base is `6adbfa7`. Every run was valid and passed every gate.
A star marks a run whose vCPUs waited for their host for over a tenth of its 70 s.

| run | stall p50, ms | stall p99 | bystander p99 | gateway µs | instance µs | link packets | vCPU wait, s |
|---|---|---|---|---|---|---|---|
| Base 1* | 31.0 | 41.2 | 42.0 | 23.9 | 13.2 | 0.582 | 8.7 |
| Shared 1 | 20.4 | 34.6 | 22.4 | 23.1 | 12.2 | 0.441 | 4.1 |
| Base 2 | 25.2 | 39.7 | 24.1 | 23.6 | 13.1 | 0.601 | 3.9 |
| Shared 2 | 22.3 | 32.5 | 29.3 | 23.1 | 12.2 | 0.441 | 6.0 |
| Base 3* | 59.1 | 79.9 | 49.9 | 23.4 | 13.1 | 0.577 | 18.1 |
| Shared 3 | 19.2 | 40.7 | 24.8 | 22.4 | 12.0 | 0.444 | 2.0 |

Link packets fall to 0.76x, which meets the target. Instances take 0.93x the CPU time, and gateways 0.98x. Each of the three is below the
base's range. **No gain in the stall is shown,** since two of the base's runs were contended.

**Wrong guess:** that this was a large gain for gateways. Links are about a quarter of a gateway's time, and only the part that is paid for each packet shrinks,
by a quarter. The targets for capacity, the stall and an instance's CPU time remain missed.

## What it costs

`workloads/gateway-upgrade.toml` with the protocols of `production.toml`, so 30% QUIC in chats and 60% in games. Each run has three upgrades, one of them in
a storm. The builds alternated at a load average of about 40 on 32 cores, and every run passed every gate without a reset.

| build | upgrade's stall p99, ms | link packets |
|---|---|---|
| `f19837d` | 46, 50, 90 | 0.39, 0.38, 0.36 |
| `c69f968` | 51, 64, 66 | 0.34, 0.33, 0.33 |

The median is 14 ms worse, within the old range, and all runs meet the target of 100 ms. A separation does stall one tunnel of each link for a handshake.

A bulk transfer of a TCP client can now delay the same service's QUIC clients by the socket's queue, as it always could its TCP clients. The channels
alternate, so neither starves. Four TCP clients saturated one link in both directions, which `htb` limited with a queue of 100 packets,
while a QUIC client sent 200 datagrams. All were answered. Each cell has the median round trips of three runs, in ms, on a busy machine.

| link | `f19837d` | shared |
|---|---|---|
| 100 Mbit/s | 17, 19, 17 | **78, 81, 80** |
| 10 Mbit/s | 41, 40, 134 | **543, 538, 542** |

The difference is about the time to send a socket's 256 KiB of unsent bytes, once in each direction. **Spread steering was not measured.**

With 1,100 shared links on one worker, the separation reaches its timeout. At a load average of 110, the longest stall of an upgrade was
448 and 502 ms, against 195 ms in one run of `f19837d`. A run with a busier Python client, and no baseline, had 7.4 s. No client was reset.

## Wrong guess: dialling again is always harmless

A holder that waits for its replica reads no input, so it attaches no new link. Without a quorum that can outlast `tunnel_ms`,
and only keepalives on the old link had kept the tunnel. Sharing replaced that link in two ways: an upgrade separated it, or the first QUIC client's
channel timed out and closed the socket. Both reset clients that `f19837d` kept. Closing only the channel would have fixed one way.
Now keepalives on a new link also stop the tunnel's timeout, which covers a broken link too.
